package blob

import (
	"cmp"
	"context"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	// stagingName holds uploads in progress. No key can name it.
	stagingName = ".staging"
	// abandonedAfter is how long a staged file must lie untouched before it is
	// taken for a crash's leftover: other processes share the folder.
	abandonedAfter = 24 * time.Hour
	// A staged file is named by its key, keyEnd and a number. maxStagedName leaves room for the number in 255 bytes.
	keyEnd, maxStagedName = "~", 240
)

// sweepStaging only reclaims space, so its failures do not matter.
func (f folder) sweepStaging() {
	entries, _ := os.ReadDir(f.file(stagingName))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			_ = os.RemoveAll(filepath.Join(f.root, stagingName, entry.Name()))
		}
	}
}

// stagedName begins the name of each staged file whose key begins with start.
func stagedName(start string) string {
	return strings.ReplaceAll(start[:min(len(start), maxStagedName)], "/", "+")
}

// unstage removes the unfinished uploads of the keys that begin with start. One that is still under way then fails.
func (f folder) unstage(start string) error {
	entries, err := f.readDir(stagingName)
	if isAbsent(err) {
		return nil
	}
	for _, entry := range entries {
		if err == nil && strings.HasPrefix(entry.Name(), stagedName(start)) {
			err = removeDurably(filepath.Join(f.root, stagingName, entry.Name()))
		}
	}
	return blobError(start, err)
}

func (f folder) Traces(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		start, err := folderOf(prefix)
		staged, listErr := f.entries(ctx, stagingName)
		if err = cmp.Or(err, listErr); err != nil && !isAbsent(err) {
			yield("", err)
			return
		}
		for _, entry := range staged {
			name, _, _ := strings.Cut(entry.Name(), keyEnd)
			if key := strings.ReplaceAll(name, "+", "/"); strings.HasPrefix(key, start) && !yield(key, nil) {
				return
			}
		}
		f.walk(ctx, start, func(info Info, err error) bool { return yield(info.Key, err) })
	}
}
