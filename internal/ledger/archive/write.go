package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/base/together"
	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/rpc"
	"capline/internal/ledger/usage"
	"capline/internal/policy"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

const (
	// StorePatience is how long a transfer to or from the blob store may make no headway.
	StorePatience = time.Minute
	// archivesAtOnce is for each shard. A small archive is all round trips to the store, so smallInArchive count as one.
	archivesAtOnce, smallInArchive = 16, 4
	// A job that reserves no more than smallJob has a small archive.
	smallJob     = 8 << 20
	archiveRetry = 5 * time.Second
	// destroyAgainEvery is for the keys of jobs that wait for their archives.
	destroyAgainEvery = 30 * time.Second
)

// recordRPC has the directory record an archive.
var recordRPC = rpc.Path[directory.Archive, bool]("/v1/control/record")

func (s *Store) serveRecord(ctx context.Context, archive directory.Archive) (bool, error) {
	d, err := s.Directory.Leading()
	if err == nil {
		now, _ := s.Clock.Now()
		archive.AtMs = now.Latest.UnixMilli()
		_, err = d.Commit(ctx, directory.Command{Archive: &archive}, nil)
	}
	return err == nil, err
}

// Prefix is where a job's archives are stored.
func Prefix(id ident.Job) string { return "archives/" + id.String() }

// RunShard destroys the keys of a shard's ended jobs and moves the jobs to the blob store, while this node leads it.
// The two go side by side, so that neither waits for the other.
func (s *Store) RunShard(ctx context.Context, sh lead.Shard, ended <-chan struct{}) {
	archiver := &archiver{Store: s, shard: sh, slots: semaphore.NewWeighted(archivesAtOnce * smallInArchive), keySlots: semaphore.NewWeighted(archivesAtOnce)}
	defer archiver.tasks.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ended:
		}
		if jobs, err := endedIn(ctx, sh); err == nil { // Otherwise the signal comes again.
			archiver.begin(ctx, jobs)
		}
	}
}

// An endedJob takes so many of its shard's slots while its archive is written.
type endedJob struct {
	id    ident.Job
	slots int64
}

