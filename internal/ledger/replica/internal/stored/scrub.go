package stored

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"capline/internal/base/blob"
	"capline/internal/ledger/replica/internal/store"
)

const (
	// rereadEvery is how long a piece that was read whole counts as sound.
	rereadEvery = time.Hour
	// A piece that is listed, and fails this many reads in a row, counts as damaged. Some stores fail so when they have lost its bytes.
	mostFailedReads = 3
	// mostDeletions keeps a long collection from putting off the next look for holes.
	mostDeletions = 256
)

// A Scrubber keeps one group's chain whole, and removes what it no longer needs. Only a leader runs it, though a
// deposed one does no harm: a snapshot holds only what was committed, and nothing later than a sound one is deleted.
type Scrubber struct {
	Log
	Store    blob.Store
	Parallel int
	// Settle is how long a store may take to make a write durable. A snapshot replaces older pieces once it is read back after that.
	Settle time.Duration

	// notes has what is known of each piece that was last listed.
	notes map[blob.Info]note
	// swept is the snapshot before which old versions and unfinished uploads were last all deleted.
	swept Piece
}

// A note has times in seconds of Unix time.
type note struct {
	listed, read int64
	failedReads  int
}

func (n note) damaged() bool { return n.failedReads >= mostFailedReads }

// A Round is what a leader gives its scrubber.
type Round struct {
	Now int64
	// Head is where the chain should lead.
	Head Cell
	// Snapshot is the leader's newest, and File has it.
	Snapshot store.Snapshot
	File     *store.SnapshotFile
}

// A Finding is what a round has left.
type Finding struct {
	// Looked is set if it could tell whether the chain is Whole.
	Looked, Whole bool
	// NeedsSnapshot is set if the leader's does not reach past a hole.
	NeedsSnapshot bool
	// Overdue is set if pieces remain that should have gone long ago. More is set if the next round should come at once.
	Overdue, More bool
	// Damage has the pieces that this round found to be of no use.
	Damage []error
	Err    error
}

// Scrub looks for a hole, stores the leader's snapshot if the store lacks it, and collects.
func (s *Scrubber) Scrub(ctx context.Context, round Round) (f Finding) {
	source, goal := Source{s.Log, s.Store, round.Head, s.Parallel}, round.Head.Point()
	listed, err := source.List(ctx)
	f.Err = err
	if err != nil {
		return f
	}
	s.noteListed(listed, round.Now)
	chain, err := s.soundChain(ctx, source, listed, round.Now, &f)
	f.Err = err
	if err != nil {
		return f
	}
	f.Looked, f.Whole = true, chain.End() == goal
	if !f.Whole || chain.Base.End.Index < round.Snapshot.Index {
		mended := append(s.usable(listed), Piece{Kind: Held, End: round.Snapshot.Point()}).Chain(goal)
		f.NeedsSnapshot = mended.End() != goal
		if !f.NeedsSnapshot && mended.Base.Kind == Held {
			f.Err = s.putSnapshot(ctx, s.Store, round.File, round.Now)
			f.More = f.Err == nil && !f.Whole
			f.Whole = f.Whole || f.Err == nil
		}
	}
	if chain.End() == goal {
		f.Err = errors.Join(f.Err, s.collect(ctx, source, listed, chain, round.Now, &f))
	}
	return f
}

func (s *Scrubber) noteListed(listed Pieces, now int64) {
	notes := make(map[blob.Info]note, len(listed))
	for _, p := range listed {
		notes[p.Info] = cmp.Or(s.notes[p.Info], note{listed: now})
	}
	s.notes = notes
}

func (s *Scrubber) usable(listed Pieces) Pieces {
	return slices.DeleteFunc(slices.Clone(listed), func(p Piece) bool { return s.notes[p.Info].damaged() })
}

// soundChain returns a chain to the head whose pieces have all been read lately, or else one that falls short.
func (s *Scrubber) soundChain(ctx context.Context, source Source, listed Pieces, now int64, f *Finding) (Chain, error) {
	for {
		chain := s.usable(listed).Chain(source.Head.Point())
		if chain.End() != source.Head.Point() {
			return chain, nil
		}
		if err := s.readUnread(ctx, source, chain, now); err == nil || !s.noteFailure(err, f) {
			return chain, err
		}
	}
}

