package client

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
	"capline/internal/proto/exchange"
	"capline/internal/worker/function"
)

// What a job's folder holds besides its secret and its parts.
const (
	// keptFile has the IDs of the groups that were never sent.
	keptFile = "kept"
	// localDir has results that were computed on this machine, some in each file.
	localDir  = "local"
	sizesFile = "sizes"
)

// saveValue writes a file of the job's as JSON with a checksum.
func (j *Job) saveValue(value any, names ...string) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return safefile.Write(j.path(names...), binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// loadValue leaves value as it is if there is no such file.
func (j *Job) loadValue(value any, names ...string) error {
	data, err := os.ReadFile(j.path(names...))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) || json.Unmarshal(data[:end], value) != nil {
		return damagedFile(j.path(names...))
	}
	return nil
}

// Keep makes groups of documents, given by their IDs, part of the job's results although they are never sent.
// They are Pending until [Client.FinishKept] or [Client.Finish] has run them. It replaces those of an earlier call.
// [Client.Submit] puts them on record, so that no later job sends them. They must be run before that, and cannot change afterwards.
func (j *Job) Keep(groups [][]string) error {
	if j.input != nil {
		return api.Errorf(Invalid, "%s is a rerun, and has the groups that %s keeps: call Keep on that", j, j.input)
	} else if slices.ContainsFunc(groups, func(ids []string) bool { return len(ids) == 0 }) {
		return api.Errorf(Invalid, "a group that is kept needs a document")
	}
	return j.locked(func() error {
		if j.isListed() {
			listed, err := j.KeptIDs()
			if err == nil && !slices.EqualFunc(listed, groups, slices.Equal) {
				err = api.Errorf(Invalid, "what %s keeps is on record already, so a later job could send these: call Keep before Submit", j)
			}
			return err
		}
		if err := j.saveValue(keptIDs{Groups: append([][]string{}, groups...)}, keptFile); err != nil {
			return err
		}
		return j.update(func(course *jobCourse) { course.Kept = len(groups) })
	})
}

// keptIDs are what keptFile holds.
type keptIDs struct {
	Groups [][]string `json:"groups"`
	// Beside is as in groupIDs, by a group's place among these.
	Beside map[int][]int `json:"beside,omitempty"`
}

// UnmarshalJSON also reads the groups alone, as earlier releases wrote them.
func (k *keptIDs) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte("[")) {
		return json.Unmarshal(data, &k.Groups)
	}
	type plain keptIDs
	return json.Unmarshal(data, (*plain)(k))
}

// KeptIDs returns those of each group that was never sent, for Capline's own tools.
func (j *Job) KeptIDs() (ids [][]string, _ error) {
	kept, err := j.keptGroups(nil)
	if err == nil && len(kept) == 0 && !j.HasRoll() {
		err = j.Input().checkNoneKept()
	}
	for _, g := range kept {
		ids = append(ids, g.ids)
	}
	return ids, err
}

// checkNoneKept is for a job of an earlier release, which did not count its kept groups, but ran them before any others.
func (j *Job) checkNoneKept() error {
	files, err := j.localFiles()
	if len(files) == 0 {
		return err
	}
	var first []localResult
	if err = j.loadValue(&first, localDir, files[0]); slices.ContainsFunc(first, func(l localResult) bool { return l.Group >= j.record.Terms.Groups }) {
		return j.errLacksKept()
	}
	return err
}

func (j *Job) errLacksKept() error {
	return j.errLacks("the IDs of the documents that were kept from the cluster")
}

func (j *Job) keptGroups(local localResults) (groups []groupIDs, _ error) {
	var kept keptIDs
	if err := j.Input().loadValue(&kept, keptFile); err != nil {
		return nil, err
	}
	// An earlier release did not count them, but their results show that there were some.
	if kept.Groups == nil && (j.Input().courseSoFar().Kept > 0 || local[j.record.Terms.Groups] != nil) {
		return nil, j.errLacksKept()
	}
	for i, ids := range kept.Groups {
		groups = append(groups, groupIDs{group: j.record.Terms.Groups + uint32(i), ids: ids, kept: true, beside: kept.Beside[i]})
	}
	return groups, nil
}

