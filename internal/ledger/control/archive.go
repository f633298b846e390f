package control

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/migrate"
	"capline/internal/policy"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

const (
	// storePatience is how long a transfer to or from the blob store may make no headway.
	storePatience = time.Minute
	// archivesAtOnce is for each shard.
	archivesAtOnce = 8
	archiveRetry   = 5 * time.Second
)

var (
	// recordRPC has the directory record an archive.
	recordRPC = rpc[directory.Archive, bool]("/v1/control/record")
	// mergesRPC returns the directory's merges, in the register's order, from a number on.
	mergesRPC = rpc[int, []roster.Merge]("/v1/control/merges")
)

func (s *Server) serveRecord(ctx context.Context, archive directory.Archive) (bool, error) {
	d, err := s.leadingDirectory()
	if err == nil {
		_, err = d.commit(ctx, directory.Command{Archive: &archive}, nil)
	}
	return err == nil, err
}

func (s *Server) serveMerges(ctx context.Context, from int) (merges []roster.Merge, err error) {
	d, err := s.leadingDirectory()
	var closed bool
	if err == nil {
		err = d.barrier(ctx, func(state *directory.State) { closed, merges = state.Closed(), state.RegisterMerges(0) })
	}
	if err == nil && closed {
		return nil, d.errClosed() // Their order is not settled, and the caller keeps what it is told.
	}
	return merges[max(0, min(from, len(merges))):], err
}

func archivePrefix(id ident.Job) string { return "archives/" + id.String() }

// archiveEnded destroys the keys of a shard's ended jobs and moves the jobs to the blob store, while this node leads it.
// The two go side by side, so that neither waits for the other.
func (s *Server) archiveEnded(ctx context.Context, sh Shard, ended <-chan struct{}) {
	archiver := &archiver{Server: s, shard: sh, slots: semaphore.NewWeighted(archivesAtOnce), begun: chore{}}
	defer archiver.tasks.Wait()
	again := time.NewTicker(reaffirmEvery)
	defer again.Stop()
	for destroyed := (chore{}); ; {
		select {
		case <-ctx.Done():
			return
		case <-again.C: // The store may have undone a deletion, and sweepKeys leaves a job alone until it is archived.
			clear(destroyed)
			continue
		case <-ended:
		}
		ids, err := jobsThat(ctx, sh, (*kernel.Job).Ended)
		if err != nil {
			continue
		}
		archiver.begin(ctx, ids)
		destroyed.doEach(ctx, ids, s.destroyKey, s.Logger, "cannot destroy the key of an ended job, and will keep trying")
	}
}

// An archiver writes a shard's archives side by side, so that one that is slow or fails holds up no other.
type archiver struct {
	*Server
	shard Shard
	slots *semaphore.Weighted
	begun chore
	tasks sync.WaitGroup
}

func (a *archiver) begin(ctx context.Context, ended []ident.Job) {
	begun := chore{}
	for _, id := range ended {
		if begun[id] = true; !a.begun[id] {
			a.tasks.Go(func() { a.persist(ctx, id) })
		}
	}
	a.begun = begun
}

// persist returns once a job is archived or has left its shard, or ctx has ended.
func (a *archiver) persist(ctx context.Context, id ident.Job) {
	defer a.unreadable.awaited.Delete(id)
	since := time.Now()
	a.unreadable.awaited.Store(id, awaitedArchive{since: since})
	for a.slots.Acquire(ctx, 1) == nil {
		err := a.archive(ctx, a.shard, id)
		if a.slots.Release(1); err == nil || ctx.Err() != nil {
			return
		}
		a.Logger.Warn("cannot archive a job, which stays in its shard meanwhile", "job", id, "error", err)
		a.unreadable.awaited.Store(id, awaitedArchive{since, err})
		sleep.For(ctx, archiveRetry)
	}
}

