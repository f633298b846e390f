// Package blob stores immutable byte strings under slash-separated keys, in a
// folder or in any S3-compatible store. Capline keeps only ciphertext and
// public records there, so the store is trusted for durability alone.
package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"path"
	"path/filepath"
	"strings"
)

// UnknownSize tells Put to read until the end of its reader.
const UnknownSize int64 = -1

// Errors that every Store reports alike. Test for them with errors.Is.
var (
	ErrNotFound = errors.New("blob not found")
	ErrExists   = errors.New("blob exists already")
	ErrRange    = errors.New("range lies outside the blob")
	ErrSize     = errors.New("upload differs from its stated size")
	ErrKey      = errors.New("invalid blob key")
	// ErrDenied is a bucket's word that the credentials do not allow a request.
	ErrDenied = errors.New("AccessDenied")
)

// Info describes one stored blob.
type Info struct {
	Key  string
	Size int64
}

// Store is a flat set of blobs, safe for concurrent use by many processes.
//
// A key is one or more segments joined by "/". A segment holds letters, digits,
// "-", "_" and ".", and does not start with ".". No key may also be a prefix of
// another. A prefix is whole segments with an optional final "/", so "jobs/1"
// covers "jobs/1/pack" and never "jobs/10/pack".
type Store interface {
	// Put stores all of r, which holds exactly size bytes unless size is
	// UnknownSize. The blob is durable when Put returns nil, and readers see
	// either all of it or what was there before.
	Put(ctx context.Context, key string, r io.Reader, size int64) error
	// Create is Put for a blob that must never be replaced. Of the calls for
	// one key, on any hosts, all but the first fail with ErrExists.
	Create(ctx context.Context, key string, data []byte) error
	// Get streams a blob. The caller closes the reader.
	Get(ctx context.Context, key string) (io.ReadCloser, error)
	// ReadAt fills p from offset off, or fails with ErrRange.
	ReadAt(ctx context.Context, key string, p []byte, off int64) error
	// Stat describes a blob without reading it.
	Stat(ctx context.Context, key string) (Info, error)
	// Delete removes a blob, with its earlier versions and unfinished uploads. Removing an absent blob succeeds.
	Delete(ctx context.Context, key string) error
	// List yields the blobs under prefix in no set order, and stops after an
	// error. The empty prefix covers the whole store.
	List(ctx context.Context, prefix string) iter.Seq2[Info, error]
	// Traces is List for a sweep. It also yields the keys that have only old versions or unfinished uploads,
	// and may yield one twice. The prefix must not be empty.
	Traces(ctx context.Context, prefix string) iter.Seq2[string, error]
	// DeletePrefix is Delete for every key under prefix, which must not be empty.
	DeletePrefix(ctx context.Context, prefix string) error

	// Load reads a cell: a value of up to CellLimit bytes that only Swap changes.
	// A cell's key is for Load and Swap alone.
	Load(ctx context.Context, key string) ([]byte, Version, error)
	// Swap durably replaces a cell's value if it is at the version old, and
	// creates the cell if that is zero. Of the swaps from one version, on any
	// hosts, at most one succeeds, provided that no value ever recurs. After any
	// error, ErrChanged too, the swap may have happened and its answer been lost.
	// It deletes the old version in a store that keeps those, or gives ErrUnsuitable.
	Swap(ctx context.Context, key string, old Version, value []byte) (Version, error)
	// CellLimit returns the size of the largest value that Swap takes, which is at least MaxCell. Load gives any that a copy has brought.
	CellLimit() int
}

// Local is a Store whose blobs are files on this machine.
type Local interface {
	Store
	// Path returns the file that holds key, if that blob exists. The store
	// never writes to a blob's file in place, so it is safe to map.
	Path(key string) (string, error)
}

// Open returns the store at location, which is one of
//
//	/a/folder
//	file:///a/folder
//	s3://bucket/prefix?endpoint=http://host:port&region=name
//
// The first write creates a folder; a bucket must exist. Opening makes no
// request, so a server can start while its store is down.
func Open(location string) (Store, error) { return open(location, openFolder) }

func open(location string, openFolder func(path string) (Store, error)) (Store, error) {
	if location == "" {
		return nil, errors.New("no blob store given: name a folder or s3://bucket/prefix")
	}
	if !strings.Contains(location, "://") {
		return openFolder(location)
	}
	if strings.Contains(location, "#") {
		// All after it would be dropped, and with the endpoint gone the requests would go to Amazon.
		return nil, errors.New("the blob store's URL has a #, which would end it there: write that as %23")
	}
	u, err := url.Parse(location)
	if err != nil {
		// The parser's own error repeats the URL, which may hold a password.
		return nil, errors.New("the blob store's URL is malformed: expected file:///folder or s3://bucket/prefix")
	}
	switch {
	case u.Scheme == "s3":
		return openS3(u)
	case u.Scheme == "file" && u.Host == "" && u.Path != "":
		if filepath.VolumeName(u.Path[1:]) != "" { // file:///C:/folder
			return openFolder(u.Path[1:])
		}
		return openFolder(u.Path)
	}
	return nil, fmt.Errorf("unsupported blob store %q: expected a folder, file:///folder or s3://bucket/prefix", u.Redacted())
}

// CheckNew is Open's verdict on a location for a new cluster. It also refuses a prefix that some stores tidy when they
// write and not when they list. Open takes those, since on other stores they work.
func CheckNew(location string) error {
	store, err := Open(location)
	if b, ok := store.(bucket); ok && b.root != "" && (path.Clean("/"+b.root)+"/" != "/"+b.root || strings.Contains(b.root, `\`)) {
		return fmt.Errorf(`the blob store's prefix %q has "//", ".", ".." or a backslash, which stores read in different ways: take that out`, b.root)
	}
	return err
}

const maxKeyBytes = 512

// checkKey admits only keys that mean the same to every back end and cannot
// leave the store's folder. A listing checks every key, so a regular expression costs too much.
func checkKey(key string) error {
	for name := range strings.SplitSeq(key, "/") {
		if len(key) > maxKeyBytes || name == "" || name[0] == '.' || strings.ContainsFunc(name, isForeignToKeys) {
			return fmt.Errorf("%w %.80q", ErrKey, key)
		}
	}
	return nil
}

func isForeignToKeys(r rune) bool {
	return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && r != '_' && r != '-' && r != '.'
}

// folderOf returns prefix with exactly one final slash, or "" and an error.
func folderOf(prefix string) (string, error) {
	prefix = strings.TrimSuffix(prefix, "/")
	if err := checkKey(prefix); err != nil {
		return "", err
	}
	return prefix + "/", nil
}

func blobError(key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("blob %s: %w", key, err)
}
