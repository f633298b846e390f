package jobdir

import (
	"bytes"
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
	"capline/internal/proto/api"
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

// Keep makes groups of documents, given by their IDs, part of the job's results although they are never sent.
// They are Pending until FinishKept or Finish has run them. It replaces those of an earlier call.
// Submit puts them on record, so that no later job sends them. They must be run before that, and cannot change afterwards.
func (j *Job) Keep(groups [][]string) error {
	if j.input != nil {
		return api.Errorf(api.Invalid, "%s is a rerun, and has the groups that %s keeps: call Keep on that", j, j.input)
	} else if slices.ContainsFunc(groups, func(ids []string) bool { return len(ids) == 0 }) {
		return api.Errorf(api.Invalid, "a group that is kept needs a document")
	}
	return j.locked(func() error {
		if j.isListed() {
			listed, err := j.KeptIDs()
			if err == nil && !slices.EqualFunc(listed, groups, slices.Equal) {
				err = api.Errorf(api.Invalid, "what %s keeps is on record already, so a later job could send these: call Keep before Submit", j)
			}
			return err
		}
		if err := j.SaveValue(KeptIDs{Groups: append([][]string{}, groups...)}, KeptFile); err != nil {
			return err
		}
		return j.Update(func(course *Course) { course.Kept = len(groups) })
	})
}

// KeptIDs are what keptFile holds.
type KeptIDs struct {
	Groups [][]string `json:"groups"`
	// Beside is as in a Group, by a group's place among these.
	Beside map[int][]int `json:"beside,omitempty"`
}

// UnmarshalJSON also reads the groups alone, as earlier releases wrote them.
func (k *KeptIDs) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte("[")) {
		return json.Unmarshal(data, &k.Groups)
	}
	type plain KeptIDs
	return json.Unmarshal(data, (*plain)(k))
}

// KeptIDs returns those of each group that was never sent.
func (j *Job) KeptIDs() (ids [][]string, _ error) {
	kept, err := j.KeptGroups(nil)
	if err == nil && len(kept) == 0 && !j.HasRoll() {
		err = j.Input().checkNoneKept()
	}
	for _, g := range kept {
		ids = append(ids, g.IDs)
	}
	return ids, err
}

// checkNoneKept is for a job of an earlier release, which did not count its kept groups, but ran them before any others.
func (j *Job) checkNoneKept() error {
	files, err := j.LocalFiles()
	if len(files) == 0 {
		return err
	}
	var first []LocalResult
	if err = j.LoadValue(&first, LocalDir, files[0]); slices.ContainsFunc(first, func(l LocalResult) bool { return l.Group >= j.record.Terms.Groups }) {
		return j.errLacksKept()
	}
	return err
}

func (j *Job) errLacksKept() error {
	return j.ErrLacks("the IDs of the documents that were kept from the cluster")
}

// KeptGroups returns those that were never sent. local may be nil.
func (j *Job) KeptGroups(local LocalResults) (groups []Group, _ error) {
	var kept KeptIDs
	if err := j.Input().LoadValue(&kept, KeptFile); err != nil {
		return nil, err
	}
	// An earlier release did not count them, but their results show that there were some.
	if kept.Groups == nil && (j.Input().Course().Kept > 0 || local[j.record.Terms.Groups] != nil) {
		return nil, j.errLacksKept()
	}
	for i, ids := range kept.Groups {
		groups = append(groups, Group{Place: j.record.Terms.Groups + uint32(i), IDs: ids, Kept: true, Beside: kept.Beside[i]})
	}
	return groups, nil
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
}

// LocalResults has each group's, oldest first.
type LocalResults map[uint32][]LocalResult

// SaveLocal must be called with the folder locked. A file's name is its number, which follows all that are there,
// and random digits, so that two copies of a folder can be joined.
func (j *Job) SaveLocal(results []LocalResult) error {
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
	return j.SaveValue(results, LocalDir, fmt.Sprintf("%0*d%09d", numberDigits, next, rand.N(1_000_000_000)))
}

// HasLocalResults reports whether any of the job's groups has been run on this machine.
func (j *Job) HasLocalResults() (bool, error) {
	files, err := j.LocalFiles()
	return len(files) > 0, err
}

// LocalFiles names the files of local results, oldest first.
func (j *Job) LocalFiles() (names []string, err error) {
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

// LocalResults reads all that this machine has computed for the job.
func (j *Job) LocalResults() (LocalResults, error) {
	files, err := j.LocalFiles()
	if err != nil {
		return nil, err
	}
	all := LocalResults{}
	for _, name := range files {
		var results []LocalResult
		if err := j.LoadValue(&results, LocalDir, name); err != nil {
			return nil, fmt.Errorf("%w, or remove that file and finish the job again", err)
		}
		for _, result := range results {
			all[result.Group] = append(all[result.Group], result)
		}
	}
	return all, nil
}

// EarlierSaves counts the files of local results in the runs that a job completes.
func (j *Job) EarlierSaves() (count int, _ error) {
	for run := j.completes; run != nil; run = run.completes {
		files, err := run.LocalFiles()
		if err != nil {
			return 0, err
		}
		count += len(files)
	}
	return count, nil
}