func jobsThat(ctx context.Context, sh Shard, match func(*kernel.Job) bool) ([]ident.Job, error) {
	var ids []ident.Job
	err := sh.Do(ctx, nil, func(state *kernel.Kernel, _ *policy.Policy) {
		for _, j := range state.Jobs() {
			if match(j) {
				ids = append(ids, j.Order().ID)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return ids, nil
}

// A chore is something to do once for each ended job. It holds the jobs that it is done for, until their shard drops them.
type chore map[ident.Job]bool

func (done chore) doEach(ctx context.Context, ended []ident.Job, do func(context.Context, ident.Job) error, log *slog.Logger, failure string) {
	maps.DeleteFunc(done, func(id ident.Job, _ bool) bool { return !slices.Contains(ended, id) })
	var failed bool
	for _, id := range ended {
		if done[id] || ctx.Err() != nil {
			continue
		}
		err := do(ctx, id)
		if done[id] = err == nil; err != nil && ctx.Err() == nil {
			log.Warn(failure, "job", id, "error", err)
			failed = true
		}
	}
	if failed {
		sleep.For(ctx, archiveRetry)
	}
}

// archive writes a job, has it read back here and elsewhere, and only then has the directory tell the shard to drop it.
func (s *Server) archive(ctx context.Context, sh Shard, id ident.Job) error {
	ctx, done := s.noteArchiving(ctx, id)
	defer done()
	// Each attempt has its own key, so a deposed leader's write can never replace one that was verified.
	archive := &directory.Archive{Job: id, Key: archivePrefix(id) + "/" + rand.Text()}
	var write func(io.Writer) error
	var status job.Status
	var transcript [][]byte
	var highest ident.Enrollment
	err := sh.Do(ctx, nil, func(state *kernel.Kernel, _ *policy.Policy) {
		if j := state.Job(id); j != nil {
			write, status, archive.Merges, transcript = j.Snapshot(), jobstatus.Of(j), state.MergeCount(), j.Transcript()
			highest = highestOwner(j)
		}
	})
	if err != nil || write == nil {
		return err
	}
	if err = s.keepOwners(ctx, highest); err != nil {
		return errors.Join(err, write(io.Discard)) // the job keeps a capture until it is written
	}
	describe(archive, &status)
	var rerun *charges
	if err = s.writeArchive(ctx, archive, write); err == nil {
		rerun, err = s.verifyArchive(ctx, archive, &status)
	}
	if err == nil {
		err = s.readBackElsewhere(ctx, archive)
	}
	if err == nil && rerun != nil {
		err = s.saveCharges(ctx, rerun) // They outlast its deletion, for which the store may be too full to take them.
	}
	if err != nil {
		s.discard(ctx, archive)
		return err
	}
	archive.Tally = tallyResults(transcript)
	_, err = recordRPC.call(ctx, s.Mesh, layout.Directory, *archive)
	if api.CodeOf(err) == api.Conflict {
		// An earlier leader archived the job, or its customer deleted it.
		s.discard(ctx, archive)
		return nil
	}
	if err == nil {
		s.Logger.Info("job archived", "job", id, "state", status.State, "bytes", archive.Bytes)
		if rerun != nil {
			s.discardEarlierCharges(ctx, rerun)
		}
	}
	return err
}

// describe puts in an archive's record what the directory keeps of its job's status.
func describe(archive *directory.Archive, status *job.Status) {
	if archive.Work = directory.Work(status); isBrief(status) {
		archive.Status = status
	}
}

// isBrief reports whether a status is small enough to keep for every job.
func isBrief(status *job.Status) bool {
	return len(status.Overruns)+len(status.Dependent)+len(status.Disputed) == 0
}

// discard removes an archive that the directory has certainly not recorded.
func (s *Server) discard(ctx context.Context, archive *directory.Archive) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), archiveRetry)
	defer cancel()
	if err := s.Blobs.Delete(ctx, archive.Key); err != nil {
		s.Logger.Warn("cannot remove an unused archive", "key", archive.Key, "error", err)
	}
}

func (s *Server) writeArchive(ctx context.Context, archive *directory.Archive, write func(io.Writer) error) error {
	ctx, cancel := headway.Within(ctx, storePatience)
	defer cancel()
	from, to := io.Pipe()
	go func() {
		sealed, err := s.Vault.SealArchive(to, archive.Key)
		if err == nil {
			err = write(sealed)
		} else {
			_ = write(io.Discard) // the job keeps a capture until it is written
		}
		if err == nil {
			err = sealed.Close()
		}
		to.CloseWithError(err)
	}()
	err := s.Blobs.Put(ctx, archive.Key, from, blob.UnknownSize)
	from.CloseWithError(err)
	if err != nil {
		return err
	}
	info, err := s.Blobs.Stat(ctx, archive.Key)
	archive.Bytes = info.Size
	return err
}

// verifyArchive also returns the job's charges, if it is a rerun.
func (s *Server) verifyArchive(ctx context.Context, archive *directory.Archive, want *job.Status) (rerun *charges, err error) {
	var got job.Status
	err = s.inspectArchive(ctx, archive, func(j *kernel.Job) {
		if got = jobstatus.Of(j); j.Order().Rerun != nil {
			rerun = chargesIn(j)
		}
	})
	if err == nil && (got.State != want.State || got.Accepted != want.Accepted || got.CombinesAccepted != want.CombinesAccepted || got.Grants != want.Grants) {
		return nil, errors.New("the archive reads back as another job than was written")
	}
	return rerun, err
}

// inspectArchive loads an archive that the directory does not have yet, and shows it to read.
func (s *Server) inspectArchive(ctx context.Context, archive *directory.Archive, read func(*kernel.Job)) error {
	if err := s.checking.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.checking.Release(1)
	done, err := s.archives.withinCapacity(ctx)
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
func (s *Server) loadArchive(ctx context.Context, archive *directory.Archive) (*kernel.Job, error) {
	loaded, err := s.loadFrom(ctx, s.Blobs.Get, archive)
	if ctx.Err() == nil {
		s.unreadable.noteReading(archive, err)
	}
	return loaded, err
}

// A source streams blobs.
type source func(ctx context.Context, key string) (io.ReadCloser, error)

// loadFrom reads an archive, and applies those of the directory's merges that this node knows and the job does not.
func (s *Server) loadFrom(ctx context.Context, get source, archive *directory.Archive) (loaded *kernel.Job, err error) {
	merges, err := s.mergesUpTo(ctx, archive.Merges)
	if err == nil {
		err = s.streamFrom(ctx, get, archive, func(plain io.Reader) (err error) {
			loaded, err = migrate.LoadArchive(plain, merges)
			return err
		})
	}
	return loaded, err
}

// streamArchive gives read an archive's plaintext, and then checks that the whole of it is sound.
func (s *Server) streamArchive(ctx context.Context, archive *directory.Archive, read func(io.Reader) error) error {
	return s.streamFrom(ctx, s.Blobs.Get, archive, read)
}

func (s *Server) streamFrom(ctx context.Context, get source, archive *directory.Archive, read func(io.Reader) error) error {
	ctx, cancel := headway.Within(ctx, storePatience)
	defer cancel()
	stored, err := get(ctx, archive.Key)
	if errors.Is(err, blob.ErrNotFound) {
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

func (s *Server) decodeArchive(sealed io.Reader, key string, read func(io.Reader) error) error {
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
func (s *Server) damagedUnlessCopied(ctx context.Context, archive *directory.Archive, cause error) error {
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

// mergesUpTo returns the directory's merges. It asks for the latest if it has fewer than count.
func (s *Server) mergesUpTo(ctx context.Context, count int) ([]roster.Merge, error) {
	var known []roster.Merge
	if cached := s.knownMerges.Load(); cached != nil {
		known = *cached
	}
	if len(known) >= count {
		return known, nil
	}
	later, err := mergesRPC.call(ctx, s.Mesh, layout.Directory, len(known))
	if err != nil {
		return nil, err
	}
	known = slices.Concat(known, later)
	s.knownMerges.Store(&known)
	return known, nil
}

// readArchive runs read on an archived job that has seen at least so many merges.
func (s *Server) readArchive(ctx context.Context, archive *directory.Archive, mergeCount int, read func(*kernel.Job)) error {
	merges, err := s.mergesUpTo(ctx, mergeCount)
	if err != nil {
		return err
	}
	return s.archives.read(ctx, archive, merges, read)
}
