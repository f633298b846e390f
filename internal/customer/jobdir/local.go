package jobdir

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"

	"capline/internal/base/safefile"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

// What a job's folder holds besides its secret and its parts.
const (
	// KeptFile has the IDs of the groups that were never sent.
	KeptFile = "kept"
	// LocalDir has results that were computed on this machine, some in each file.
	LocalDir  = "local"
	sizesFile = "sizes"
	// standInsFile lies in LocalDir.
	standInsFile = "stand-ins"
)

// SaveValue writes a file of the job's as JSON with a checksum.
func (j *Job) SaveValue(value any, names ...string) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return safefile.Write(j.Path(names...), binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// LoadValue leaves value as it is if there is no such file.
func (j *Job) LoadValue(value any, names ...string) error {
	data, err := j.readChecked(names...)
	if data != nil && json.Unmarshal(data, value) != nil {
		return damagedFile(j.Path(names...))
	}
	return err
}

// readChecked returns a file without the checksum that ends it, or nil if there is no such file.
func (j *Job) readChecked(names ...string) ([]byte, error) {
	data, err := os.ReadFile(j.Path(names...))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, damagedFile(j.Path(names...))
	}
	return data[:end], nil
}

// A LocalResult is a group's result as computed on this machine. It is kept decoded, since the function
// that made it need not be the job's.
type LocalResult struct {
	Group uint32 `json:"group"`
	// IDs is the checksum of its documents' IDs, since Keep can give a number to others. Earlier releases saved none.
	IDs uint32 `json:"ids,omitempty"`
	// Records has an empty one for a document that had a sound label already.
	Records []function.Record `json:"records"`
	// Module is zero for the built-in classifier, and in what release 59ac79b or an earlier one saved.
	Module ident.Hash `json:"module,omitzero"`
	Data   ident.Hash `json:"data,omitzero"`
	Params ident.Hash `json:"params,omitzero"`
	// Behind is as in a maker.
	Behind []ident.Job `json:"behind,omitempty"`
	// Marked is unset in what earlier releases saved, whose records do not say if they were made apart.
	Marked bool `json:"marked,omitempty"`
	// StandsIn is set if the cluster had lost the job's results.
	StandsIn bool `json:"stands_in,omitempty"`
	// Taken has, by a record's index, the volunteers' result that it is a copy of. A merge that puts that in doubt puts the copy in doubt too.
	Taken map[int]ResultOf `json:"taken,omitempty"`
}

// A ResultOf names a run's result for a group, by the cluster's number.
type ResultOf struct {
	Run   ident.Job `json:"run"`
	Group uint32    `json:"group"`
}

// SaveLocal must be called with the folder locked. A file's name is its number, which follows all that are there,
// and random digits, so that two copies of a folder can be joined.
func (j Local) SaveLocal(results []LocalResult) error {
	const numberDigits = 8
	files, err := j.LocalFiles()
	if err != nil {
		return err
	}
	next := 0
	for _, name := range files {
		number, _ := strconv.Atoi(name[:min(len(name), numberDigits)]) // It has only digits.
		next = max(next, number+1)
	}
	// Rows of kept groups have files of their own, since a deposit takes those only on request.
	for _, ofKept := range []bool{false, true} {
		some := slices.DeleteFunc(slices.Clone(results), func(r LocalResult) bool { return r.Group >= j.record.Terms.Groups != ofKept })
		if len(some) > 0 && err == nil {
			err = j.SaveValue(some, LocalDir, fmt.Sprintf("%0*d%09d", numberDigits, next, rand.N(1_000_000_000)))
			next++
		}
	}
	return err
}

// NoteStandIns records that every group was run here, or had its rows, while the cluster had lost the job's results.
func (j Local) NoteStandIns() error { return safefile.Write(j.Path(LocalDir, standInsFile), nil) }

// HasStandIns reports whether NoteStandIns was called.
func (j Local) HasStandIns() bool {
	_, err := os.Stat(j.Path(LocalDir, standInsFile))
	return err == nil
}

// HasLocalResults reports whether any of the job's groups has been run on this machine.
func (j Local) HasLocalResults() (bool, error) {
	files, err := j.LocalFiles()
	return len(files) > 0, err
}

// LocalFiles names the files of local results, oldest first.
func (j Local) LocalFiles() (names []string, err error) {
	entries, err := os.ReadDir(j.Path(LocalDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.Trim(entry.Name(), "0123456789") == "" { // A crash may leave a half-written file under another name.
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// EarlierSaves counts the files of local results in the runs that a job completes.
func (j Local) EarlierSaves() (count int, _ error) {
	for run := j.completes; run != nil; run = run.completes {
		files, err := run.Local().LocalFiles()
		if err != nil {
			return 0, err
		}
		count += len(files)
	}
	return count, nil
}
