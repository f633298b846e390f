package stored

import (
	"cmp"
	"context"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/blob"
	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

// batchBytes bounds the segments that are in memory at once, unless one is larger.
const batchBytes = 16 << 20

// A Chain is a snapshot, or a held point, and then segments and perhaps the tail, each of which goes on from the last.
// The first of those may begin before the snapshot.
type Chain struct {
	Base Piece
	Runs []Piece
}

// End returns the last entry that it reaches, which is zero if there is no chain.
func (c Chain) End() wire.Point {
	if len(c.Runs) == 0 {
		return c.Base.End
	}
	return c.Runs[len(c.Runs)-1].End
}

// Pieces are all that a chain may be made of.
type Pieces []Piece

// Without leaves one out.
func (all Pieces) Without(p Piece) Pieces {
	return slices.DeleteFunc(slices.Clone(all), func(other Piece) bool { return other == p })
}

// Chain returns one that ends at goal, or else the one that goes furthest. Of those it takes the latest base. It goes by names alone.
func (all Pieces) Chain(goal wire.Point) (best Chain) {
	var bases, runs []Piece
	for _, p := range all {
		if p.Kind == Snapshot || p.Kind == Held {
			bases = append(bases, p)
		} else {
			runs = append(runs, p)
		}
	}
	slices.SortFunc(bases, func(a, b Piece) int {
		return cmp.Or(cmp.Compare(b.End.Index, a.End.Index), cmp.Compare(b.Kind, a.Kind), cmp.Compare(b.Key, a.Key))
	})
	slices.SortFunc(runs, func(a, b Piece) int {
		return cmp.Or(cmp.Compare(a.After.Index, b.After.Index), cmp.Compare(a.Key, b.Key))
	})
	for _, base := range bases {
		chain := chainFrom(base, runs, goal)
		if chain.End() == goal {
			return chain
		} else if best.End().Before(chain.End().Position) {
			best = chain
		}
	}
	return best
}

// chainFrom takes runs in the order in which they begin.
func chainFrom(base Piece, runs []Piece, goal wire.Point) Chain {
	reachedBy, end := map[wire.Point]Piece{base.End: base}, base.End
	for _, p := range runs {
		if end == goal {
			break
		}
		_, follows := reachedBy[p.After]
		_, reached := reachedBy[p.End]
		if reached || !follows && !p.mayContain(base.End) {
			continue
		}
		reachedBy[p.End] = p
		if p.End == goal || end.Before(p.End.Position) {
			end = p.End
		}
	}
	chain := Chain{Base: base}
	for ; end.Index > base.End.Index; end = reachedBy[end].After {
		chain.Runs = append(chain.Runs, reachedBy[end])
	}
	slices.Reverse(chain.Runs)
	return chain
}

// mayContain also takes a point at which the run begins, and whose digest one of the two does not know.
func (p Piece) mayContain(at wire.Point) bool {
	if at.Index == p.After.Index {
		return at.Term == p.After.Term && !at.Digest.Differs(p.After.Digest)
	}
	return p.After.Index < at.Index && at.Index < p.End.Index && p.After.Term <= at.Term && at.Term <= p.End.Term
}

// A Source reads a group's pieces from a store.
type Source struct {
	Log
	From blob.Reader
	// Head is the cell that the chain should lead to. It may be zero.
	Head Cell
	// Parallel is how many requests may run at once. With zero it starts no goroutine.
	Parallel int
}

// ReadHead reads the head. With ErrRetired it still gives the tombstone's mark.
func (s Source) ReadHead(ctx context.Context) (Cell, error) { return s.Log.Head(nil).load(ctx, s.From) }

// List returns the pieces in the store, and the head's tail.
func (s Source) List(ctx context.Context) (all Pieces, _ error) {
	for info, err := range s.From.List(ctx, s.folder()) {
		if err != nil {
			return nil, err
		}
		if p, ok := parsePiece(info); ok {
			all = append(all, p)
		}
	}
	if len(s.Head.Tail.Entries) > 0 {
		all = append(all, Piece{Kind: Tail, After: s.Head.Tail.After, End: s.Head.Point()})
	}
	return all, nil
}

// ReadSnapshot passes a snapshot to use, and then reads whatever that has left, so that all of it is authenticated.
func (s Source) ReadSnapshot(ctx context.Context, p Piece, use func(*store.SnapshotReader) error) error {
	return get(ctx, s.From, p, func(sealed io.Reader) error {
		plain, err := s.open(sealed, p.Size, p.Key)
		if err != nil {
			return err
		}
		snapshot, err := store.ReadSnapshot(plain)
		if err == nil && use != nil {
			err = use(snapshot)
		}
		if err == nil {
			_, err = io.Copy(io.Discard, snapshot)
		}
		return err
	})
}

// ReadRuns reads the first of some segments or tails, and as many more as make a batch.
func (s Source) ReadRuns(ctx context.Context, pieces []Piece) ([]Run, error) {
	count := 0
	for size := int64(0); count < len(pieces) && size < batchBytes; count++ {
		size += pieces[count].Size
	}
	runs := make([]Run, count)
	return runs, s.each(count, func(i int) error {
		if pieces[i].Kind == Tail {
			runs[i] = s.Head.Tail
			return nil
		}
		return get(ctx, s.From, pieces[i], func(sealed io.Reader) (err error) {
			runs[i], err = s.openRun(sealed, pieces[i].Size, pieces[i].Key)
			return err
		})
	})
}

// Follow is ReadRuns for the next of a chain's runs, and gives only what comes after its base.
func (s Source) Follow(ctx context.Context, base Piece, pieces []Piece) ([]Run, error) {
	runs, err := s.ReadRuns(ctx, pieces)
	switch {
	case err != nil:
		return nil, err
	case runs[0].Contradicts(base.End):
		return nil, &PieceError{base, ErrOtherHistory}
	case runs[0].Spans(base.End.Index):
		runs[0] = runs[0].From(base.End)
	}
	return runs, nil
}

// Replay passes a chain's snapshot to restore, and each later run to apply. Either may be nil, to check the chain alone.
func (s Source) Replay(ctx context.Context, c Chain, restore func(*store.SnapshotReader) error, apply func(Run)) error {
	if err := s.ReadSnapshot(ctx, c.Base, restore); err != nil {
		return err
	}
	for left := c.Runs; len(left) > 0; {
		runs, err := s.Follow(ctx, c.Base, left)
		if err != nil {
			return err
		}
		for _, run := range runs {
			if apply != nil {
				apply(run)
			}
		}
		left = left[len(runs):]
	}
	return nil
}

// Copy puts a chain's snapshot and segments in another store, as they are.
func (s Source) Copy(ctx context.Context, c Chain, to blob.Store) error {
	pieces := slices.DeleteFunc(append(slices.Clone(c.Runs), c.Base), func(p Piece) bool { return p.Kind == Tail })
	return s.each(len(pieces), func(i int) error {
		return get(ctx, s.From, pieces[i], func(sealed io.Reader) error { return to.Put(ctx, pieces[i].Key, sealed, pieces[i].Size) })
	})
}

// each returns the first error of its calls.
func (s Source) each(count int, do func(i int) error) error {
	if s.Parallel == 0 {
		for i := range count {
			if err := do(i); err != nil {
				return err
			}
		}
		return nil
	}
	var calls errgroup.Group
	calls.SetLimit(s.Parallel)
	for i := range count {
		calls.Go(func() error { return do(i) })
	}
	return calls.Wait()
}
