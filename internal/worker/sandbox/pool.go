package sandbox

import (
	"context"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/worker/tensorop"
)

const (
	// idleTime is how long a process waits for another call. Starting it again takes about a tenth of a second.
	idleTime = 30 * time.Second
	// maxIdleBytes bounds the memory of the processes that are left waiting when another starts.
	maxIdleBytes = 256 << 20
	// threadsEach covers those of a process, which has 6 to 9, and the one of its parent that waits for it.
	threadsEach = 10
)

// ProcessesWithin is how many have room in so many threads, of which zero is no limit.
func ProcessesWithin(threads int) int {
	if threads == 0 {
		return math.MaxInt
	}
	return threads / threadsEach
}

// A Pool keeps its modules' processes between calls. The zero value is ready, and it needs no closing.
type Pool struct {
	// Memory, if set, is the most that the processes may take together. It also bounds compiling, in which a few
	// crafted bytes can ask for any amount.
	Memory int64
	// Threads, if set, is the most that they may take together. Idle ones make way, and the caller bounds the busy ones.
	Threads int
	// Shed, if set, is asked to free so many bytes of what MakeWay was told of, when busy processes need them.
	Shed func(bytes int64)

	mu   sync.Mutex
	busy map[*process]*Module
	idle []idleProcess // The longest idle first.
	// alive counts the processes that have not exited, or are about to start.
	alive int
	// beside is the part of Memory that the parent holds for its tasks.
	beside int64
	// peak is the most that calls have lately taken together, as they did at peakAt.
	peak   int64
	peakAt time.Time
	// sweeping is set while a timer is due to end processes that have been idle too long, and watching while one is due to measure them.
	sweeping, watching bool
}

type idleProcess struct {
	*process
	module *Module
	since  time.Time
}

// take returns an idle process of the module that has served no other job: a model's back end, or for nil a sandbox.
// If there is none, it makes room for a new one.
func (pool *Pool) take(m *Module, job ident.Job, model *tensorop.Model) *process {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.endIf(func(p idleProcess) bool { return !p.isUsable() })
	var held int64
	for i, p := range slices.Backward(pool.idle) {
		if p.module == m && p.model == model && (p.job == job || p.job == ident.Job{}) {
			pool.idle = slices.Delete(pool.idle, i, i+1)
			return p.process
		}
		held += p.module.idleBytes()
	}
	pool.endIf(func(p idleProcess) bool {
		over := held > maxIdleBytes
		held -= p.module.idleBytes()
		return over
	})
	return nil
}

// start is startProcess, once the longest idle have given up the threads that a further process needs.
func (pool *Pool) start(ctx context.Context, s settings, stderr io.Writer) (*process, error) {
	var ended []*process
	pool.mu.Lock()
	pool.alive++
	pool.endIf(func(p idleProcess) bool {
		over := pool.alive-len(ended) > ProcessesWithin(pool.Threads)
		if over {
			ended = append(ended, p.process)
		}
		return over
	})
	pool.mu.Unlock()
	for _, p := range ended {
		<-p.exited
	}
	s.fewThreads = pool.Threads > 0
	p, err := startProcess(ctx, s, stderr)
	go func() {
		if err == nil {
			<-p.exited
		}
		pool.mu.Lock()
		defer pool.mu.Unlock()
		pool.alive--
	}()
	return p, err
}

// put takes back a process, which may be nil.
func (pool *Pool) put(m *Module, p *process) {
	if p == nil {
		return
	}
	usable := p.isUsable() && !m.retired.Load()
	if !usable {
		p.end()
	}
	pool.mu.Lock()
	defer pool.mu.Unlock()
	delete(pool.busy, p)
	if !usable {
		return
	}
	pool.idle = append(pool.idle, idleProcess{p, m, time.Now()})
	if !pool.sweeping {
		pool.sweeping = true
		time.AfterFunc(idleTime, pool.sweep)
	}
}

func (pool *Pool) endBackends(model *tensorop.Model) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.endIf(func(p idleProcess) bool { return p.model == model })
}

func (pool *Pool) sweep() {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.endIf(func(p idleProcess) bool { return time.Since(p.since) >= idleTime })
	pool.sweeping = len(pool.idle) > 0
	if pool.sweeping {
		time.AfterFunc(idleTime-time.Since(pool.idle[0].since), pool.sweep)
	}
}

// endIf asks about each idle process once, in order.
func (pool *Pool) endIf(unwanted func(idleProcess) bool) {
	pool.idle = slices.DeleteFunc(pool.idle, func(p idleProcess) bool {
		if !unwanted(p) {
			return false
		}
		p.kill()
		go p.end()
		return true
	})
}
