package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

const (
	// archiveOverdue is how long an ended job may wait for its archive before the status says so.
	archiveOverdue = 10 * time.Second
	// mostNamed is how many jobs the status names.
	mostNamed = 5
	// mostFailedRechecks end a round, so that thousands of lost archives cost the store no more than a few.
	mostFailedRechecks = 20
)

// unreadable is what a ledger knows of ended jobs whose results cannot be read.
type unreadable struct {
	// awaited has an awaitedArchive for each ended job of the shards that the ledger leads, until that is archived.
	awaited sync.Map
	// faulty has a faultyArchive under each key that could not be read, until it has been, or its job is deleted.
	faulty sync.Map
	// verdicts has a segmentsVerdict for each job whose archive was read for one.
	verdicts sync.Map
	// unsought is set from a restore until its store has been searched for every archive.
	unsought atomic.Bool
}

type awaitedArchive struct {
	since   time.Time
	failure error
}

type faultyArchive struct {
	*directory.Archive
	fault error
	// restUntil spares the store another reading of a large archive.
	restUntil time.Time
	// segments tells that the fault is in the job's large results.
	segments bool
}

func (f faultyArchive) key() string {
	if f.segments {
		return job.SegmentsOf(f.Job)
	}
	return f.Key
}

// noteReading takes the outcome of a reading of an archive that the directory has.
func (u *unreadable) noteReading(archive *directory.Archive, err error) {
	if err == nil {
		u.faulty.Delete(archive.Key)
	} else if !errors.Is(err, context.Canceled) {
		u.faulty.Store(archive.Key, faultyArchive{Archive: archive, fault: err})
	}
}

// Unreadable says which ended jobs this ledger knows that their customers cannot read, and why.
func (s *Store) Unreadable() (sentences []string) {
	say := func(id ident.Job, why any) {
		sentences = append(sentences, fmt.Sprintf("the results of job %s cannot be read: %v", id, why))
	}
	if s.unreadable.unsought.Load() {
		sentences = append(sentences, "the restored cluster has yet to see that the blob store has every archive")
	}
	for id, value := range s.unreadable.awaited.Range {
		if a := value.(awaitedArchive); a.failure != nil {
			say(id.(ident.Job), "its archive has yet to be stored: "+a.failure.Error())
		} else if waited := time.Since(a.since); waited >= archiveOverdue {
			say(id.(ident.Job), fmt.Sprintf("its archive has been on its way to the blob store for %.0f s", waited.Seconds()))
		}
	}
	for _, value := range s.unreadable.faulty.Range {
		if f := value.(faultyArchive); strings.HasSuffix(f.Key, handoutSuffix) {
			sentences = append(sentences, fmt.Sprintf("the record of what the deleted rerun %s gave to whom cannot be read, so a forbidden reader could go unseen: put %s back in the blob store from a copy", f.Job, f.Key))
		} else {
			say(f.Job, f.fault)
		}
	}
	slices.Sort(sentences)
	if len(sentences) > mostNamed+1 {
		return append(sentences[:mostNamed], fmt.Sprintf("the results of %d more jobs cannot be read", len(sentences)-mostNamed))
	}
	return sentences
}

// Recheck notices when an archive that could not be read is mended or deleted, until ctx ends.
func (s *Store) Recheck(ctx context.Context) {
	for sleep.For(ctx, sleep.ToBeat(archiveRetry)) {
		s.forgetUnwantedFaults(ctx)
		var due []faultyArchive
		for _, value := range s.unreadable.faulty.Range {
			if f := value.(faultyArchive); time.Now().After(f.restUntil) {
				due = append(due, f)
			}
		}
		slices.SortFunc(due, func(a, b faultyArchive) int { return a.restUntil.Compare(b.restUntil) })
		for failures := 0; len(due) > 0 && failures < mostFailedRechecks; due = due[1:] {
			if mended := s.recheck(ctx, due[0]); !mended {
				failures++
			}
		}
	}
}

