package agent

import (
	"cmp"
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
	// Intact reports that the copy has not been touched since.
	Intact(data spec.Data) bool
}

var errDataChanged = errors.New("the function's data changed on the disk")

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
	// hurry ends the wait before the next try. During a try it cancels the wait that would follow.
	hurry context.CancelFunc
	// unlisted is set if the last review kept it only for the tasks that read it.
	unlisted bool
	// doubted is set for good once the file may have changed.
	doubted bool
}

func (a *Agent) handleNeeds(body []byte) error {
	if err := a.link.needs.Decode(body); err != nil {
		return err
	}
	a.reviewData()
	a.retryDeclined() // One may now come before what has the room.
	return nil
}

func (a *Agent) retryDeclined() {
	for _, f := range a.data {
		if f.declined {
			call(f.hurry)
		}
	}
}

// releaseData lets go of unlisted data once its last task has ended, and offers the room to what lacked it.
// It does not go by the link's list, which is empty at first.
func (a *Agent) releaseData() {
	held := len(a.data)
	a.data = slices.DeleteFunc(a.data, func(f *dataFile) bool {
		unused := f.unlisted && !a.readsData(f.Data)
		if unused {
			f.cancel()
		}
		return unused
	})
	if len(a.data) < held {
		a.retryDeclined()
	}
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
	listed := len(needs)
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
			return true
		}
		if f.Job != needs[at].Job {
			call(f.hurry) // Another job's copy may be sound.
		}
		f.Need, f.unlisted = needs[at], at >= listed
		return false
	})
	for _, need := range needs {
		a.holdData(need)
	}
}

func (a *Agent) holdData(need wire.Need) *dataFile {
	if f := a.findData(need.Data); f != nil {
		return f
	}
	return a.startData(need, false, 0)
}

func (a *Agent) findData(data spec.Data) *dataFile {
	if at := slices.IndexFunc(a.data, func(f *dataFile) bool { return f.Data == data }); at >= 0 {
		return a.data[at]
	}
	return nil
}

func (a *Agent) startData(need wire.Need, again bool, after time.Duration) *dataFile {
	ctx, cancel := context.WithCancel(a.ctx)
	f := &dataFile{Need: need, id: need.Data.ID(), cancel: cancel, changed: make(chan struct{})}
	a.data = append(a.data, f)
	a.workers.Go(func() {
		if after == 0 || sleep.For(ctx, after) {
			a.fetchData(ctx, f, need.Data, again)
		}
	})
	return f
}

// displace lets go of data that the placer lists after a file, the last first, if that frees so many bytes. It spares what a task reads.
func (a *Agent) displace(f *dataFile, bytes int64) (freed bool) {
	if a.link == nil {
		return false
	}
	at := slices.IndexFunc(a.link.needs, func(need wire.Need) bool { return need.Data == f.Data })
	var later []*dataFile
	for i := len(a.link.needs) - 1; at >= 0 && i > at && bytes > 0; i-- {
		if other := a.findData(a.link.needs[i].Data); other != nil && !other.declined && !a.readsData(other.Data) {
			later, bytes = append(later, other), bytes-int64(other.Data.Bytes)
		}
	}
	if bytes > 0 {
		return false
	}
	for _, other := range later {
		other.cancel()
		a.data = slices.DeleteFunc(a.data, func(f *dataFile) bool { return f == other })
		a.startData(other.Need, true, shortestDataRest).declined = true
	}
	a.rebid()
	return true
}

func (a *Agent) readsData(data spec.Data) bool {
	return slices.ContainsFunc(a.lanes, func(l *lane) bool {
		return slices.ContainsFunc(l.tasks, func(t *task) bool { return t.stage < finished && t.function.Data == data })
	})
}

// recheckData follows a sign that a file, which may be nil, has changed or gone.
func (a *Agent) recheckData(f *dataFile) {
	if at := slices.Index(a.data, f); at >= 0 {
		f.cancel()
		close(f.changed)
		f.changed = make(chan struct{})
		f.doubted, a.data = true, slices.Delete(a.data, at, at+1)
		a.config.Loader.Forget(f.Data)
		a.startData(f.Need, true, 0)
		a.rebid()
	}
}

// keptData reports that the data which a run began with, if any, was right until now.
func (r *run) keptData() bool {
	a := r.agent
	if r.data == nil {
		return true
	}
	intact := a.config.Data.Intact(r.task.function.Data)
	a.mu.Lock()
	defer a.mu.Unlock()
	if !intact {
		a.recheckData(r.data)
	}
	return intact && !r.data.doubted
}

// lacksData reports that the machine waits for data that only a placer can give it.
func (a *Agent) lacksData() bool {
	return slices.ContainsFunc(a.data, func(f *dataFile) bool { return f.path == "" && !f.declined })
}

// worthMoving reports whether data that has failed so many times in a row before is a reason to try another placer.
// That grows rare, since the fault may be the job's, which the whole fleet meets at every placer.
func worthMoving(tries int) bool { return tries&(tries-1) == 0 || tries%16 == 0 }

func (a *Agent) fetchData(ctx context.Context, f *dataFile, data spec.Data, again bool) {
	came := false
	get := func(ctx context.Context, kind pack.Kind, hash ident.Hash) ([]byte, error) {
		part, err := a.fetchPart(ctx, f, kind, hash)
		came = came || err == nil && kind == pack.DataParts
		return part, err
	}
	for tries := 0; ; tries++ {
		hurried, hurry := context.WithCancel(ctx)
		a.change(func() { f.hurry = hurry })
		path, err := a.config.Data.Hold(ctx, data, get)
		if ctx.Err() != nil {
			return
		} else if err == nil && again {
			a.config.Loader.Forget(data) // A sandbox may have started while the file was being mended.
		}
		if short, isShort := errors.AsType[datacache.Shortfall](err); isShort {
			var freed bool
			if a.change(func() { freed = a.displace(f, int64(short)) }); freed {
				hurry()
				continue
			}
		}
		unsent := errors.Is(err, errNoPart)
		if unsent && came {
			tries, came = 0, false
		}
		rest := jitter(backOff(cmp.Or(a.config.dataRest, shortestDataRest>>a.config.haste), longestDataRest, tries))
		a.change(func() {
			if unsent && worthMoving(tries) {
				a.doubtInput()
			}
			declined := err != nil && !unsent
			if path != "" || declined != f.declined {
				close(f.changed)
				f.path, f.declined, f.changed = path, declined, make(chan struct{})
				a.rebid()
			}
			a.reviewData() // What tasks that have ended held may be the room that it lacks.
		})
		if err == nil {
			a.log.Info("has a job's data", "sha256", data.SHA256, "bytes", data.Bytes)
			hurry()
			return
		} else if tries == 0 {
			a.log.Warn("takes no work of a job until it has its data", "sha256", data.SHA256, "bytes", data.Bytes, "reason", err)
		}
		sleep.For(hurried, rest)
		if hurry(); ctx.Err() != nil {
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

// awaitData returns the path of a run's data. It has to wait only while the file is checked, as after a restart.
func (r *run) awaitData() (path string, _ error) {
	a, t := r.agent, r.task
	if t.function.Data.IsZero() {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, longestMissing>>a.config.haste)
	defer cancel()
	for {
		var f *dataFile
		var now dataFile
		a.change(func() {
			f = a.holdData(wire.Need{Job: t.job, Data: t.function.Data})
			now = *f
		})
		if now.path != "" {
			r.data = f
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
