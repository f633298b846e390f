package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/worker/function"
)

// partsAtOnce keeps a distant link busy, in little memory.
const partsAtOnce = 4

// A Data is a file that a module reads, such as a model's weights. The zero value is none.
// It is not sealed and not under the cap: the operator and every volunteer can read all of it.
type Data = function.DataFile

// OpenData reads a file of up to 1 GiB, to pin it by its hash. A job keeps a copy of it in its folder.
func OpenData(path string) (Data, error) {
	data, err := function.OpenData(path)
	if err != nil {
		return Data{}, api.Errorf(Invalid, "%v", err)
	}
	return data, nil
}

// ModuleFile is the path of the job's copy of its module. A job of the built-in classifier has none.
func (j *Job) ModuleFile() string { return j.path(moduleFile) }

// keepData links the data of the run before, which never changes, and copies any other.
func (j *Job) keepData(data Data, before *Job) error {
	if data.IsZero() || before != nil && data.Path == before.path(dataFile) && os.Link(data.Path, j.path(dataFile)) == nil {
		return nil
	}
	from, err := os.Open(data.Path)
	if err != nil {
		return err
	}
	defer func() { _ = from.Close() }() // It was only read.
	if err := safefile.WriteFrom(j.path(dataFile), from); err != nil {
		return err
	}
	if _, err = j.data(); CodeOf(err) == Damaged {
		return fmt.Errorf("%s changed while it was read", data.Path)
	}
	return err
}

// data returns the file that the job's terms pin, if they pin one. It reads that once.
func (j *Job) data() (Data, error) {
	pinned := j.record.Terms.Function.Data
	if pinned.IsZero() {
		return Data{}, nil
	} else if checked := j.checkedData.Load(); checked != nil {
		return *checked, nil
	}
	found, err := function.OpenData(j.path(dataFile))
	if errors.Is(err, fs.ErrPermission) {
		return Data{}, err
	} else if err != nil || found.Data != pinned {
		return Data{}, damagedFile(j.path(dataFile))
	}
	j.checkedData.Store(&found)
	return found, nil
}

// uploadData sends the parts that the store lacks, so an upload that broke off carries on.
func (u *uploader) uploadData(ctx context.Context) error {
	data, err := u.job.data()
	if err != nil || data.IsZero() {
		return err
	}
	file, err := os.Open(data.Path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	if err := u.put(ctx, pack.DataIndexes, ident.Hash(data.Index), data.PartHashes.Encode()); err != nil {
		return err
	}
	parts, ctx := errgroup.WithContext(ctx)
	parts.SetLimit(partsAtOnce)
	for number, hash := range data.PartHashes {
		parts.Go(func() error {
			if stored, err := u.send(ctx, pack.DataParts.Key(u.job.id, hash), nil); err != nil || stored == hash {
				return err
			}
			offset, size := data.Part(number)
			part := make([]byte, size)
			if _, err := file.ReadAt(part, offset); err != nil {
				return err
			}
			return u.put(ctx, pack.DataParts, hash, part)
		})
	}
	return parts.Wait()
}