// recheck rests by how long it read, and not by how long it waited, or a store that hung would be blamed long after its return.
func (s *Store) recheck(ctx context.Context, f faultyArchive) (mended bool) {
	var reading atomic.Int64
	var err error
	if f.segments {
		err = s.checkSegments(ctx, f.Archive)
	} else if err = s.checkStored(ctx, f.Archive); err == nil {
		began := time.Now()
		moved := func() { reading.Store(int64(time.Since(began))) }
		err = s.streamArchive(headway.Listen(ctx, moved), f.Archive, func(io.Reader) error { return nil })
	}
	if err == nil {
		s.unreadable.faulty.Delete(f.key())
	} else {
		f.fault, f.restUntil = err, time.Now().Add(lead.PauseAfter(time.Duration(reading.Load()), 0))
		s.unreadable.faulty.Store(f.key(), f)
	}
	return err == nil
}

func (s *Store) forgetUnwantedFaults(ctx context.Context) {
	var keys []string
	for key := range s.unreadable.faulty.Range {
		keys = append(keys, key.(string))
	}
	if len(keys) == 0 {
		return
	}
	for _, key := range s.knownUnwanted(ctx, keys...) {
		s.unreadable.faulty.Delete(key)
	}
}

// knownUnwanted returns none if the directory does not answer, so that their faults stand until the next round.
func (s *Store) knownUnwanted(ctx context.Context, keys ...string) []string {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin)
	defer cancel()
	unwanted, _ := s.Unwanted(ctx, keys)
	return unwanted
}

// checkStored finds an archive that is missing or has the wrong size, without reading it.
func (s *Store) checkStored(ctx context.Context, archive *directory.Archive) error {
	ctx, cancel := headway.Within(ctx, StorePatience)
	defer cancel()
	info, err := s.Blobs.Stat(ctx, archive.Key)
	if errors.Is(err, blob.ErrNotFound) {
		return damagedArchive(archive, err)
	} else if err == nil && info.Size != archive.Bytes {
		return s.damagedUnlessCopied(ctx, archive, fmt.Errorf("it has %d bytes, and should have %d", info.Size, archive.Bytes))
	}
	return err
}

// SeekLost finds those that nobody has tried to read, for as long as this node leads the directory.
func (s *Store) SeekLost(ctx context.Context, d *dirlog.Log) {
	// The operator checks a restore at once, while the better copy of a poor store may still be there.
	s.unreadable.unsought.Store(d.Closed())
	for s.unreadable.unsought.Load() && (d.Closed() || s.seekLost(ctx, d) != nil) && sleep.For(ctx, seekRetry) {
	}
	s.unreadable.unsought.Store(false)
	lead.Repeat(ctx, s.Logger, "cannot look for lost archives, and will keep trying", func() error { return s.seekLost(ctx, d) })
}

const seekRetry = 250 * time.Millisecond

func (s *Store) seekLost(ctx context.Context, d *dirlog.Log) error {
	unseen, inFolder := map[string]*directory.Archive{}, map[string]uint64{}
	var large []*directory.Archive
	d.Inspect(func(state *directory.State) {
		for j := range state.AllJobs() {
			switch {
			case state.Closed():
			case j.Handout > 0:
				if handout := HandoutOf(&j.Order); !isUnwanted(state, handout.Key) {
					handout.Bytes, unseen[handout.Key] = j.Handout, handout
				}
			case j.Place == directory.Archived && j.Archive != nil:
				unseen[j.Archive.Key] = j.Archive
				if j.Archive.Results > 0 {
					large = append(large, j.Archive)
				}
			}
		}
	})
	if len(unseen) == 0 {
		return nil
	}
	for info, err := range s.Escrow.Store.List(ctx, "archives") {
		if err != nil {
			return err
		} else if archive := unseen[info.Key]; archive != nil && archive.Bytes == info.Size {
			delete(unseen, info.Key)
		} else if strings.HasPrefix(info.Key, job.SegmentsFolder) {
			inFolder[path.Dir(info.Key)] += printOf(info.Key, info.Size)
		}
	}
	for _, archive := range large {
		if verdict, known := s.verdictOn(archive, inFolder[job.SegmentsOf(archive.Job)]); !known || verdict.fault != nil {
			s.DoubtSegments(ctx, archive, func() (deleted bool) {
				d.Inspect(func(state *directory.State) { deleted = isUnwanted(state, archive.Key) })
				return deleted
			})
		}
	}
	for _, archive := range unseen {
		if err := s.checkStored(ctx, archive); api.CodeOf(err) == api.Damaged {
			d.Inspect(func(state *directory.State) {
				if !isUnwanted(state, archive.Key) { // It may have been deleted during the listing.
					s.unreadable.noteReading(archive, err)
				}
			})
		}
	}
	return nil
}
