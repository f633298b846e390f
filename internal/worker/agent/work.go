package agent

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/worker/function"
)

var errNoModule = errors.New("the placer did not send the module")

// startWork starts on a hand whose input is in, unless one is under way. A leaving agent disowns its hands instead.
func (a *Agent) startWork() {
	for _, l := range a.lanes {
		switch h := l.hand; {
		case h == nil || h.stage == computing || h.stage == finished:
		case a.wish == Leaving:
			for i := range h.tasks {
				h.tasks[i].disown()
			}
			h.stage = finished
		case h.stage == ready && a.working == nil:
			ctx, stop := context.WithCancel(a.ctx)
			a.working, h.stage, h.stop = h, computing, stop
			a.workers.Go(func() { a.work(ctx, h) })
		}
	}
}

// A shift is one go at a hand.
type shift struct {
	agent   *Agent
	hand    *hand
	program function.Function
	// next is the first task that no core has taken.
	next        atomic.Int32
	bytes, busy atomic.Int64
}

func (a *Agent) work(ctx context.Context, h *hand) {
	s := &shift{agent: a, hand: h}
	forged := s.run(ctx)
	h.stop()
	a.change(func() {
		a.working, h.stage = nil, finished
		a.stats.Bytes += uint64(s.bytes.Load())
		a.stats.Busy += time.Duration(s.busy.Load())
		h.worked += time.Duration(s.busy.Load())
		for i := range h.tasks {
			t := &h.tasks[i]
			t.record.release()
			if t.record, forged = nil, forged || t.damaged; !t.settled {
				h.stage = stalled
			}
		}
		if h.stage == stalled {
			h.retryAt = a.now() + jitter(backOff(shortestRefetch, longestRefetch, h.stalls))
			h.stalls++
		}
		// One failure is most likely the blob store's, but a placer that keeps failing may be the only one that does.
		if a.link != nil && (forged || h.stage == stalled && h.stalls%4 == 0) {
			a.link.fail(errBadInput)
		}
	})
}

// run works the hand on as many cores as fit in memory. It reports whether the placer sent a false module.
func (s *shift) run(ctx context.Context) (forged bool) {
	a, h := s.agent, s.hand
	cores := s.cores()
	if cores == 0 {
		for i := range h.tasks {
			h.tasks[i].disown()
		}
		return false
	}
	program, err := a.config.Loader.Load(ctx, h.function, func(ctx context.Context) ([]byte, error) { return a.fetchModule(ctx, h) })
	switch {
	case ctx.Err() != nil || errors.Is(err, errNoModule) || errors.Is(err, function.ErrWrongModule):
		return errors.Is(err, function.ErrWrongModule)
	case err != nil:
		s.program = unloadable{err}
	default:
		s.program = program
	}
	if cores == 1 {
		s.takeTasks(ctx)
		return false
	}
	var all sync.WaitGroup
	for range cores {
		all.Go(func() { s.takeTasks(ctx) })
	}
	all.Wait()
	return false
}

// cores is how many of the hand's tasks can run at once.
func (s *shift) cores() int {
	h, config, largest := s.hand, &s.agent.config, 1
	for i := range h.tasks {
		if record := h.tasks[i].record; record != nil {
			largest = max(largest, len(record.bytes))
		}
	}
	return int(min((config.Memory-h.held)/h.workspace(int64(largest)), int64(min(config.Cores, len(h.tasks)))))
}

func (s *shift) takeTasks(ctx context.Context) {
	space, began := newScratch(), time.Now()
	for ctx.Err() == nil {
		i := int(s.next.Add(1)) - 1
		if i >= len(s.hand.tasks) {
			break
		}
		if t := &s.hand.tasks[i]; !t.settled {
			s.attempt(ctx, t, space)
		}
	}
	space.release()
	s.busy.Add(int64(time.Since(began)))
}

// attempt settles a task, unless its input is missing or damaged, or ctx ends first.
func (s *shift) attempt(ctx context.Context, t *task, space *scratch) {
	report, key := exchange.Report{Task: t.Task}, keys.ResultKey(t.Key)
	if !t.Task.IsCombine() {
		if t.record == nil || t.awaited {
			return
		}
		plaintext, witness, err := keys.GroupKey(t.Key).Open(space.bytes[:0], t.record.bytes)
		if t.damaged = err != nil; t.damaged {
			return
		}
		defer clear(plaintext)
		space.bytes, report.Witness, key = plaintext, witness, keys.GroupKey(t.Key).Result()
		s.bytes.Add(int64(len(plaintext)))
	}
	var result []byte
	reported := true
	if hook := s.agent.config.Hooks.Attempt; hook != nil {
		result, report.Failure, reported = hook(ctx, s.hand.job, t.Task, func() ([]byte, exchange.Failure) { return s.compute(ctx, t, space) })
	} else {
		result, report.Failure = s.compute(ctx, t, space)
	}
	if ctx.Err() != nil {
		return
	}
	if reported && report.Failure == exchange.NoFailure {
		report.Sealed = key.Seal(s.hand.job, t.Task, result)
	}
	t.settled, t.withheld, t.report = true, !reported, report
}

// compute runs the function on a combine's inputs, or on the plaintext in space.
func (s *shift) compute(ctx context.Context, t *task, space *scratch) (result []byte, _ exchange.Failure) {
	var err error
	if t.Task.IsCombine() {
		result, err = s.combine(ctx, t.Inputs)
	} else if space.docs, err = function.DecodeGroup(space.docs, space.bytes); err == nil {
		result, err = s.program.Run(ctx, space.docs)
	}
	return result, failureOf(err)
}

func (s *shift) combine(ctx context.Context, inputs []exchange.Input) ([]byte, error) {
	results := make([][]byte, len(inputs))
	for i, input := range inputs {
		var err error
		if results[i], err = keys.ResultKey(input.Key).Open(s.hand.job, ident.GroupTask(input.Group), input.Sealed); err != nil {
			return nil, function.ErrBadInput
		}
	}
	return s.program.Combine(ctx, results)
}

func failureOf(err error) exchange.Failure {
	switch {
	case err == nil:
		return exchange.NoFailure
	case errors.Is(err, function.ErrTimeLimit):
		return exchange.TimeLimit
	case errors.Is(err, function.ErrMemoryLimit):
		return exchange.MemoryLimit
	case errors.Is(err, function.ErrOutputTooLarge):
		return exchange.ResultTooLarge
	case errors.Is(err, function.ErrBadOutput):
		return exchange.BadOutput
	case errors.Is(err, function.ErrBadInput):
		return exchange.BadInput
	}
	return exchange.Crashed
}

// unloadable stands for a module that is the job's own and does not compile. Every task of the job fails with it.
type unloadable struct{ err error }

func (u unloadable) Run(context.Context, [][]byte) ([]byte, error)     { return nil, u.err }
func (u unloadable) Combine(context.Context, [][]byte) ([]byte, error) { return nil, u.err }
