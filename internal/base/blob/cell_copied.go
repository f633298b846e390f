package blob

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"
)

// A copy of a folder has each cell as one empty object, KEY/NAME, where NAME is the value. That object stays the cell:
// ledgers may not delete it, and left beside a new one it would stand in for a mark that is lost later.
// A bucket cannot rename, so a swap writes a note into it: its name, and the value that holds in place of that.
// A copy back has the note too, and the folder's first swap voids it, by giving the file another name.

const maxNote = 2*MaxCell + 1 + MaxBucketCell

func noteOf(name string, value []byte) []byte { return append([]byte(name+" "), value...) }

func valueOf(name string, content []byte) ([]byte, error) {
	if value, noted := bytes.CutPrefix(content, noteOf(name, nil)); noted {
		return value, nil
	}
	return hex.DecodeString(name)
}

func errManyValues(count int) error {
	return fmt.Errorf("the folder must hold one file and has %d, as after one copy was laid over another: keep the last by name", count)
}

// copiedName returns the NAME of a cell that came from a folder, or "" if there is none.
func (b bucket) copiedName(ctx context.Context, key string) (string, error) {
	names := []string{""}
	for info, err := range b.List(ctx, key) {
		if err != nil {
			return "", err
		}
		names = append(names, strings.TrimPrefix(info.Key, key+"/"))
	}
	if len(names) > 2 {
		return "", blobError(key, errManyValues(len(names)-1))
	}
	return names[len(names)-1], nil
}

// checkNoLaterCopy refuses a cell that was left in a bucket, and would hide the one that a copy has brought since.
// Beside an earlier copy it stands, since it was then converted by hand. Servers stop for a copy, so one look will do.
func (b bucket) checkNoLaterCopy(ctx context.Context, key string) error {
	if _, checked := b.checked.Load(key); checked {
		return nil
	}
	var own minio.ObjectInfo
	for info, err := range b.List(ctx, key) {
		if err == nil && own.Key == "" {
			own, err = b.head(ctx, key)
		}
		var copied minio.ObjectInfo
		if err == nil {
			copied, err = b.head(ctx, info.Key)
		}
		if err != nil {
			return err
		}
		if copied.LastModified.After(own.LastModified) {
			return blobError(key, fmt.Errorf("a later copy has put %s beside it: if this one is left from before the store was moved, delete it", info.Key))
		}
	}
	b.checked.Store(key, true)
	return nil
}

// noteIn returns what a cell's file holds, which is nothing unless it has been in a bucket.
func (f folder) noteIn(key string, file fs.DirEntry) ([]byte, error) {
	if info, err := file.Info(); err != nil || info.Size() == 0 {
		return nil, err
	}
	return os.ReadFile(filepath.Join(f.file(key), file.Name()))
}

// writeCellFile makes a cell's file, and syncs any note that it has.
func writeCellFile(path string, note []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if len(note) > 0 {
		_, err = file.Write(note)
		err = errors.Join(err, file.Sync())
	}
	return errors.Join(err, file.Close())
}

// eraseNote empties a cell's file whose note a swap has voided, since nothing else would ever remove that value.
func eraseNote(path string) error {
	info, err := os.Lstat(path)
	if err == nil && info.Size() > 0 {
		err = os.Truncate(path, 0)
	}
	if isAbsent(err) { // A later swap has renamed it, and will empty it.
		return nil
	}
	return err
}
