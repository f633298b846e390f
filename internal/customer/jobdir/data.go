package jobdir

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

// ModuleFile is the path of the job's copy of its module. A job of the built-in classifier has none.
func (j Code) ModuleFile() string { return j.Path(moduleFile) }

// keepData links the copy that another job's folder has, which never changes, and otherwise makes one.
func (j Code) keepData(data function.DataFile, before *Job) error {
	if data.IsZero() || before != nil && data.Path == before.Path(dataFile) && os.Link(data.Path, j.Path(dataFile)) == nil {
		return nil
	}
	if twin := j.findTwin(data); twin != "" && os.Link(twin, j.Path(dataFile)) == nil {
		data.Path = j.Path(dataFile)
		j.checkedData.Store(&data)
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

// findTwin returns the path of a sound copy of some large data in a job's folder beside this one, if there is any.
// Models of one shape have one size, so the middle part is compared before all are.
func (j Code) findTwin(data function.DataFile) string {
	if len(data.PartHashes) <= 1 {
		return ""
	}
	root, middle := filepath.Dir(j.dir), len(data.PartHashes)/2
	folders, _ := os.ReadDir(root) // The data is then copied.
	for _, folder := range folders {
		path := filepath.Join(root, folder.Name(), dataFile)
		if new(ident.Job).UnmarshalText([]byte(folder.Name())) != nil || !hasPart(path, data, middle) {
			continue
		}
		if _, err := function.CheckData(path, data.Data); err == nil {
			return path
		}
	}
	return ""
}

func hasPart(path string, data function.DataFile, number int) bool {
	if info, err := os.Lstat(path); err != nil || info.Size() != int64(data.Bytes) {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }() // It was only read.
	offset, size := data.Part(number)
	part := make([]byte, size)
	_, err = file.ReadAt(part, offset)
	return err == nil && sha256.Sum256(part) == data.PartHashes[number]
}

// Data returns the file that the job's terms pin, if they pin one. It reads that once.
func (j Code) Data() (function.DataFile, error) {
	pinned := j.record.Terms.Function.Data
	if pinned.IsZero() {
		return function.DataFile{}, nil
	} else if checked := j.checkedData.Load(); checked != nil {
		return *checked, nil
	}
	found, err := function.CheckData(j.Path(dataFile), pinned)
	if errors.Is(err, fs.ErrPermission) {
		return function.DataFile{}, err
	} else if err != nil {
		return function.DataFile{}, damagedFile(j.Path(dataFile))
	}
	j.checkedData.Store(&found)
	return found, nil
}

// Module returns the WASI module that the job's terms pin.
func (j Code) Module(context.Context) ([]byte, error) {
	wasm, err := os.ReadFile(j.Path(moduleFile))
	if err == nil && function.ModuleSpec(wasm).Module != j.record.Terms.Function.Module {
		return nil, damagedFile(j.Path(moduleFile))
	}
	return wasm, err
}
