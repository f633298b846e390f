package function

import (
	"context"
	"runtime"
	"sync"

	"capline/internal/base/hostmemory"
	"capline/internal/worker/batch"
)

// CallerOf describes a program whose documents may be batched: they stand alone, and its module has a workspace.
func CallerOf(program Function) (_ batch.Caller, mayBatch bool) {
	p, isModule := program.(moduleProgram)
	if !isModule || !p.Each() || p.module == nil || p.module.Model() == nil {
		return batch.Caller{}, false
	}
	return batch.Caller{Job: p.job, Model: p.module.Model(), Gauge: p.module.Gauge()}, true
}

type gateKey struct{}

// mostLocalCores bounds the cores that a customer's machine gives to such documents.
const mostLocalCores = 16

// SideBySide returns a context under which a customer's machine runs such documents side by side, in batches where that
// pays, and on the device if there is one. A context that already does is returned as it is.
func SideBySide(ctx context.Context, device batch.Device) context.Context {
	if ctx.Value(gateKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, gateKey{}, batch.NewGate(ctx, min(runtime.GOMAXPROCS(0), mostLocalCores), device))
}

// GroupsAtOnce is how many groups of usual size it takes to fill the batches, and at least least.
func GroupsAtOnce(ctx context.Context, program Program, least int) int {
	gate, _ := ctx.Value(gateKey{}).(*batch.Gate)
	if caller, mayBatch := CallerOf(program); mayBatch && gate != nil {
		return max(least, 2*gate.MostSeats(caller)/usualGroup+1)
	}
	return least
}

// piecesOf returns a function that gives each document's piece, in order. stop ends any that were begun ahead.
func (p moduleProgram) piecesOf(ctx context.Context, docs [][]byte) (pieceOf func(doc int) (piece, error), stop func()) {
	gate, _ := ctx.Value(gateKey{}).(*batch.Gate)
	caller, mayBatch := CallerOf(p)
	if gate == nil || !mayBatch {
		return func(i int) (piece, error) { return p.runOne(ctx, docs[i]) }, func() {}
	}
	type outcome struct {
		piece
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	// The calls take at most half of the machine's memory, if each uses all that it may.
	most := int(hostmemory.Total() / 2 / (int64(p.spec.MemoryMiB)<<20 + p.module.Overhead()))
	ahead := make(chan chan outcome, gate.MostSeats(caller))
	var calls sync.WaitGroup
	calls.Go(func() {
		defer close(ahead)
		for _, doc := range docs {
			done := make(chan outcome, 1)
			select {
			case ahead <- done:
			case <-ctx.Done():
				return
			}
			seated, leave, err := gate.Enter(ctx, caller, most)
			if err != nil {
				done <- outcome{err: err}
				return
			}
			calls.Go(func() {
				defer leave()
				one, err := p.runOne(seated, doc)
				done <- outcome{one, err}
			})
		}
	})
	pieceOf = func(int) (piece, error) {
		done, begun := <-ahead
		if !begun {
			return piece{}, context.Cause(ctx)
		}
		next := <-done
		return next.piece, next.err
	}
	return pieceOf, func() {
		cancel()
		calls.Wait()
	}
}
