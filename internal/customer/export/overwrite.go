package export

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"capline/internal/base/safefile"
	"capline/internal/proto/api"
)

// writtenFolder, in a profile, has an empty file for each output that the profile wrote, named by the hash of its place and bytes.
const writtenFolder = ".written"

// A Destination is a file, or an object in a bucket, that the user asked a command to write.
type Destination struct {
	Path      string
	Overwrite bool
	// Read has the files that the command reads, other than documents. Intake refuses those, as it alone knows them all.
	Read []string
}

// A Guard writes a command's files, and keeps the command from replacing what could not be made again.
type Guard struct {
	// Profile is the profile's folder, or empty if there is none.
	Profile string
	// Streams are the command's standard output and error.
	Streams []io.Writer
	// Patience is how long a bucket may go on failing.
	Patience time.Duration
}

// Check lets a command replace a file only if this profile wrote those very bytes there, or the user said so.
// What the bytes look like is never asked: an input can look like anything.
func (g Guard) Check(ctx context.Context, d Destination) error {
	if d.InBucket() {
		return g.checkObject(ctx, d)
	}
	file, err := os.Stat(d.Path)
	if err != nil || !file.Mode().IsRegular() {
		return nil // Nothing is lost.
	}
	switch {
	case slices.ContainsFunc(d.Read, func(other string) bool { return isFile(other, file) }):
		return api.Errorf(api.Invalid, "%s is read by this command, which would overwrite it: write somewhere else", d.Path)
	case file.Size() == 0, g.streamOf(d.Path) != nil, g.wrote(d.Path, file):
		return nil
	case g.isProfiles(d.Path, file):
		return api.Errorf(api.Invalid, "%s is among your profile's own files, and this command would overwrite it: write somewhere else", d.Path)
	case !d.Overwrite:
		return errNotOurs(d)
	}
	return nil
}

func errNotOurs(d Destination) error {
	return api.Errorf(api.Invalid, "%s holds something that this profile did not write there, and this command would overwrite it: write somewhere else, or pass --overwrite if it is no input", d.Name())
}

// Write checks again just before the rename, since the command may have waited for hours.
func (g Guard) Write(ctx context.Context, d Destination, fill func(io.Writer) error) error {
	if d.InBucket() {
		return g.writeObject(ctx, d, fill)
	}
	if stream := g.streamOf(d.Path); stream != nil { // Whoever opened the stream chose whether to empty its file.
		return fill(stream)
	}
	sum, unrecorded := g.sumFor(d.Path)
	return replaceFile(d.Path, fill, sum, func() error {
		// The record comes first, so that a crash leaves no file without one. Failing that, the next command needs --overwrite.
		if unrecorded == nil {
			_ = safefile.Write(g.recordOf(sum), nil)
		}
		return g.Check(ctx, d)
	})
}

// hashing returns a fill that also adds its bytes to sum, on another core.
func hashing(fill func(io.Writer) error, sum hash.Hash) func(io.Writer) error {
	return func(w io.Writer) error {
		var hashed sync.WaitGroup
		from, to := io.Pipe()
		hashed.Go(func() { _, _ = io.CopyBuffer(sum, from, make([]byte, writeBytes)) }) // Neither end can fail.
		defer hashed.Wait()
		defer func() { _ = to.Close() }()
		return fill(io.MultiWriter(to, w))
	}
}

// wrote reports whether the profile has a record of a file, which did not change while it was read.
func (g Guard) wrote(path string, file fs.FileInfo) bool {
	sum, err := g.sumFor(path)
	if err != nil || addFile(sum, path) != nil {
		return false
	}
	_, unrecorded := os.Stat(g.recordOf(sum))
	now, err := os.Stat(path)
	return unrecorded == nil && err == nil && os.SameFile(file, now) && now.Size() == file.Size() && now.ModTime().Equal(file.ModTime())
}

// sumFor returns the hash that, once it has had a file's bytes, names the record of their being written to place.
func (g Guard) sumFor(place string) (hash.Hash, error) {
	sum := sha256.New()
	if g.Profile == "" {
		return sum, fs.ErrNotExist
	}
	place, err := realPath(place)
	sum.Write([]byte(place + "\x00"))
	return sum, err
}

func (g Guard) recordOf(sum hash.Hash) string {
	return filepath.Join(g.Profile, writtenFolder, fmt.Sprintf("%x", sum.Sum(nil)))
}

func addFile(sum hash.Hash, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	_, err = io.Copy(sum, file)
	return err
}

// isProfiles reports whether a file lies where a profile keeps its tokens and secrets, which nothing can make again.
func (g Guard) isProfiles(path string, file fs.FileInfo) bool {
	if g.Profile == "" {
		return false
	}
	path, _ = realPath(path) // If it fails, the file lies in no folder.
	return filepath.Ext(path) == ".token" && isFile(filepath.Join(g.Profile, filepath.Base(path)), file) ||
		slices.ContainsFunc([]string{"jobs", "sent", "old-tokens", "placers", "worker", "cluster"}, func(name string) bool { return liesIn(filepath.Join(g.Profile, name), path) })
}

func isFile(path string, file fs.FileInfo) bool {
	info, err := os.Stat(path)
	return err == nil && os.SameFile(info, file)
}

// liesIn takes a path that is absolute and has no links.
func liesIn(folder, path string) bool {
	info, err := os.Stat(folder)
	for above := filepath.Dir(path); err == nil && above != path; path, above = above, filepath.Dir(above) {
		if isFile(above, info) {
			return true
		}
	}
	return false
}
