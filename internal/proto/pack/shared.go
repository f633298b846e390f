package pack

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
)

// Data of more than one part is stored once, in a Copy that jobs share. The store alone says who uses a copy,
// so that is right after any restore, and among clusters that share a store. It needs no lock and no clock:
//
//	a job     writes its note of use, and then joins only if the copy is still open;
//	a sweep   closes the copy, and then removes it only if it still has no note.
//
// Each writes before it reads, so one of them sees the other. A closed copy is never opened again, and the next has
// another name. So a deletion that the store carries out late cannot touch data that is in use.

// All of it lies under jobs/, where placers may only create, and ledgers only delete.
const (
	copiesFolder = "jobs/data/copies/"
	usersFolder  = "jobs/data/users/"
	openFolder   = "jobs/data/open/"
)

// A Copy is one shared upload of some data.
type Copy struct {
	Index ident.Hash
	// Name is random.
	Name ident.Hash
}

func (c Copy) path() string  { return c.Index.String() + "/" + c.Name.String() + "/" }
func (c Copy) users() string { return usersFolder + c.path() }

// Folder has the index and the parts, each under its hash.
func (c Copy) Folder() string { return copiesFolder + c.path() }

// openKey holds the name of the copy that further jobs may join.
func openKey(index ident.Hash) string { return openFolder + index.String() }

// JoinedKey holds the copy that a job has joined.
func JoinedKey(job ident.Job) string { return Prefix(job) + "/data-copy" }

var errDamagedPointer = errors.New("the blob that names the open copy is cut or zeroed")

// openName returns zero if no copy is open.
func openName(ctx context.Context, store blob.Store, index ident.Hash) (name ident.Hash, _ error) {
	switch err := store.ReadAt(ctx, openKey(index), name[:], 0); {
	case errors.Is(err, blob.ErrNotFound):
		return ident.Hash{}, nil
	case errors.Is(err, blob.ErrRange), err == nil && name == ident.Hash{}:
		return ident.Hash{}, errDamagedPointer
	default:
		return name, err
	}
}

// A DataHome is where the store has a job's data.
type DataHome struct {
	Job ident.Job
	// Copy is zero if the data is among the job's own blobs: it has one part, or an earlier release stored it.
	Copy Copy
}

// IsShared reports whether the job has joined a copy.
func (h DataHome) IsShared() bool { return h.Copy != Copy{} }

func (h DataHome) folder(kind Kind) string {
	if h.IsShared() {
		return h.Copy.Folder()
	}
	return Prefix(h.Job) + "/" + string(kind) + "/"
}

// Key names the index, or a part.
func (h DataHome) Key(kind Kind, hash ident.Hash) string { return h.folder(kind) + hash.String() }

// FindData returns the home of a job's data.
func FindData(ctx context.Context, store blob.Store, job ident.Job) (DataHome, error) {
	var joined [2 * len(ident.Hash{})]byte
	err := store.ReadAt(ctx, JoinedKey(job), joined[:], 0)
	if errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrRange) {
		return DataHome{Job: job}, nil
	} else if err != nil {
		return DataHome{Job: job}, err
	}
	return DataHome{job, Copy{ident.Hash(joined[:]), ident.Hash(joined[len(ident.Hash{}):])}}, nil
}

var errCopyClosed = errors.New("the shared copy of the data was being removed")

// JoinCopy makes a job a user of the open copy of some data, or of a new and empty one. It may be repeated, also after an error.
func JoinCopy(ctx context.Context, store blob.Store, job ident.Job, index ident.Hash) (DataHome, error) {
	home, err := FindData(ctx, store, job)
	if err != nil || home.IsShared() {
		return home, err
	}
	c := Copy{Index: index}
	_, _ = rand.Read(c.Name[:]) // It never fails.
	alone := false
	if err = store.Create(ctx, openKey(index), slices.Clone(c.Name[:])); errors.Is(err, blob.ErrExists) {
		var name ident.Hash
		switch name, err = openName(ctx, store, index); {
		case errors.Is(err, errDamagedPointer): // A placer may not replace it. The job takes a copy that no other joins.
			alone, err = true, nil
		case err == nil && name == ident.Hash{}:
			err = errCopyClosed
		default:
			c.Name = name
		}
	}
	if err != nil {
		return home, err
	}
	if err := store.Create(ctx, c.users()+job.String(), job[:]); err != nil && !errors.Is(err, blob.ErrExists) {
		return home, err
	}
	if !alone {
		if name, err := openName(ctx, store, index); err != nil || name != c.Name {
			return home, cmp.Or(err, errCopyClosed)
		}
	}
	if err = store.Create(ctx, JoinedKey(job), slices.Concat(c.Index[:], c.Name[:])); errors.Is(err, blob.ErrExists) {
		return FindData(ctx, store, job)
	}
	return DataHome{job, c}, err
}

// Leave ends a deleted job's use of the copy, and removes the copy if that was the last. It may be repeated.
func (c Copy) Leave(ctx context.Context, store blob.Store, job ident.Job) error {
	if err := store.Delete(ctx, c.users()+job.String()); err != nil {
		return err
	}
	return c.RemoveIfUnused(ctx, store)
}

// RemoveIfUnused is safe at any time.
func (c Copy) RemoveIfUnused(ctx context.Context, store blob.Store) error {
	if used, err := c.isUsed(ctx, store); used || err != nil {
		return err
	}
	name, err := openName(ctx, store, c.Index)
	if err == nil && name == c.Name || errors.Is(err, errDamagedPointer) {
		err = store.Delete(ctx, openKey(c.Index))
	}
	if err != nil {
		return err
	}
	if used, err := c.isUsed(ctx, store); used || err != nil {
		return err
	}
	return store.DeletePrefix(ctx, c.Folder())
}

func (c Copy) isUsed(ctx context.Context, store blob.Store) (bool, error) {
	for _, err := range store.List(ctx, c.users()) {
		return true, err
	}
	return false, nil
}

// CopyOfKey returns the copy that a key belongs to, if any, and the job if the key is a note of use.
func CopyOfKey(key string) (c Copy, user ident.Job, found bool) {
	rest, isNote := strings.CutPrefix(key, usersFolder)
	rest, isPart := strings.CutPrefix(rest, copiesFolder)
	if !isNote && !isPart {
		return c, user, false
	}
	names := strings.Split(rest, "/")
	found = len(names) >= 3 && c.Index.UnmarshalText([]byte(names[0])) == nil && c.Name.UnmarshalText([]byte(names[1])) == nil &&
		(isPart || user.UnmarshalText([]byte(names[2])) == nil)
	return c, user, found
}

// Copies yields each copy that some job uses.
func Copies(ctx context.Context, store blob.Store) iter.Seq2[Copy, error] {
	return func(yield func(Copy, error) bool) {
		seen := map[Copy]bool{}
		for info, err := range store.List(ctx, usersFolder) {
			if err != nil {
				yield(Copy{}, fmt.Errorf("listing jobs' data: %w", err))
				return
			}
			c, _, found := CopyOfKey(info.Key)
			if found && !seen[c] && !yield(c, nil) {
				return
			}
			seen[c] = true
		}
	}
}

// MirrorPath is where a mirror has the index or a part of some data, below its URL.
func MirrorPath(index, hash ident.Hash) string { return index.String() + "/" + hash.String() }
