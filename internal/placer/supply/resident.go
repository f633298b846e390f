package supply

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/pack"
)

const (
	tendEvery = time.Second
	// idleTendings is how long a job goes unread before it is let go. That also frees a deleted job's files.
	idleTendings = 60
	// cooling is the share of a job's heat that is left after one tending.
	cooling = 0.75
	// displaceRatio is how much hotter a job must be to take another's room. The gap keeps two from taking turns.
	displaceRatio = 4
	// penaltyReads is how many ranged reads a pack that failed must serve before it is loaded again.
	penaltyReads = 64
	// claimCheck is how often an early load looks whether a load that began in the background has ended.
	claimCheck = 10 * time.Millisecond
)

var errNoRoom = errors.New("the cache is full")

// chargeRent counts the cost of a read that went past a pack, and starts to load the pack once such reads have cost as much as that will.
func (s *Supply) chargeRent(k *stock, f *shelf, cost int) {
	if f.rent.Add(int64(cost)) >= int64(f.Size) && f.claimed.CompareAndSwap(false, true) &&
		!s.inBackground(&s.loads, func() bool { return s.reserve(k, f) }, func() { s.load(k, f) }) {
		f.claimed.Store(false)
	}
}

// SetPlacers says how many placers share the reads of each job.
func (s *Supply) SetPlacers(n int) { s.placers.Store(int64(n)) }

// awaitLoad loads a pack that this placer keeps before any rent is paid, if that is sure to pay.
// It reports whether the pack belongs in the cache, even if the store has not delivered it.
//
// It waits for as long as ctx allows. Loads are slow when the store is at its limit, and readers that went
// round them would then take from the loads the very capacity that would end the shortage.
func (s *Supply) awaitLoad(ctx context.Context, k *stock, f *shelf) (wanted bool) {
	if k.refused.Load() || !s.paysToKeep(k, f) {
		return false
	}
	for !k.holds(f) && f.rent.Load() >= 0 && ctx.Err() == nil {
		select {
		case outcome := <-s.opening.DoChan(f.key(), func() (any, error) { return nil, s.loadEarly(k, f) }):
			if !errors.Is(outcome.Err, context.DeadlineExceeded) { // That is a load whose turn never came.
				return !errors.Is(outcome.Err, errNoRoom)
			}
		case <-ctx.Done():
		}
	}
	return true
}

// paysToKeep reports whether this placer's stripes of a job fit, and their reads will cost more than their loads.
// A group is read twice, and a keeper sees the reads of the placers that it shares with, if it can lend the pack.
func (s *Supply) paysToKeep(k *stock, f *shelf) bool {
	placers, sharers, bytes := s.placers.Load(), int64(1), int64(k.bytes)
	if f.isLendable() {
		sharers += int64(s.keepers.Others())
	}
	return placers > 0 && bytes/sharers <= s.packBytes.limit && 2*sharers*(int64(k.groups)*requestBytes+bytes) >= placers*bytes
}

func (s *Supply) loadEarly(k *stock, f *shelf) error {
	return s.earlyLoads.run(s.ctx, func(ctx context.Context) error {
		for !f.claimed.CompareAndSwap(false, true) {
			if k.holds(f) || !sleep.For(ctx, claimCheck) {
				return ctx.Err()
			}
		}
		if !s.reserve(k, f) {
			f.claimed.Store(false)
			return errNoRoom
		}
		s.load(k, f)
		return nil
	})
}

// mapCached maps those of a new job's packs that the kernel has in memory, as it does after an upload to this
// machine. That reads nothing, so they need not pay rent first.
func (s *Supply) mapCached(k *stock) {
	for i := 0; i < len(k.shelves) && s.ctx.Err() == nil; i++ {
		f := &k.shelves[i]
		path, err := s.folder.Path(f.key())
		if err != nil || !isCached(path, int(f.Size)) || !f.claimed.CompareAndSwap(false, true) {
			continue
		}
		if !s.reserve(k, f) {
			f.claimed.Store(false)
			return
		}
		if !s.load(k, f) {
			return
		}
	}
}

func (s *Supply) reserve(k *stock, f *shelf) bool {
	if !s.mustYield() && s.packCount.take(1) {
		if s.packBytes.take(int64(f.Size)) {
			return true
		}
		s.packCount.give(1)
	}
	k.refused.Store(true)
	return false
}

// free gives back what reserve took, and the pack's memory if it got any.
func (s *Supply) free(f *shelf, data []byte) {
	if data != nil {
		unmap(data)
	}
	s.packBytes.give(int64(f.Size))
	s.packCount.give(1)
	f.claimed.Store(false)
}

