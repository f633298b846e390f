package sent

import (
	"context"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"capline/internal/base/inorder"
)

const (
	// shortTextWords is the most that a text has whose runs take about as much memory as its candidates.
	shortTextWords = 3 * candidates
	// largestOverlapped is the largest document of an input over which several passes may go at once.
	largestOverlapped = 256 << 10
	// Each further batch under way takes about 100 MB, which is little beside the index of so many rows.
	rowsForEachBatch, mostBatches = 2 << 20, 4
)

// A batch is the rows among which runs are counted. Every step of it is spread over all cores.
type batch struct {
	source Source
	rows   []uint32
	seed   seed
	fateOf func(row uint32) Fate
	// drafts has one for each form of each row, and sketches what came of them.
	drafts   [][]draft
	sketches [][]sketch
	// followsMail tells of each row that it is an attachment, and that the row before it is of its mail.
	followsMail []bool
}

// sketchAll shows those of each row that is not left out, in order.
func (s Source) sketchAll(ctx context.Context, common *boilerplate, key seed, fateOf func(uint32) Fate, visit func(row uint32, k sketch) error) error {
	atOnce := 1
	if s.Largest <= largestOverlapped {
		atOnce = min(1+s.Rows/rowsForEachBatch, mostBatches)
	}
	batches := inorder.Run(ctx, atOnce, func(_ context.Context, add func(int, inorder.Work[*batch]) error) error {
		for next := uint32(0); int(next) < s.Rows; {
			b := &batch{seed: key, fateOf: fateOf}
			for ; int(next) < s.Rows && len(b.rows) < rowsAtOnce; next++ {
				if fateOf(next) != Leave {
					b.rows = append(b.rows, next)
				}
			}
			b.source = s.Only(b.rows)
			if err := add(1, func(ctx context.Context) (*batch, error) { return b, b.sketch(ctx, common) }); err != nil {
				return err
			}
		}
		return nil
	})
	for b, err := range batches {
		if err != nil {
			return err
		}
		for i, row := range b.rows {
			for _, k := range b.sketches[i] {
				k.fate = fateOf(row)
				if err := visit(row, k); err != nil {
					return err
				}
			}
		}
		b.sketches = nil // The next batch needs the memory.
	}
	return nil
}

func (b *batch) sketch(ctx context.Context, common *boilerplate) error {
	if err := b.draft(ctx, common); err != nil {
		return err
	}
	counts, err := b.countCandidates(ctx)
	if err != nil {
		return err
	}
	b.sketches = make([][]sketch, len(b.rows))
	b.eachRow(func(i int, forms []draft) {
		for f := range forms {
			if forms[f].isRepeat {
				continue
			}
			counts.warm(&forms[f])
			if made := forms[f].sketches(counts.sharers); b.sketches[i] == nil {
				b.sketches[i] = made
			} else {
				b.sketches[i] = append(b.sketches[i], made...)
			}
		}
		b.drafts[i] = nil
	})
	return nil
}

// eachRow visits the drafts on all cores.
func (b *batch) eachRow(visit func(i int, forms []draft)) {
	onAllCores(len(b.rows), func(i int) { visit(i, b.drafts[i]) })
}

// onAllCores visits each number below count.
func onAllCores(count int, visit func(i int)) {
	const leastShare = 256
	var workers sync.WaitGroup
	share := leastShare + count/runtime.GOMAXPROCS(0)
	for first := 0; first < count; first += share {
		workers.Go(func() {
			for i := first; i < min(first+share, count); i++ {
				visit(i)
			}
		})
	}
	workers.Wait()
}

func (b *batch) draft(ctx context.Context, common *boilerplate) error {
	b.drafts, b.followsMail = make([][]draft, len(b.rows)), make([]bool, len(b.rows))
	err := b.source.each(ctx, func() visitor {
		k := &sketcher{common: common, seed: b.seed}
		return func(i uint32, read func(uint32) (Document, error)) error {
			doc, err := read(i)
			b.followsMail[i] = doc.mayBeInSource() && i > 0 && b.rows[i-1]+1 == b.rows[i]
			for form := range k.formsOf(doc) {
				b.drafts[i] = append(b.drafts[i], k.draft(b.seed.id(doc.ID), form))
			}
			return err
		}
	})
	seen := [Leave]map[uint64]struct{}{Send: make(map[uint64]struct{}, len(b.rows)), Keep: {}}
	for i, forms := range b.drafts {
		digests := seen[b.fateOf(b.rows[i])]
		for f := range forms {
			before := len(digests)
			digests[forms[f].digest] = struct{}{}
			forms[f].isRepeat = len(digests) == before
		}
	}
	return err
}