// eachKept visits the kept groups, with the rows that the job and those that it completes have for them.
func (j *Job) eachKept(visit func(outcome) error) error {
	local, err := j.localResults()
	if err != nil {
		return err
	}
	improve := func(o outcome) error {
		local.improve(&o, j.id)
		return visit(o)
	}
	if j.completes != nil {
		return j.completes.eachKept(improve)
	}
	kept, err := j.keptGroups(local)
	for i := 0; i < len(kept) && err == nil; i++ {
		err = improve(without(kept[i], exchange.NoFailure))
	}
	return err
}

// A localResult is a group's result as computed on this machine. It is kept decoded, since the function
// that made it need not be the job's.
type localResult struct {
	Group uint32 `json:"group"`
	// IDs is the checksum of its documents' IDs, since Keep can give a number to others. Earlier releases saved none.
	IDs uint32 `json:"ids,omitempty"`
	// Records has an empty one for a document that had a sound label already.
	Records []function.Record `json:"records"`
	// Module is zero for the built-in classifier, and in what release 59ac79b or an earlier one saved.
	Module Hash `json:"module,omitzero"`
	Data   Hash `json:"data,omitzero"`
	// Behind is as in a maker.
	Behind []JobID `json:"behind,omitempty"`
}

func checksumOfIDs(ids []string) uint32 { return crc32.ChecksumIEEE([]byte(strings.Join(ids, "\x00"))) }

func (l localResult) rows(run JobID) []row {
	rows, by := make([]row, len(l.Records)), &maker{run, l.Module, l.Data, l.Behind}
	for i, record := range l.Records {
		if rows[i].state = Pending; record.Label != "" || record.Failure != exchange.NoFailure {
			rows[i] = rowOf(record, Local, by)
		}
	}
	return rows
}

// localResults has each group's, oldest first.
type localResults map[uint32][]localResult

// improve lets a sound local row stand, since it was saved only while its document had no other.
func (l localResults) improve(o *outcome, run JobID) {
	for _, result := range l[o.group] {
		if len(result.Records) == len(o.ids) && (result.IDs == 0 || result.IDs == checksumOfIDs(o.ids)) {
			o.join(result.rows(run), func(row) bool { return true })
		}
	}
}

// saveLocal must be called with the folder locked. A file's name is its number, which follows all that are there,
// and random digits, so that two copies of a folder can be joined.
func (j *Job) saveLocal(results []localResult) error {
	const numberDigits = 8
	files, err := j.localFiles()
	if err != nil {
		return err
	}
	next := 0
	for _, name := range files {
		number, _ := strconv.Atoi(name[:min(len(name), numberDigits)]) // It has only digits.
		next = max(next, number+1)
	}
	return j.saveValue(results, localDir, fmt.Sprintf("%0*d%09d", numberDigits, next, rand.N(1_000_000_000)))
}

// HasLocalResults reports whether any of the job's groups has been run on this machine.
func (j *Job) HasLocalResults() (bool, error) {
	files, err := j.localFiles()
	return len(files) > 0, err
}

func (j *Job) localFiles() (names []string, err error) {
	entries, err := os.ReadDir(j.path(localDir))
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

func (j *Job) localResults() (localResults, error) {
	files, err := j.localFiles()
	if err != nil {
		return nil, err
	}
	all := localResults{}
	for _, name := range files {
		var results []localResult
		if err := j.loadValue(&results, localDir, name); err != nil {
			return nil, fmt.Errorf("%w, or remove that file and finish the job again", err)
		}
		for _, result := range results {
			all[result.Group] = append(all[result.Group], result)
		}
	}
	return all, nil
}
