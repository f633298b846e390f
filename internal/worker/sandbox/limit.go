package sandbox

import (
	"context"
	"fmt"
	"sync"
	"time"

	"capline/internal/worker/brake"
)

// A time limit counts the processor time of the sandbox's process, on all of its threads. So a call is not ended because
// the machine slept, was stopped, or gave its cores to the volunteer's own programs. Where the system does not tell
// that time, the limit counts the time for which the worker was awake.
//
// It never counts more than one core's time. Borrowed cores waste some, and must not fail a call that fits on one.
const (
	// readEvery is the longest gap between two readings. In a longer one the worker did not run.
	readEvery = time.Second
	// longestStall is how long a process may go without any processor time while the worker runs.
	longestStall = 5 * time.Minute
)

var errStalled = fmt.Errorf("%w: its process did not run for %s", ErrBroken, longestStall)

type budgetKey struct{}

// WithBudget returns a context whose calls, made one after another, share one limit beside their own.
func WithBudget(ctx context.Context, limit time.Duration) context.Context {
	return context.WithValue(ctx, budgetKey{}, &budget{limit: limit})
}

type budget struct {
	limit, spent, last time.Duration
}

// A request is made of a process, which may take as long as limit over it.
type request func(p *process, limit time.Duration) ([]byte, error)

// call makes a request within its limit, and the context's budget, if it has one.
func (p *process) call(ctx context.Context, limit time.Duration, ask request) ([]byte, error) {
	shared, _ := ctx.Value(budgetKey{}).(*budget)
	if shared == nil {
		return ask(p, limit)
	}
	left := shared.limit - shared.spent
	shared.last = 0
	if left <= 0 {
		return nil, TimeError(shared.limit)
	}
	output, err := ask(p, min(limit, left))
	shared.spent, shared.last = shared.spent+p.lastUsed, p.lastUsed
	if left < limit && ranOut(ctx, err) {
		err = TimeError(shared.limit)
	}
	return output, err
}

// refund gives the context's budget, if it has one, what its last request took.
func refund(ctx context.Context) {
	if shared, _ := ctx.Value(budgetKey{}).(*budget); shared != nil {
		shared.spent, shared.last = shared.spent-shared.last, 0
	}
}

// A metered is a process as its meter sees it.
type metered interface {
	// processorTime fails where the system does not tell, and once the process has gone.
	processorTime() (_ time.Duration, ok bool)
	setFrozen(frozen bool)
	kill()
}

// A meter ends a process when a request has had its time, and keeps it frozen while a brake is on.
type meter struct {
	process metered
	limit   time.Duration
	brake   *brake.Brake
	unwatch func()

	mu    sync.Mutex
	timer *time.Timer
	// wait is what the timer was last set to, at setAt, and reading is the clock's last.
	wait, reading, used, stalled time.Duration
	setAt                        time.Time
	// resting is set while the process waits for a back end.
	stopped, frozen, resting bool
	verdict                  error
}

func startMeter(p metered, limit time.Duration, b *brake.Brake) *meter {
	m := &meter{process: p, limit: limit, brake: b, wait: min(limit, readEvery), setAt: time.Now()}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reading, _ = p.processorTime()
	m.timer = time.AfterFunc(m.wait, m.check)
	m.unwatch = b.Watch(func() { go m.check() })
	if b.IsOn() {
		go m.check()
	}
	return m
}

// count adds the time since the last reading. What passed beyond the timer's wait, the worker was not awake for.
func (m *meter) count() {
	awake := min(time.Since(m.setAt), m.wait)
	switch now, ok := m.process.processorTime(); {
	case m.frozen || m.resting:
	case !ok:
		m.used += awake
	case now == m.reading:
		m.stalled += awake
	default:
		m.used, m.reading, m.stalled = m.used+min(now-m.reading, time.Since(m.setAt)), now, 0
	}
}

func (m *meter) check() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stopped || m.verdict != nil {
		return
	}
	m.count()
	switch {
	case m.used >= m.limit:
		m.verdict = TimeError(m.limit)
	case m.stalled >= longestStall:
		m.verdict = errStalled
	default:
		// It freezes again at each reading, since a shell's fg wakes the whole family.
		if on := m.brake.IsOn(); on || m.frozen {
			m.frozen = on
			m.process.setFrozen(on)
		}
		m.wait, m.setAt = min(max(m.limit-m.used, readEvery/100), readEvery), time.Now()
		m.timer.Reset(m.wait)
		return
	}
	m.process.kill()
}

// rest stops counting, and returns the time that is left.
func (m *meter) rest() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.count()
	m.resting = true
	return max(m.limit-m.used, time.Millisecond)
}

// resume adds what a back end took meanwhile.
func (m *meter) resume(charged time.Duration) {
	m.mu.Lock()
	m.used, m.resting, m.setAt = m.used+charged, false, time.Now()
	m.mu.Unlock()
	m.check()
}

// stop returns the time used, and why the meter has ended the process, if it has.
func (m *meter) stop() (time.Duration, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stopped = true
	m.timer.Stop()
	m.unwatch()
	m.count()
	if m.frozen { // Its answer was on the way.
		m.process.setFrozen(false)
	}
	return m.used, m.verdict
}
