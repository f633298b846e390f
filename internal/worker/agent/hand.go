package agent

import (
	"context"
	"slices"
	"sync"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
)

// A hand whose input did not come whole is asked for again, after a gap that doubles between these.
// It is never given up for that reason: its keys are charged already, and the fault is not the tasks'.
const shortestRefetch, longestRefetch = 100 * time.Millisecond, 5 * time.Second

// A stage is how far a hand has got.
type stage uint8

const (
	arriving stage = iota
	ready
	computing
	// stalled hands have done what they could, and lack the input for the rest.
	stalled
	finished
)

// A hand is the tasks that one shard has dealt. While it is computing, its tasks belong to the workers.
type hand struct {
	shard    ident.Shard
	job      ident.Job
	function spec.Spec
	tasks    []task
	stage    stage
	worked   time.Duration
	// awaited counts the records that have yet to come, and held the bytes set aside for records.
	awaited int
	held    int64
	// stalls counts the times that it has had to be asked for again.
	stalls  int
	retryAt moment
	stop    context.CancelFunc
}

type task struct {
	exchange.Grant
	// awaited is set until received reaches the record's size. A record that does not fit in memory is not kept.
	awaited  bool
	received uint32
	record   *scratch
	// settled tasks need no more work, and have a report unless withheld. damaged ones got a record that did not open.
	settled, withheld, damaged bool
	report                     exchange.Report
}

// newHand makes the hand of a reply, and keeps the work that an earlier copy of it has done.
func newHand(shard ident.Shard, reply *exchange.Reply, earlier *hand) *hand {
	h := &hand{shard: shard, job: reply.Job, function: reply.Function, tasks: make([]task, len(reply.Grants))}
	if earlier == nil || earlier.job != h.job {
		earlier = &hand{}
	}
	h.stalls = earlier.stalls
	for i, grant := range reply.Grants {
		t := &h.tasks[i]
		if done := earlier.find(grant.Task); done != nil && done.settled {
			t.settled, t.withheld, t.report = true, done.withheld, done.report
		}
		if t.Grant, t.awaited = grant, !grant.Task.IsCombine(); t.awaited {
			h.awaited++
		}
	}
	if h.awaited == 0 {
		h.stage = ready
	}
	return h
}

func (h *hand) find(id ident.Task) *task {
	for i := range h.tasks {
		if h.tasks[i].Task == id {
			return &h.tasks[i]
		}
	}
	return nil
}

func (t *task) disown() {
	if !t.settled {
		t.settled, t.report = true, exchange.Report{Task: t.Task, Failure: exchange.Disowned}
	}
}

func (h *hand) reports(dst []exchange.Report) []exchange.Report {
	for i := range h.tasks {
		if !h.tasks[i].withheld {
			dst = append(dst, h.tasks[i].report)
		}
	}
	return dst
}

func (a *Agent) handlePiece(body []byte) error {
	var piece wire.Piece
	if err := piece.Decode(body); err != nil {
		return err
	}
	if piece.Item == wire.ModuleItem {
		return a.link.takeModule(&piece)
	}
	l := a.findLane(piece.Shard)
	if l == nil || l.hand == nil || l.hand.stage != arriving {
		return nil // the hand was given back while its input was on the way
	}
	l.progressAt = a.link.quietSince
	return l.hand.take(&piece, a.config.Memory)
}

// take adds a piece to its record.
func (h *hand) take(piece *wire.Piece, memory int64) error {
	t := h.find(ident.GroupTask(piece.Item))
	if t == nil || !t.awaited {
		return errMalformed
	}
	if t.received == 0 && t.record == nil && !t.settled && piece.Size > 0 {
		if size := int64(piece.Size); h.held+size+h.workspace(size) > memory {
			t.disown()
		} else {
			t.record, h.held = newScratch(), h.held+size
			t.record.bytes = slices.Grow(t.record.bytes, int(size))
		}
	}
	if t.received += uint32(len(piece.Data)); t.record != nil {
		if int(t.received) > cap(t.record.bytes) {
			return errMalformed
		}
		t.record.bytes = append(t.record.bytes, piece.Data...)
	}
	if t.received >= piece.Size {
		t.awaited = false
		if h.awaited--; h.awaited == 0 {
			h.stage = ready
		}
	}
	return nil
}

// workspace is the memory that running a task needs: its plaintext, and its module's.
func (h *hand) workspace(record int64) int64 {
	if h.function.IsBuiltIn() {
		return record
	}
	return record + int64(h.function.WithDefaults().MemoryMiB)<<20
}

// A download is a module on its way. done is closed when it is whole, or will not be.
type download struct {
	bytes      []byte
	done       chan struct{}
	progressAt moment
}

func (l *link) takeModule(piece *wire.Piece) error {
	if l.module == nil || len(l.module.bytes)+len(piece.Data) > spec.MaxModuleBytes {
		return errMalformed
	}
	l.module.progressAt = l.quietSince
	if l.module.bytes = append(l.module.bytes, piece.Data...); len(l.module.bytes) >= int(piece.Size) {
		close(l.module.done)
		l.module = nil
	}
	return nil
}

// fetchModule asks the placer for a hand's module. The loader checks its hash, so a short one does no harm.
func (a *Agent) fetchModule(ctx context.Context, h *hand) ([]byte, error) {
	var module *download
	a.change(func() {
		if l := a.link; l != nil && l.module == nil && l.vouched {
			module = &download{done: make(chan struct{}), progressAt: a.now()}
			want := wire.WantModule{Shard: h.shard, Job: h.job, Module: ident.Hash(h.function.Module)}
			l.module, l.out, l.quietSince = module, want.Append(l.out), a.now()
		}
	})
	if module == nil {
		return nil, errNoModule
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-module.done:
	}
	if len(module.bytes) == 0 {
		return nil, errNoModule
	}
	return module.bytes, nil
}

// A scratch is a buffer from a pool that all of a process's agents share.
type scratch struct {
	bytes []byte
	docs  [][]byte
}

const largestPooled = 1 << 20

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func newScratch() *scratch { return scratches.Get().(*scratch) }

func (s *scratch) release() {
	if s != nil && cap(s.bytes) <= largestPooled {
		s.bytes = s.bytes[:0]
		scratches.Put(s)
	}
}
