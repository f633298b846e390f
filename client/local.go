package client

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"strings"

	"capline/internal/base/safefile"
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
func (j *Job) Keep(groups [][]string) error { return j.saveValue(groups, keptFile) }

func (j *Job) eachKept(local localResults, visit func(outcome) error) error {
	var kept [][]string
	if err := j.Input().loadValue(&kept, keptFile); err != nil {
		return err
	}
	for i, ids := range kept {
		if err := visit(local.improve(outcome{groupIDs: groupIDs{group: j.record.Terms.Groups + uint32(i), ids: ids}, state: Pending, run: j.id})); err != nil {
			return err
		}
	}
	return nil
}

// A localResult is a group's result as computed on this machine. It is kept decoded, since the function
// that made it need not be the job's.
type localResult struct {
	Group   uint32            `json:"group"`
	Records []function.Record `json:"records"`
	// Module is zero for the built-in classifier, and in what release 59ac79b or an earlier one saved.
	Module Hash `json:"module,omitzero"`
	Data   Hash `json:"data,omitzero"`
}

type localResults map[uint32]localResult

// improve returns the group's local outcome if that labels more documents than o does.
func (l localResults) improve(o outcome) outcome {
	result, found := l[o.group]
	if !found || len(result.Records) != len(o.ids) {
		return o
	}
	local := outcome{groupIDs: o.groupIDs, state: Local, records: result.Records, combined: o.combined, run: o.run, module: result.Module, data: result.Data}
	if o.records == nil || local.unlabelled() < o.unlabelled() {
		return local
	}
	return o
}

// saveLocal must be called with the folder locked.
func (j *Job) saveLocal(results []localResult) error {
	files, err := j.localFiles()
	if err != nil {
		return err
	}
	return j.saveValue(results, localDir, fmt.Sprintf("%08d", len(files)))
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

// localResults returns the last result of each group, which is also its best.
func (j *Job) localResults() (localResults, error) {
	files, err := j.localFiles()
	if err != nil {
		return nil, err
	}
	all := localResults{}
	for _, name := range files {
		var results []localResult
		if err := j.loadValue(&results, localDir, name); err != nil {
			return nil, err
		}
		for _, result := range results {
			all[result.Group] = result
		}
	}
	return all, nil
}