func endedIn(ctx context.Context, sh lead.Shard) ([]endedJob, error) {
	var ended []endedJob
	err := sh.Do(ctx, nil, func(state *kernel.Kernel, _ *policy.Policy) {
		for _, j := range state.Jobs() {
			switch {
			case !j.Ended():
			case j.Order().Reservation() <= smallJob:
				ended = append(ended, endedJob{j.Order().ID, 1})
			default:
				ended = append(ended, endedJob{j.Order().ID, smallInArchive})
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return ended, nil
}

// An archiver writes a shard's archives side by side, so that one that is slow or fails holds up no other.
type archiver struct {
	*Store
	shard           lead.Shard
	slots, keySlots *semaphore.Weighted
	// begun has, for each ended job in the shard, a channel to close when it has left.
	begun map[ident.Job]chan struct{}
	tasks sync.WaitGroup
}

func (a *archiver) begin(ctx context.Context, ended []endedJob) {
	begun := map[ident.Job]chan struct{}{}
	for _, j := range ended {
		id, left := j.id, a.begun[j.id]
		if left == nil {
			left = make(chan struct{})
			a.tasks.Go(func() { a.keepKeyDestroyed(ctx, id, left) })
			a.tasks.Go(func() { a.persist(ctx, id, j.slots) })
		}
		begun[id] = left
		delete(a.begun, id)
	}
	for _, left := range a.begun {
		close(left)
	}
	a.begun = begun
}

// keepKeyDestroyed repeats itself until the job has left its shard, since the store may undo a deletion.
// From then on the directory's sweep sees to the key.
func (a *archiver) keepKeyDestroyed(ctx context.Context, id ident.Job, left <-chan struct{}) {
	for failures := 0; a.keySlots.Acquire(ctx, 1) == nil; {
		pause, err := destroyAgainEvery, a.destroyKey(ctx, id)
		a.keySlots.Release(1)
		if err != nil && ctx.Err() == nil {
			a.Logger.Warn("cannot destroy the key of an ended job, and will keep trying", "job", id, "error", err)
			pause, failures = retryAfter(failures), failures+1
		}
		select {
		case <-left:
			return
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}

// retryAfter spares a store that fails for its load. It stays short enough for a key to go within a minute of the store's return.
func retryAfter(earlierFailures int) time.Duration { return archiveRetry << min(earlierFailures/2, 2) }

// persist returns once a job is archived or has left its shard, or ctx has ended.
func (a *archiver) persist(ctx context.Context, id ident.Job, slots int64) {
	defer a.unreadable.awaited.Delete(id)
	since := time.Now()
	a.unreadable.awaited.Store(id, awaitedArchive{since: since})
	for failures := 0; a.slots.Acquire(ctx, slots) == nil; failures++ {
		err := a.archive(ctx, a.shard, id)
		a.slots.Release(slots)
		if err == nil || ctx.Err() != nil {
			return
		}
		if errors.Is(err, blob.ErrNotFound) && len(a.knownUnwanted(ctx, Prefix(id))) > 0 {
			return // A rerun's charges go with its documents, whose deletion does not wait for it.
		}
		a.Logger.Warn("cannot archive a job, which stays in its shard meanwhile", "job", id, "error", err)
		a.unreadable.awaited.Store(id, awaitedArchive{since, err})
		sleep.For(ctx, retryAfter(failures))
	}
}

// newArchive gives each attempt its own key, so a deposed leader's write can never replace one that was verified.
func newArchive(id ident.Job) *directory.Archive {
	return &directory.Archive{Job: id, Key: Prefix(id) + "/" + rand.Text()}
}

// WriteUnhosted leaves in the store what a shard would that stopped just after writing an ended job. It is for a copy that no shard has.
func (s *Store) WriteUnhosted(ctx context.Context, j *kernel.Job) (*directory.Archive, error) {
	if err := s.Usage.Record(ctx, usage.Capture(j)); err != nil {
		return nil, err
	}
	archive := newArchive(j.Order().ID)
	return archive, s.writeArchive(ctx, archive, j.Snapshot())
}

// archive writes a job, has it read back here and elsewhere, and only then has the directory tell the shard to drop it.
func (s *Store) archive(ctx context.Context, sh lead.Shard, id ident.Job) error {
	ctx, done := s.noteArchiving(ctx, id)
	defer done()
	archive := newArchive(id)
	var write func(io.Writer) error
	var status job.Status
	var transcript [][]byte
	var used usage.Ended
	err := sh.Do(ctx, nil, func(state *kernel.Kernel, _ *policy.Policy) {
		if j := state.Job(id); j != nil {
			write, status, archive.Merges, transcript = j.Snapshot(), jobstatus.Of(j), state.MergeCount(), j.Transcript()
			archive.Readers, used = directory.ReadersOf(j.Exposures()), usage.Capture(j)
		}
	})
	if err != nil || write == nil {
		return err
	}
	outdone, err := s.keepOwners(ctx, id)
	if err == nil && !outdone { // A restore may have found a fuller copy's archive, and this one's usage is then not the job's.
		err = s.Usage.Record(ctx, used) // It comes first, since a restore takes in any archive that it finds.
	}
	if err != nil {
		return errors.Join(err, write(io.Discard)) // the job keeps a capture until it is written
	}
	Describe(archive, &status)
	var rerun *charges
	// The customer waits for all of this, and for a large job each step takes seconds.
	err = together.Do(
		func() error { return s.writeArchive(ctx, archive, write) },
		func() error { archive.Tally = TallyResults(transcript); return nil },
		func() error { archive.Outvoted = TallyOutvoted(transcript); return nil },
	)
	if written := *archive; err == nil {
		err = together.Do(
			func() (err error) { rerun, err = s.verifyArchive(ctx, archive, &status); return err },
			func() error { return s.readBackElsewhere(ctx, &written) },
		)
	}
	if err == nil && rerun != nil {
		defer func() {
			if err != nil { // Otherwise the directory has recorded the archive, so no deletion came first.
				s.takeBack(ctx, rerun.order, archiveRetry)
			}
		}()
		err = s.saveCharges(ctx, rerun) // They outlast its deletion, for which the store may be too full to take them.
	}
	if err != nil {
		s.discard(ctx, archive)
		return err
	}
	_, err = recordRPC.Call(ctx, s.Mesh, layout.Directory, *archive)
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

// Describe puts in an archive's record what the directory keeps of its job's status.
func Describe(archive *directory.Archive, status *job.Status) {
	archive.Work = directory.Work(status)
	if isBrief(status) {
		archive.Status = status
	}
}

// isBrief reports whether a status is small enough to keep for every job.
func isBrief(status *job.Status) bool {
	return len(status.Overruns)+len(status.Dependent)+len(status.Disputed) == 0
}

// discard removes an archive that the directory has certainly not recorded.
func (s *Store) discard(ctx context.Context, archive *directory.Archive) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), archiveRetry)
	defer cancel()
	if err := s.Blobs.Delete(ctx, archive.Key); err != nil {
		s.Logger.Warn("cannot remove an unused archive", "key", archive.Key, "error", err)
	}
}

func (s *Store) writeArchive(ctx context.Context, archive *directory.Archive, write func(io.Writer) error) error {
	ctx, cancel := headway.Within(ctx, StorePatience)
	defer cancel()
	from, to := io.Pipe()
	go func() {
		sealed := s.Vault.SealArchive(to, archive.Key)
		err := write(sealed)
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
func (s *Store) verifyArchive(ctx context.Context, archive *directory.Archive, want *job.Status) (rerun *charges, err error) {
	var got job.Status
	err = s.Inspect(ctx, archive, func(j *kernel.Job) {
		DescribeSegments(archive, j)
		if got = jobstatus.Of(j); j.Order().Rerun != nil {
			rerun = chargesIn(j)
		}
	})
	if err == nil && (got.State != want.State || got.Accepted != want.Accepted || got.CombinesAccepted != want.CombinesAccepted || got.Grants != want.Grants) {
		return nil, errors.New("the archive reads back as another job than was written")
	}
	return rerun, err
}

// DestroyTimeout bounds one try to destroy a job's key.
const DestroyTimeout = 10 * time.Second

func (s *Store) destroyKey(ctx context.Context, id ident.Job) error {
	ctx, cancel := context.WithTimeout(ctx, DestroyTimeout)
	defer cancel()
	return s.Vault.DestroyKey(ctx, id)
}
