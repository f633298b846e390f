package placer

import (
	"context"
	"sync/atomic"
	"time"

	"capline/internal/placer/bids"
	"capline/internal/placer/supply"
	"capline/internal/proto/ident"
)

const (
	// lateInput is less than any machine waits before it looks for another placer.
	// So if the store is slow for all, every placer knows by then, and no machine moves.
	lateInput = time.Second
	// A placer is starved while more than one delivery in lateShare is late, and for starvedFor afterwards.
	lateShare  = 10
	starvedFor = 10 * time.Second
	judgeEvery = 250 * time.Millisecond
)

const (
	// A placer is behind for behindFor after its clock, or its reading of machines, has been as late as behindAfter.
	// That is well before any machine would doubt it, so in a shortage that all placers share, no machine finds one to move to.
	behindAfter, behindFor = 500 * time.Millisecond, 5 * time.Second
)

// fitness says whether a machine would lose nothing by moving to this placer.
type fitness struct {
	// All are a bids.Moment. fitUntil runs out by itself, since a placer that is short of processor time cannot say so.
	fitUntil, behindUntil atomic.Int64
	// overloaded is set while the ledgers or the store keep all machines waiting.
	overloaded atomic.Bool
	// readingSince is about when the messages of the present round of reading came, or zero.
	readingSince atomic.Int64
	// The placer's clock owns this.
	judgedAt bids.Moment
}

// judge is called at every tick, with whether the ledgers and the store are there.
func (f *fitness) judge(supplied bool, now bids.Moment) {
	if reading := bids.Moment(f.readingSince.Load()); now-f.judgedAt >= behindAfter || reading != 0 && now-reading >= behindAfter {
		f.behindUntil.Store(int64(now + behindFor))
	}
	f.judgedAt = now
	if supplied {
		now += behindAfter / 2
	}
	f.fitUntil.Store(int64(now))
}

func (f *fitness) behind(now bids.Moment) bool { return int64(now) < f.behindUntil.Load() }

func (f *fitness) holds(now bids.Moment) bool {
	return int64(now) < f.fitUntil.Load() && !f.behind(now)
}

func (f *fitness) crowded(now bids.Moment) bool {
	return f.overloaded.Load() || f.behind(now)
}

// A watchedSupply can tell whether the blob store is keeping this placer's machines waiting.
type watchedSupply struct {
	*supply.Supply
	// keepersKnown is closed once other placers can be borrowed from. It is nil if placers share no cache.
	keepersKnown <-chan struct{}
	// late counts the reads that are overdue, and failed those that have failed since the last judgement.
	late, failed atomic.Int64

	// The placer's clock owns these.
	judgedAt, starvedUntil bids.Moment
	dealt                  uint64
}

// Append first borrows from other placers.
// A slow lender says nothing about this placer, so that wait is not watched: see WasSlow.
func (w *watchedSupply) Append(ctx context.Context, dst []byte, job supply.Job, groups []uint32, history *supply.History) ([]byte, error) {
	if full, ok := w.TryAppend(dst, job, groups); ok {
		return full, nil
	}
	if w.keepersKnown != nil {
		select {
		case <-w.keepersKnown:
		case <-ctx.Done():
		}
	}
	batch := supply.NewBatch(job, groups)
	w.Borrow(ctx, batch, history)
	return w.watch(ctx, func() ([]byte, error) { return w.Complete(ctx, dst, batch) })
}

func (w *watchedSupply) Refetch(ctx context.Context, dst []byte, job supply.Job, group uint32) ([]byte, error) {
	return w.watch(ctx, func() ([]byte, error) { return w.Supply.Refetch(ctx, dst, job, group) })
}

// Module ignores failures, since a machine may ask for a module that does not exist.
func (w *watchedSupply) Module(ctx context.Context, job ident.Job, module ident.Hash) ([]byte, error) {
	defer w.time()()
	return w.Supply.Module(ctx, job, module)
}

// time counts a read as late from when it is overdue until it is done.
func (w *watchedSupply) time() (done func()) {
	overdue := time.AfterFunc(lateInput, func() { w.late.Add(1) })
	return func() {
		if !overdue.Stop() {
			w.late.Add(-1)
		}
	}
}

// watch runs one read of records. ctx is that of the machine's connection.
func (w *watchedSupply) watch(ctx context.Context, read func() ([]byte, error)) ([]byte, error) {
	defer w.time()()
	data, err := read()
	if err != nil && ctx.Err() == nil {
		w.failed.Add(1)
	}
	return data, err
}

// starved is given the count of all asks that have got work.
func (w *watchedSupply) starved(dealt uint64, now bids.Moment) bool {
	if now-w.judgedAt >= judgeEvery {
		if lateShare*(w.late.Load()+w.failed.Swap(0)) > int64(dealt-w.dealt) || w.WasSlow() {
			w.starvedUntil = now + starvedFor
		}
		w.judgedAt, w.dealt = now, dealt
	}
	return now < w.starvedUntil
}
