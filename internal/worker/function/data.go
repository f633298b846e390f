package function

import (
	"context"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"

	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

// SharesData reports whether all calls of a function on this machine read one copy of its data in memory.
func SharesData(s spec.Spec) bool { return sandbox.SharesData || s.Needs&AnyTensors != 0 }

// A DataFile is a module's data on this machine. The zero value is none.
type DataFile struct {
	Path string
	spec.Data
	// PartHashes is what Index is the hash of.
	PartHashes pack.Index
}

// UnhashedData has only a file's size. That is enough to run a module on this machine, and no job can have it.
func UnhashedData(path string) (DataFile, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return DataFile{}, err
	case !info.Mode().IsRegular() || info.Size() > spec.MaxDataBytes:
		return DataFile{}, fmt.Errorf("%s is not a file of at most %s", path, humanize.IBytes(spec.MaxDataBytes))
	case info.Size() == 0:
		return DataFile{}, fmt.Errorf("%s is empty", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return DataFile{}, err
	}
	return DataFile{Path: path, Data: spec.Data{Bytes: uint64(info.Size())}}, file.Close()
}

// OpenData reads a file of data, to learn its hashes. It must not change while it is in use.
func OpenData(path string) (DataFile, error) {
	if _, err := UnhashedData(path); err != nil {
		return DataFile{}, err
	}
	file, err := os.Open(path)
	if err != nil {
		return DataFile{}, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	data, index, err := pack.IndexData(file)
	return DataFile{path, data, index}, err
}

// CheckData is OpenData for a file whose name is known, which takes less time. It returns pack.ErrWrongData for other content.
func CheckData(path string, data spec.Data) (DataFile, error) {
	if info, err := os.Stat(path); err != nil {
		return DataFile{}, err
	} else if info.Size() != int64(data.Bytes) {
		return DataFile{}, pack.ErrWrongData
	}
	file, err := os.Open(path)
	if err != nil {
		return DataFile{}, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	index, err := pack.HashParts(context.Background(), file, data, 0)
	if err == nil && !index.IsOf(data) {
		err = pack.ErrWrongData
	}
	return DataFile{path, data, index}, err
}