// countCandidates counts the different texts that have each.
func (b *batch) countCandidates(ctx context.Context) (*runCounts, error) {
	total, hasLong, allShort := 0, false, true
	for _, forms := range b.drafts {
		for f := range forms {
			for _, all := range forms[f].candidates {
				total += len(all)
			}
			hasLong, allShort = hasLong || len(forms[f].candidates[longRuns]) > 0, allShort && forms[f].runs != nil
		}
	}
	counts := newRunCounts(total, !allShort)
	if total == 0 {
		return counts, nil
	}
	b.eachRow(func(_ int, forms []draft) {
		for f := range forms {
			counts.warm(&forms[f])
			for _, all := range forms[f].candidates {
				for _, c := range all {
					counts.enter(c.hash)
				}
			}
		}
	})
	return counts, b.source.each(ctx, func() visitor {
		finder := &slotFinder{batch: b, counts: counts, hasLong: hasLong}
		var mail cover
		return func(first uint32, read func(uint32) (Document, error)) error {
			if b.followsMail[first] { // It is counted with its mail.
				return nil
			}
			mail.reset()
			for i := int(first); i == int(first) || i < len(b.rows) && b.followsMail[i]; i++ {
				found, err := finder.slotsOf(uint32(i), read)
				if err != nil {
					return err
				}
				for _, slot := range found {
					if i == int(first) {
						mail.add(slot)
					} else if mail.standsFor(slot, i) {
						continue
					}
					counts.slots[slot].Add(1)
				}
			}
			return nil
		}
	})
}

// A slotFinder serves one goroutine.
type slotFinder struct {
	*batch
	counts      *runCounts
	hasLong     bool
	r           reading
	runs, found []uint32
}

// slotsOf returns those of the candidates that a row has, each once. A row that repeats an earlier one has none.
func (s *slotFinder) slotsOf(i uint32, read func(uint32) (Document, error)) ([]uint32, error) {
	forms := s.drafts[i]
	if !slices.ContainsFunc(forms, func(d draft) bool { return !d.isRepeat }) {
		return nil, nil
	}
	s.found = s.found[:0]
	if s.hasLong || slices.ContainsFunc(forms, func(d draft) bool { return d.runs == nil }) {
		doc, err := read(i)
		if err != nil {
			return nil, err
		}
		for form := range s.r.formsOf(doc) {
			s.r.set(form)
			s.runs = s.r.appendRuns(s.runs[:0], s.seed.run, runLetters)
			if s.hasLong {
				s.runs = s.r.appendRuns(s.runs, s.seed.longRun, 2*runLetters)
			}
			s.found = s.counts.appendSlots(s.found, s.runs)
		}
	} else {
		for f := range forms {
			s.found = s.counts.appendSlots(s.found, forms[f].runs)
		}
	}
	slices.Sort(s.found)
	return slices.Compact(s.found), nil
}

// runCounts is a multimap with one count for each hash, which many goroutines fill at once.
type runCounts struct {
	// slots have a hash above one more than its count.
	slots []atomic.Uint64
	// sieve is nil for short texts. So many of their runs are candidates that it would cost more than it spares.
	sieve []atomic.Uint64
}

func newRunCounts(entries int, withSieve bool) *runCounts {
	c := &runCounts{slots: make([]atomic.Uint64, max(1<<10, 1<<bits.Len(uint(entries+entries/3))))}
	if withSieve {
		c.sieve = make([]atomic.Uint64, len(c.slots)/8)
	}
	return c
}

// warm reads the slots of a draft's candidates, so that their misses of the cache overlap.
func (c *runCounts) warm(d *draft) {
	for _, all := range d.candidates {
		for _, one := range all {
			c.touch(one.hash)
		}
	}
}

func (c *runCounts) touch(hash uint32) { c.slots[int(hash)&(len(c.slots)-1)].Load() }

// find returns the slot that has a hash, or else the empty one that would, and what is in it.
func (c *runCounts) find(hash uint32) (slot uint32, entry uint64) {
	mask := uint32(len(c.slots) - 1)
	for slot = hash & mask; ; slot = (slot + 1) & mask {
		if entry = c.slots[slot].Load(); entry == 0 || uint32(entry>>32) == hash {
			return slot, entry
		}
	}
}

func (c *runCounts) enter(hash uint32) {
	for slot, entry := c.find(hash); entry == 0; slot, entry = c.find(hash) {
		if c.slots[slot].CompareAndSwap(0, uint64(hash)<<32|1) {
			if c.sieve != nil {
				c.sieve[int(hash)&(len(c.sieve)-1)].Or(holesOf(hash))
			}
			return
		}
	}
}

// appendSlots appends those of the runs that were entered.
func (c *runCounts) appendSlots(dst, runs []uint32) []uint32 {
	start := len(dst)
	for _, run := range runs {
		if c.sieve == nil || holesOf(run)&^c.sieve[int(run)&(len(c.sieve)-1)].Load() == 0 {
			dst = append(dst, run)
			c.touch(run)
		}
	}
	found := dst[:start]
	for _, run := range dst[start:] {
		if slot, entry := c.find(run); entry != 0 {
			found = append(found, slot)
		}
	}
	return found
}

// sharers takes a run that was entered.
func (c *runCounts) sharers(run uint32) uint32 {
	_, entry := c.find(run)
	return max(1, uint32(entry)-1)
}
