package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
	"capline/internal/worker/datacache"
	"capline/internal/worker/function"
)

// A job with data deals only to machines whose bids list it. So a machine fetches what its placer says that jobs need
// before it holds any task, and however long that takes, nobody is charged.

// Data that could not be fetched is tried again after a gap that doubles between these.
const shortestDataRest, longestDataRest = time.Second, time.Minute

// A DataStore keeps functions' data, as a *datacache.Cache does.
type DataStore interface {
	// Hold sets room aside for data until ctx ends, and returns the path of a whole copy. Its errors wrap those of get.
	Hold(ctx context.Context, data spec.Data, get datacache.Get) (path string, err error)
}

// A dataFile is data that the machine has a use for. The agent's lock guards it.
type dataFile struct {
	wire.Need
	id     spec.DataID
	cancel context.CancelFunc
	// path is set once the machine has it. declined is set while the machine itself is what keeps it from that.
	path     string
	declined bool
	// changed is closed and replaced when either does.
	changed chan struct{}
}

func (a *Agent) handleNeeds(body []byte) error {
	if err := a.link.needs.Decode(body); err != nil {
		return err
	}
	a.reviewData()
	return nil
}

// reviewData holds just the data that the placer names, or that a task reads.
func (a *Agent) reviewData() {
	var needs wire.Needs
	if a.link == nil {
		return
	}
	for _, need := range a.link.needs {
		if int64(need.MemoryMiB)<<20 <= a.config.Memory {
			needs = append(needs, need)
		}
	}
	for _, l := range a.lanes {
		for _, t := range l.tasks {
			if t.stage < finished && !t.function.Data.IsZero() {
				needs = append(needs, wire.Need{Job: t.job, Data: t.function.Data})
			}
		}
	}
	a.data = slices.DeleteFunc(a.data, func(f *dataFile) bool {
		at := slices.IndexFunc(needs, func(need wire.Need) bool { return need.Data == f.Data })
		if at < 0 {
			f.cancel()
		} else {
			f.Need = needs[at]
		}
		return at < 0
	})
	for _, need := range needs {
		a.holdData(need)
	}
}

func (a *Agent) holdData(need wire.Need) *dataFile {
	if at := slices.IndexFunc(a.data, func(f *dataFile) bool { return f.Data == need.Data }); at >= 0 {
		return a.data[at]
	}
	ctx, cancel := context.WithCancel(a.ctx)
	f := &dataFile{Need: need, id: need.Data.ID(), cancel: cancel, changed: make(chan struct{})}
	a.data = append(a.data, f)
	a.workers.Go(func() { a.fetchData(ctx, f, need.Data) })
	return f
}

// recheckData follows a fault of a sandbox, which may have found its file gone.
func (a *Agent) recheckData(data spec.Data) {
	if at := slices.IndexFunc(a.data, func(f *dataFile) bool { return f.Data == data }); at >= 0 {
		a.data[at].cancel()
		a.data = slices.Delete(a.data, at, at+1)
		a.reviewData()
	}
}

func (a *Agent) fetchData(ctx context.Context, f *dataFile, data spec.Data) {
	get := func(ctx context.Context, kind pack.Kind, hash ident.Hash) ([]byte, error) {
		return a.fetchPart(ctx, f, kind, hash)
	}
	for tries := 0; ; tries++ {
		path, err := a.config.Data.Hold(ctx, data, get)
		if ctx.Err() != nil {
			return
		}
		a.change(func() {
			declined := err != nil && !errors.Is(err, errNoPart)
			if path != "" || declined != f.declined {
				close(f.changed)
				f.path, f.declined, f.changed = path, declined, make(chan struct{})
				a.rebid()
			}
			a.reviewData() // What tasks that have ended held may be the room that it lacks.
		})
		if err == nil {
			a.log.Info("has a job's data", "sha256", data.SHA256, "bytes", data.Bytes)
			return
		} else if tries == 0 {
			a.log.Warn("takes no work of a job until it has its data", "sha256", data.SHA256, "bytes", data.Bytes, "reason", err)
		}
		if !sleep.For(ctx, jitter(backOff(shortestDataRest>>a.config.haste, longestDataRest, tries))) {
			return
		}
	}
}

// listData tells what the machine has, and what it will not fetch.
func (a *Agent) listData() (has, declined []spec.DataID) {
	for _, f := range a.data[:min(len(a.data), exchange.MaxData)] {
		if f.path != "" {
			has = append(has, f.id)
		} else if f.declined {
			declined = append(declined, f.id)
		}
	}
	return has, declined
}

// awaitData returns the path of a task's data. It has to wait only after a restart, while the file is checked.
func (a *Agent) awaitData(ctx context.Context, t *task) (path string, _ error) {
	if t.function.Data.IsZero() {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, longestMissing>>a.config.haste)
	defer cancel()
	for {
		var now dataFile
		a.change(func() { now = *a.holdData(wire.Need{Job: t.job, Data: t.function.Data}) })
		if now.path != "" {
			return now.path, nil
		}
		if !now.declined {
			select {
			case <-now.changed:
				continue
			case <-ctx.Done():
			}
		}
		return "", fmt.Errorf("%w: it lacks the function's data", function.ErrNoRoom)
	}
}
