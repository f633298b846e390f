package escrow

import (
	"context"
	"fmt"
	"io"
	"slices"

	"capline/internal/proto/layout"
)

// suffice reports whether one of some holders outlasts any minority of a group, and any zone.
func (s *Store) suffice(holders []layout.Node) bool {
	return len(holders) > s.config.Replicas()/2 && layout.AnyApart(holders)
}

// helps picks the ledgers that would bring some holders nearer to sufficing.
func helps(holders []layout.Node) func(layout.Node) bool {
	return func(node layout.Node) bool {
		if layout.AnyApart(holders) {
			return !slices.ContainsFunc(holders, func(holder layout.Node) bool { return holder.ID == node.ID })
		}
		return len(holders) == 0 || node.Apart(holders[0])
	}
}

func anyLedger(layout.Node) bool  { return true }
func stays(node layout.Node) bool { return !node.Leaving }

// spread gives a blob to other ledgers that suit, until its holders suffice or the cluster has no more. It returns them.
func (s *Store) spread(ctx context.Context, l label, open func() (io.ReadCloser, error), holders []layout.Node, suits func(layout.Node) bool) ([]layout.Node, error) {
	for !s.suffice(holders) {
		partners := s.partners(func(node layout.Node) bool { return suits(node) && helps(holders)(node) })
		if len(partners) == 0 {
			break
		}
		taker, err := s.place(ctx, l, open, partners)
		if err != nil {
			return holders, err
		}
		holders = append(holders, taker)
	}
	return holders, nil
}

// A count is what a ledger last found of all the ledgers' copies.
type count struct {
	// short has the keys with too few holders, and lasting counts those that had too few the time before.
	// The others may be on their way in or out.
	short   map[string]bool
	lasting int
	// refilled is set once the ledgers that answer have made up for whatever this one lost before it started,
	// and complete once all have. Only then does its lack of a copy show that it never had one.
	refilled, complete bool
}

// recount takes in a census of everything. It reports whether another should follow soon.
func (s *Store) recount(found answers) (again bool) {
	byKey := map[string][]layout.Node{}
	for _, h := range found.held {
		byKey[h.Key] = append(byKey[h.Key], h.holder)
	}
	last := s.counted.Load()
	next := &count{short: map[string]bool{}}
	possible := s.suffice(s.config.Ledgers())
	for key, holders := range byKey {
		if possible && !s.suffice(holders) {
			next.short[key] = true
			if last.short == nil || last.short[key] {
				next.lasting++
			}
		}
	}
	next.refilled = last.refilled || next.lasting == 0
	next.complete = last.complete || next.lasting == 0 && len(found.unheard) == 0
	return !s.counted.CompareAndSwap(last, next) || len(next.short) > 0 || !next.complete
}

// distrustDisk is for a ledger that has found one of its copies damaged or gone. It is then as after a start.
func (s *Store) distrustDisk() {
	s.counted.Store(new(count))
	s.hurry()
}

// Refilled reports whether the ledgers that answer have made up for the copies that this one may have lost.
func (s *Store) Refilled() bool { return s.counted.Load().refilled }

// Shortfall says why the loss of a ledger could take a recent blob's last copy. It is empty if it could not.
func (s *Store) Shortfall() string {
	switch c := s.counted.Load(); {
	case c.lasting > 0:
		return fmt.Sprintf("finds too few copies of %d of the recent blobs", c.lasting)
	case !c.complete:
		return "has yet to compare its copies of recent blobs with every other's"
	}
	return ""
}
