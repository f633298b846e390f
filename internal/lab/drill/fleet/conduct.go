package fleet

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
	"capline/internal/worker/brake"
)

const (
	// ReplaysAtOnce bounds a machine's extra connections while servers do not answer.
	ReplaysAtOnce = 3
	replayTimeout = 5 * time.Second
)

// A spell is one run of a machine's agent.
type spell struct {
	*machine
	ctx       context.Context
	agent     *agent.Agent
	wasOnline bool
	replays   atomic.Int32
	helpers   sync.WaitGroup
}

func (m *machine) chance(p float64) bool {
	if p == 0 {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.Dice.Chance(p)
}

func (m *machine) roll() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.Dice.Uint64()
}

// unpaced is for jobs that are not the drill's.
var unpaced scenario.Pace

func (m *machine) pace(job ident.Job) *scenario.Pace {
	if recorded := m.subfleet.job(job); recorded != nil {
		return &recorded.Pace
	}
	return &unpaced
}

func (m *machine) each(job ident.Job) bool { return m.pace(job).Each }

func (m *machine) piece(ctx context.Context, job ident.Job, task ident.Task, docs [][]byte, place int, run func()) {
	m.spend(ctx, m.pace(job).OfPiece(task, docs, place), run)
}

// spend waits for as long as some work takes this machine, and then runs the real function, unless ctx has ended.
func (m *machine) spend(ctx context.Context, work time.Duration, run func()) {
	for left := time.Duration(float64(work) / m.Speed); left > 0; left = m.spendUntilHalted(ctx, left) {
		if brake.Of(ctx).Wait(ctx) != nil {
			return
		}
	}
	if !m.frozen.Wait(ctx) {
		return
	}
	if throttle := m.subfleet.throttle; throttle != nil {
		throttle <- struct{}{}
		// Work that is halted must give up its place, since the work that it was halted for needs one.
		halt, leave := brake.Of(ctx), sync.OnceFunc(func() { <-throttle })
		defer leave()
		defer halt.Watch(leave)()
		if halt.IsOn() {
			leave()
		}
	}
	run()
}

// spendUntilHalted stops when the runner takes the work's core for something else, as real work would. It returns the time that is left.
func (m *machine) spendUntilHalted(ctx context.Context, work time.Duration) time.Duration {
	halt := brake.Of(ctx)
	running, stop := context.WithCancel(ctx)
	defer stop()
	defer halt.Watch(stop)()
	if halt.IsOn() {
		return work
	}
	return m.frozen.SpendSome(running, work)
}

// attempt runs the real function, and adds what the drill file says about the machine and the job.
func (m *machine) attempt(ctx context.Context, job ident.Job, task ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
	switch {
	case m.chance(m.conduct.Fail):
		return nil, exchange.Crashed, true
	case m.chance(m.conduct.Abandon):
		return nil, exchange.NoFailure, false
	}
	var result []byte
	var failure exchange.Failure
	pace := m.pace(job)
	if pace.InPieces(task) {
		result, failure = run()
	} else {
		m.spend(ctx, pace.Of(task), func() { result, failure = run() })
	}
	if ctx.Err() != nil {
		return nil, exchange.NoFailure, false
	}
	if failure != exchange.NoFailure || !m.chance(m.conduct.Lie) {
		return result, failure, true
	}
	if m.conduct.Collude {
		return SharedLie(result, pace.Dice.Stream(uint64(m.Class)).Stream(uint64(task))), failure, true
	}
	return OwnLie(len(result), m.subfleet.nextLie(job, task)), failure, true
}

// sent counts a request, and may send it a second time through another placer.
func (s *spell) sent(placer string, request wire.Request) {
	s.subfleet.requests.Add(1)
	if request.Bid.Want > 0 {
		s.cores.ask()
	}
	if len(request.Letters) == 0 || s.replays.Load() >= ReplaysAtOnce || !s.chance(s.conduct.Replay) {
		return
	}
	s.replays.Add(1)
	s.helpers.Go(func() {
		defer s.replays.Add(-1)
		others := slices.DeleteFunc(slices.Clone(s.agent.Placers()), func(addr string) bool { return addr == placer })
		if len(others) > 0 {
			placer = others[s.roll()%uint64(len(others))]
		}
		ctx, cancel := context.WithTimeout(s.ctx, replayTimeout)
		defer cancel()
		_ = s.agent.SendVia(ctx, placer, request) // a replay that goes unanswered is one more lost message
	})
}
