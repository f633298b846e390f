package sandbox

import (
	"fmt"
	"time"
)

// A module's limit bounds its linear memory, but not its process. That also holds the image of each page that a call
// writes, a copy of any data that it writes, and the call stack. So a pool measures its processes while they work.
const (
	// watchEvery is about as long as a process takes to touch 16 MiB of new memory.
	watchEvery = 10 * time.Millisecond
	// keptFree is the part of Pool.Memory that is left for the parent's own needs, and for what comes between two measurements.
	keptFree = 64 << 20
)

var errCrowdedOut = fmt.Errorf("%w: its process took more than its limit, when the machine had none to spare", ErrNoRoom)

// SetMemory changes Memory while the pool is in use.
func (pool *Pool) SetMemory(memory int64) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.Memory = memory
}

func (pool *Pool) memory() int64 {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	return pool.Memory
}

// MakeWay notes how much of Memory the parent now holds, and ends the idle processes that do not fit beside that.
func (pool *Pool) MakeWay(beside int64) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.beside = beside
	over := LeastOverhead + beside - pool.Memory
	for _, p := range pool.idle {
		over += p.module.idleBytes() + p.module.options.DataBytes
	}
	if over > 0 && len(pool.busy) == 0 {
		pool.endIdle(LeastOverhead)
	}
}

// Unused is the part of Memory that no call has lately touched, whatever their limits allow.
func (pool *Pool) Unused() int64 {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	return pool.Memory - keptFree - pool.peak
}

// watch counts a process as busy, until it is put back.
func (pool *Pool) watch(p *process, m *Module) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if pool.Memory == 0 {
		return
	}
	if pool.busy == nil {
		pool.busy = map[*process]*Module{}
	}
	pool.busy[p], p.watcher = m, pool
	pool.keepWatching()
}

func (pool *Pool) keepWatching() {
	if !pool.watching {
		pool.watching = true
		time.AfterFunc(watchEvery, pool.measure)
	}
}

// setFrozen lets the watch rest too, since its timer would drain a battery.
func (p *process) setFrozen(frozen bool) {
	p.suspend(frozen)
	p.frozen.Store(frozen)
	if pool := p.watcher; pool != nil && !frozen {
		pool.mu.Lock()
		defer pool.mu.Unlock()
		pool.keepWatching()
	}
}

// measure keeps the pool within its memory. Idle processes go first, then what the parent can shed, and then a busy one.
func (pool *Pool) measure() {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.watching = !pool.isFrozen()
	if !pool.watching {
		return
	}
	time.AfterFunc(watchEvery, pool.measure)
	over, greediest := pool.endIdle(keptFree)
	if over > 0 && pool.Shed != nil {
		pool.mu.Unlock()
		pool.Shed(over)
		pool.mu.Lock()
		over, greediest = pool.endIdle(keptFree)
	}
	if over > 0 && greediest != nil {
		greediest.crowdedOut.Store(true)
		greediest.kill()
	}
}

// isFrozen reports that no process can grow.
func (pool *Pool) isFrozen() bool {
	for p := range pool.busy {
		if !p.frozen.Load() {
			return false
		}
	}
	return true
}

// endIdle ends the idle processes that do not fit. It returns the excess that is left, and the process furthest past its limit.
func (pool *Pool) endIdle(margin int64) (over int64, greediest *process) {
	over, data := margin+pool.beside-pool.Memory, map[string]bool{}
	count := func(p *process, m *Module) int64 {
		if path := m.options.DataPath; !data[path] {
			data[path], over = true, over+m.options.DataBytes
		}
		taken := p.memory()
		over += taken
		return taken
	}
	var most, calls int64
	for p, m := range pool.busy {
		before := over
		if excess := count(p, m) - int64(m.options.MemoryLimit) - p.overhead.Load(); excess > most {
			greediest, most = p, excess
		}
		if p.isStarted.Load() {
			calls += over - before
		}
	}
	if calls >= pool.peak || time.Since(pool.peakAt) > idleTime {
		pool.peak, pool.peakAt = calls, time.Now()
	}
	for _, p := range pool.idle {
		count(p.process, p.module)
	}
	pool.endIf(func(p idleProcess) bool {
		unwanted := over > 0
		if unwanted {
			over -= p.memory()
		}
		return unwanted
	})
	return over, greediest
}

// memory is what the process has for itself, where the system tells.
func (p *process) memory() int64 { return privateBytes(p.command.Process.Pid) + p.imageBytes.Load() }
