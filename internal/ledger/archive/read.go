package archive

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"capline/internal/base/headway"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/escrow"
	"capline/internal/migrate"
	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

// Inspect loads an archive that the directory does not have yet, and shows it to read.
func (s *Store) Inspect(ctx context.Context, archive *directory.Archive, read func(*kernel.Job)) error {
	if err := s.checking.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.checking.Release(1)
	done, err := s.cache.withinCapacity(ctx)
	if err != nil {
		return err
	}
	defer done()
	loaded, err := s.loadFrom(ctx, s.Escrow.Nearest, archive) // Others wait for this, and so should not for the store.
	if err != nil {
		return err
	}
	if loaded.Order().ID != archive.Job {
		return damagedArchive(archive, errors.New("it holds another job"))
	}
	read(loaded)
	return nil
}

// loadArchive is loadFrom for an archive that the directory has.
func (s *Store) loadArchive(ctx context.Context, archive *directory.Archive) (*kernel.Job, error) {
	loaded, err := s.loadFrom(ctx, s.Blobs.Get, archive)
	// A deletion may have overtaken the reading.
	if ctx.Err() == nil && (api.CodeOf(err) != api.Damaged || len(s.knownUnwanted(ctx, archive.Key)) == 0) {
		s.unreadable.noteReading(archive, err)
	}
	return loaded, err
}

// Status returns an archived job's status, if it is known after at least so many merges without a reading.
func (s *Store) Status(archive *directory.Archive, merges int) (job.Status, bool) {
	return s.cache.statuses.get(archive.Key, merges)
}

// Check reads the nearest copy of an archive to its end.
func (s *Store) Check(ctx context.Context, archive *directory.Archive) error {
	return s.streamFrom(ctx, s.Escrow.Nearest, archive, func(io.Reader) error { return nil })
}

// A source streams blobs.
type source func(ctx context.Context, key string) (io.ReadCloser, error)

// loadFrom reads an archive, and applies those of the directory's merges that this node knows and the job does not.
func (s *Store) loadFrom(ctx context.Context, get source, archive *directory.Archive) (*kernel.Job, error) {
	merges, err := s.mergesUpTo(ctx, archive.Merges)
	if err != nil {
		return nil, err
	}
	loaded, err := s.decodeJob(ctx, get, archive, nil)
	if err != nil {
		return nil, err
	}
	return s.catchUp(ctx, get, archive, loaded, merges)
}

// decodeJob takes merges only for a job that requires no tags.
func (s *Store) decodeJob(ctx context.Context, get source, archive *directory.Archive, merges mergeList) (loaded *kernel.Job, err error) {
	err = s.streamFrom(ctx, get, archive, func(plain io.Reader) (err error) {
		loaded, err = migrate.LoadArchive(plain, merges, nil)
		return err
	})
	return loaded, err
}

// catchUpArchive is catchUp for an archive that the directory has.
func (s *Store) catchUpArchive(ctx context.Context, archive *directory.Archive, j *kernel.Job, merges mergeList) (*kernel.Job, error) {
	return s.catchUp(ctx, s.Blobs.Get, archive, j, merges)
}

// streamArchive gives read an archive's plaintext, and then checks that the whole of it is sound.
func (s *Store) streamArchive(ctx context.Context, archive *directory.Archive, read func(io.Reader) error) error {
	return s.streamFrom(ctx, s.Blobs.Get, archive, read)
}

func (s *Store) streamFrom(ctx context.Context, get source, archive *directory.Archive, read func(io.Reader) error) error {
	ctx, cancel := headway.Within(ctx, StorePatience)
	defer cancel()
	stored, err := get(ctx, archive.Key)
	if escrow.IsLost(err) {
		return damagedArchive(archive, err)
	} else if err != nil {
		return err
	}
	defer func() { _ = stored.Close() }()
	watched := &watchedReader{r: stored}
	err = s.decodeArchive(watched, archive.Key, read)
	switch {
	case watched.err != nil:
		return fmt.Errorf("the blob store failed while reading the archive of job %s: %w", archive.Job, watched.err)
	case err != nil:
		return s.damagedUnlessCopied(ctx, archive, err)
	}
	return nil
}

func (s *Store) decodeArchive(sealed io.Reader, key string, read func(io.Reader) error) error {
	plain, err := s.Vault.OpenArchive(sealed, key)
	if err != nil {
		return err
	}
	buffered := bufio.NewReader(plain)
	if err = read(buffered); err == nil {
		// Only the end of the stream shows that it is whole.
		_, err = io.Copy(io.Discard, buffered)
	}
	return err
}

// damagedUnlessCopied has a ledger that still holds a copy write it back, and then tells the reader to try again.
func (s *Store) damagedUnlessCopied(ctx context.Context, archive *directory.Archive, cause error) error {
	if s.Escrow.Doubt(ctx, archive.Key) {
		return api.Errorf(api.Unavailable, "the blob store has damaged %s (%v), and a ledger is writing it again from its copy", archive.Key, cause)
	}
	return damagedArchive(archive, cause)
}

func damagedArchive(archive *directory.Archive, cause error) error {
	return api.Errorf(api.Damaged, "the archive of job %s is missing or damaged (%v): the operator must put %s back in the blob store from a copy",
		archive.Job, cause, archive.Key)
}

// A watchedReader tells a store that failed from bytes that are wrong.
type watchedReader struct {
	r   io.Reader
	err error
}

func (w *watchedReader) Read(p []byte) (int, error) {
	n, err := w.r.Read(p)
	if err != nil && err != io.EOF {
		w.err = err
	}
	return n, err
}

// Read runs read on an archived job that has seen at least so many merges.
func (s *Store) Read(ctx context.Context, archive *directory.Archive, mergeCount int, read func(*kernel.Job)) error {
	merges, err := s.mergesUpTo(ctx, mergeCount)
	if err != nil {
		return err
	}
	return s.cache.read(ctx, archive, merges, read)
}

// Glance is Read for a call that may look at many archives, once each. It keeps no download waiting for long, and leaves the job's Status known.
func (s *Store) Glance(ctx context.Context, archive *directory.Archive, mergeCount int, read func(*kernel.Job)) error {
	merges, err := s.mergesUpTo(ctx, mergeCount)
	if err != nil {
		return err
	}
	return s.cache.glance(ctx, archive, merges, read)
}
