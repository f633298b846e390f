package jobdir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/worker/function"
)

// ModuleFile is the path of the job's copy of its module. A job of the built-in classifier has none.
func (j *Job) ModuleFile() string { return j.Path(moduleFile) }

// keepData links the data of the run before, which never changes, and copies any other.
func (j *Job) keepData(data function.DataFile, before *Job) error {
	if data.IsZero() || before != nil && data.Path == before.Path(dataFile) && os.Link(data.Path, j.Path(dataFile)) == nil {
		return nil
	}
	from, err := os.Open(data.Path)
	if err != nil {
		return err
	}
	defer func() { _ = from.Close() }() // It was only read.
	if err := safefile.WriteFrom(j.Path(dataFile), from); err != nil {
		return err
	}
	if _, err = j.Data(); api.CodeOf(err) == api.Damaged {
		return fmt.Errorf("%s changed while it was read", data.Path)
	}
	return err
}

// Data returns the file that the job's terms pin, if they pin one. It reads that once.
func (j *Job) Data() (function.DataFile, error) {
	pinned := j.record.Terms.Function.Data
	if pinned.IsZero() {
		return function.DataFile{}, nil
	} else if checked := j.checkedData.Load(); checked != nil {
		return *checked, nil
	}
	found, err := function.OpenData(j.Path(dataFile))
	if errors.Is(err, fs.ErrPermission) {
		return function.DataFile{}, err
	} else if err != nil || found.Data != pinned {
		return function.DataFile{}, damagedFile(j.Path(dataFile))
	}
	j.checkedData.Store(&found)
	return found, nil
}

// Module returns the WASI module that the job's terms pin.
func (j *Job) Module(context.Context) ([]byte, error) {
	wasm, err := os.ReadFile(j.Path(moduleFile))
	if err == nil && function.ModuleSpec(wasm).Module != j.record.Terms.Function.Module {
		return nil, damagedFile(j.Path(moduleFile))
	}
	return wasm, err
}