func (s *Scrubber) readUnread(ctx context.Context, source Source, chain Chain, now int64) error {
	isRead := func(p Piece) bool {
		read := s.notes[p.Info].read
		return p.Kind == Tail || read != 0 && seconds(now-read).Abs() < rereadEvery
	}
	if !isRead(chain.Base) {
		if err := source.Replay(ctx, Chain{chain.Base, chain.Runs[:min(1, len(chain.Runs))]}, nil, nil); err != nil {
			return err
		}
		s.noteRead(now, chain.Base)
	}
	for unread := slices.DeleteFunc(slices.Clone(chain.Runs), isRead); len(unread) > 0; {
		runs, err := source.ReadRuns(ctx, unread)
		if err != nil {
			return err
		}
		s.noteRead(now, unread[:len(runs)]...)
		unread = unread[len(runs):]
	}
	return nil
}

func seconds(n int64) time.Duration { return time.Duration(n) * time.Second }

func (s *Scrubber) noteRead(now int64, pieces ...Piece) {
	for _, p := range pieces {
		s.notes[p.Info] = note{listed: s.notes[p.Info].listed, read: now}
	}
}

// noteFailure reports whether the piece that could not be read now counts as damaged.
func (s *Scrubber) noteFailure(err error, f *Finding) bool {
	failed, ok := errors.AsType[*PieceError](err)
	if !ok {
		return false
	}
	n := s.notes[failed.Piece.Info]
	n.failedReads++
	if errors.Is(err, ErrDamaged) {
		n.failedReads = mostFailedReads
	}
	s.notes[failed.Piece.Info] = n
	if n.damaged() {
		f.Damage = append(f.Damage, err)
	}
	return n.damaged()
}

// age goes by this host's clock alone where the writer's was ahead of it.
func (s *Scrubber) age(snapshot Piece, at int64) time.Duration {
	return seconds(at - min(snapshot.Written, s.notes[snapshot.Info].listed))
}

// newestSnapshot returns the latest of at least that age that the chain has passed, or zero.
func (s *Scrubber) newestSnapshot(listed Pieces, chain Chain, now int64, age time.Duration) (newest Piece) {
	for _, p := range s.usable(listed) {
		passed := p.End.Index <= chain.Base.End.Index && p.End.Term <= chain.Base.End.Term
		if p.Kind == Snapshot && passed && s.age(p, now) >= age && p.Key > newest.Key {
			newest = p
		}
	}
	return newest
}

// replacedBy reports whether a snapshot makes a piece needless. One with an earlier term and a later index was never committed.
func (p Piece) replacedBy(snapshot Piece) bool {
	if p.Kind == Snapshot && p.End == snapshot.End {
		return p.Written < snapshot.Written
	}
	return p.Kind != Tail && (p.End.Index <= snapshot.End.Index || p.End.Before(snapshot.End.Position))
}

// collect deletes what a settled snapshot replaces. chain is whole, and none of it goes.
func (s *Scrubber) collect(ctx context.Context, source Source, listed Pieces, chain Chain, now int64, f *Finding) (err error) {
	garbageOf := func(snapshot Piece) map[string]bool {
		garbage := map[string]bool{}
		for _, p := range listed {
			if snapshot.Key != "" && p != chain.Base && p.replacedBy(snapshot) && !slices.Contains(chain.Runs, p) {
				garbage[p.Key] = true
			}
		}
		return garbage
	}
	defer func() {
		f.Overdue = err != nil && len(garbageOf(s.newestSnapshot(listed, chain, now, s.Settle*3/2))) > 0
	}()

	settled := s.newestSnapshot(listed, chain, now, s.Settle)
	if settled.Key == "" {
		return nil
	}
	if s.age(settled, s.notes[settled.Info].read) < s.Settle {
		if err := source.ReadSnapshot(ctx, settled, nil); err != nil {
			f.More = s.noteFailure(err, f)
			return err
		}
		s.noteRead(now, settled)
	}
	if settled != s.swept {
		hidden, err := s.listHidden(ctx, listed)
		if err != nil {
			return err
		}
		listed = slices.Concat(listed, hidden)
	}
	doomed := slices.Sorted(maps.Keys(garbageOf(settled)))
	err = source.each(min(len(doomed), mostDeletions), func(i int) error { return s.Store.Delete(ctx, doomed[i]) })
	if err != nil {
		return fmt.Errorf("deleting: %w", err)
	}
	f.More = f.More || len(doomed) > mostDeletions
	if len(doomed) <= mostDeletions {
		s.swept = settled
	}
	return nil
}

// listHidden returns the pieces that have only old versions or unfinished uploads, or have come since the listing.
func (s *Scrubber) listHidden(ctx context.Context, listed Pieces) (hidden Pieces, _ error) {
	known := map[string]bool{}
	for _, p := range listed {
		known[p.Key] = true
	}
	for key, err := range s.Store.Traces(ctx, s.folder()) {
		if err != nil {
			return nil, err
		}
		if p, ok := parsePiece(blob.Info{Key: key}); ok && !known[key] {
			hidden = append(hidden, p)
		}
	}
	return hidden, nil
}