// load makes a claimed and reserved pack resident, and reports whether it did.
func (s *Supply) load(k *stock, f *shelf) bool {
	data, err := s.readWhole(f)
	if err != nil {
		f.rent.Store(-penaltyReads * requestBytes)
		if s.ctx.Err() == nil {
			s.warn("a pack could not be cached", "blob", f.key(), "error", err)
		}
	}
	if err != nil || !k.place(&f.data, data) {
		s.free(f, data)
		return false
	}
	s.indexes.give(int64(len(k.take(&f.head))))
	s.loaded.Add(1)
	return true
}

// readWhole returns memory that needs unmap, also with an error.
func (s *Supply) readWhole(f *shelf) ([]byte, error) {
	if s.folder != nil {
		path, err := s.folder.Path(f.key())
		if err != nil {
			return nil, err
		}
		return mapFile(path, int(f.Size))
	}
	// A load that shares a slow store with hundreds of others may take any time, so long as it moves.
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	stalled := time.AfterFunc(storeTimeout, cancel)
	defer stalled.Stop()
	body, err := s.store.Get(ctx, f.key())
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	data, err := mapMemory(int(f.Size))
	for part := range slices.Chunk(data, requestBytes) {
		if _, err = io.ReadFull(body, part); err != nil {
			break
		}
		stalled.Reset(storeTimeout)
	}
	return data, err
}

func (k *stock) holds(f *shelf) bool {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return f.data != nil
}

// place stores data in one of the stock's empty slots, and reports whether it did.
func (k *stock) place(slot *[]byte, data []byte) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.retired || *slot != nil {
		return false
	}
	*slot = data
	return true
}

// take empties one of the stock's slots, and returns what no reader holds any longer.
func (k *stock) take(slot *[]byte) []byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	data := *slot
	*slot = nil
	return data
}

// evict drops a resident pack, and returns how many bytes that freed.
func (s *Supply) evict(k *stock, f *shelf) int {
	data := k.take(&f.data)
	if data != nil {
		f.rent.Store(0)
		s.free(f, data)
	}
	return len(data)
}

// forget drops all that is held of a pack.
func (s *Supply) forget(k *stock, f *shelf) {
	s.evict(k, f)
	s.indexes.give(int64(len(k.take(&f.head))))
}

// distrust forgets a pack that showed damage, and is in no hurry to load it again: the store's copy may be the cause.
func (s *Supply) distrust(k *stock, f *shelf) {
	s.forget(k, f)
	f.rent.Store(-penaltyReads * requestBytes)
}

// retire lets a job go. Reads that still hold its stock carry on from the store.
func (s *Supply) retire(k *stock) {
	s.mu.Lock()
	stocks := maps.Clone(*s.stocks.Load())
	if stocks[k.job] == k { // and not a newer stock of the same job, whose packs nothing would then free
		delete(stocks, k.job)
	}
	s.stocks.Store(&stocks)
	s.mu.Unlock()

	k.mu.Lock()
	k.retired = true
	k.mu.Unlock()
	for i := range k.shelves {
		s.forget(k, &k.shelves[i])
	}
}

func (s *Supply) tend() {
	ticker := time.NewTicker(tendEvery)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
			s.makeRoom(s.measure())
		}
	}
}

// measure updates each job's heat, retires the idle ones, and returns the others, coldest first.
func (s *Supply) measure() []*stock {
	var live []*stock
	for _, k := range *s.stocks.Load() {
		reads := k.reads.Swap(0)
		k.heat = cooling*k.heat + float64(reads)/float64(k.bytes)
		if k.idle++; reads > 0 {
			k.idle = 0
		}
		if k.idle >= idleTendings {
			s.retire(k)
		} else {
			live = append(live, k)
		}
	}
	slices.SortFunc(live, func(a, b *stock) int { return cmp.Compare(a.heat, b.heat) })
	return live
}

// makeRoom evicts packs of much colder jobs for the hottest job that found no room.
func (s *Supply) makeRoom(coldestFirst []*stock) {
	var claimant *stock
	for _, k := range coldestFirst {
		if k.refused.Swap(false) {
			claimant = k
		}
	}
	if claimant == nil {
		return
	}
	wanted := max(claimant.absentBytes(), pack.TargetBytes)
	for _, k := range coldestFirst {
		for i := 0; i < len(k.shelves) && wanted > 0 && k.heat*displaceRatio < claimant.heat; i++ {
			wanted -= int64(s.evict(k, &k.shelves[i]))
		}
	}
}

func (k *stock) absentBytes() (absent int64) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	for i := range k.shelves {
		absent += int64(k.shelves[i].Size) - int64(len(k.shelves[i].data))
	}
	return absent
}
