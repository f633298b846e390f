package function

import (
	"crypto/sha256"
	"runtime/debug"
	"slices"
	"time"

	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

const (
	// cachedModules bounds a Loader that has no Memory. One that has is bounded by that, and by mostModules.
	cachedModules, mostModules = 32, 256
	// cacheShare is the part of Loader.Memory that modules may keep, unless they are running or were used last.
	cacheShare = 4
	// keepModules is how long a Loader with a Memory keeps a module that no task uses.
	keepModules = 10 * time.Minute
	expireEvery = 30 * time.Second
	// claimModules is how long after its last use a module that came back keeps further tasks from starting.
	claimModules = time.Minute
)

// A cacheKey has all that a module's start may depend on.
type cacheKey struct {
	hash      spec.Hash
	memoryMiB uint32
	data      spec.Data
	dataPath  string
	params    spec.Hash
}

type cacheSlot struct {
	key cacheKey
	// cameBack is set for a module that was dropped, and then needed again.
	cameBack bool
	// The Loader's lock guards these. counted is nil until the module has been opened.
	usedAt  time.Time
	counted *sandbox.Module
	// turn is a lock that a waiter can give up on. It guards the rest.
	turn        chan struct{}
	module      *sandbox.Module
	description description
}

// slot finds or makes a module's place in the cache.
func (l *Loader) slot(key cacheKey) *cacheSlot {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pool == nil {
		l.pool = &sandbox.Pool{Memory: l.Memory, Threads: l.Threads, Shed: l.shed}
	}
	var slot *cacheSlot
	if i := slices.IndexFunc(l.recent, func(s *cacheSlot) bool { return s.key == key }); i >= 0 {
		slot = l.recent[i]
		l.recent = slices.Delete(l.recent, i, i+1)
	} else {
		slot = &cacheSlot{key: key, cameBack: slices.Contains(l.dropped, key), turn: make(chan struct{}, 1)}
		l.dropped = slices.DeleteFunc(l.dropped, func(other cacheKey) bool { return other == key })
	}
	if len(l.recent) == mostModules || len(l.recent) == cachedModules && l.Memory == 0 {
		oldest := l.recent[0]
		l.dropIf(func(s *cacheSlot) bool { return s == oldest })
	}
	slot.usedAt, l.recent = time.Now(), append(l.recent, slot)
	if l.Memory > 0 && !l.expiring {
		l.expiring = true
		time.AfterFunc(expireEvery, l.expire)
	}
	return slot
}

// count follows the opening of a slot's module.
func (l *Loader) count(slot *cacheSlot) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.Contains(l.recent, slot) {
		slot.counted, l.bytes = slot.module, l.bytes+slot.module.Bytes()
	}
}

// dropIf asks about each slot once, from the one used longest ago. Tasks may go on using a module that is dropped.
func (l *Loader) dropIf(unwanted func(*cacheSlot) bool) {
	l.recent = slices.DeleteFunc(l.recent, func(s *cacheSlot) bool {
		if !unwanted(s) {
			return false
		}
		if s.counted != nil {
			l.bytes -= s.counted.Bytes()
			s.counted.Retire()
			l.dropped = append(l.dropped[max(0, len(l.dropped)+1-mostModules):], s.key)
		}
		return true
	})
}

func (l *Loader) expire() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropIf(func(s *cacheSlot) bool {
		// A download or a call may take longer than a module is kept.
		if len(s.turn) > 0 || s.counted != nil && s.counted.HasProcesses() {
			s.usedAt = time.Now()
		}
		return time.Since(s.usedAt) >= keepModules
	})
	l.expiring = len(l.recent) > 0
	if l.expiring {
		time.AfterFunc(expireEvery, l.expire)
	}
}

// Forget drops the modules that read some data.
func (l *Loader) Forget(data spec.Data) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropIf(func(s *cacheSlot) bool { return s.key.data == data })
}

// Dropped reports that a function's module was loaded with some parameters, and would have to be compiled again.
func (l *Loader) Dropped(s spec.Spec, params []byte) bool {
	s, hash := s.WithDefaults(), sha256.Sum256(params)
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.dropped, func(key cacheKey) bool {
		return key == cacheKey{s.Module, s.MemoryMiB, s.Data, key.dataPath, hash}
	})
}

// Bytes is the part of Memory that its modules take.
func (l *Loader) Bytes() int64 {
	if l.Memory == 0 {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bytes
}

// Claimed is the part of Bytes that a further task must leave. A module that came back stays in room that is set aside
// for calls, and goes when they touch it. So no task waits for one that is long unused, as its job may have ended.
func (l *Loader) Claimed(wanted func(spec.Hash) bool) int64 {
	if l.Memory == 0 {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	claimed := l.bytes
	for _, s := range l.recent {
		if s.cameBack && s.counted != nil && time.Since(s.usedAt) >= claimModules && !wanted(s.key.hash) {
			claimed -= s.counted.Bytes()
		}
	}
	return claimed
}

// Overhead estimates what a task of the function takes of Memory beyond its limit: its process, and a module that has yet to be loaded.
func (l *Loader) Overhead(s spec.Spec) int64 {
	if l.Memory == 0 || s.IsBuiltIn() {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, slot := range l.recent {
		if slot.key.hash == s.Module && slot.counted != nil {
			return slot.counted.Overhead()
		}
	}
	return spec.MaxModuleBytes + sandbox.LeastOverhead
}

// MakeWay drops idle modules and processes that no longer fit. The caller holds own bytes of Memory itself, and its tasks
// leave free bytes for modules. Those that are running stay. MakeWay returns the bytes of the modules that it dropped.
func (l *Loader) MakeWay(own, free int64, running func(spec.Hash) bool) (dropped int64) {
	if l.Memory == 0 {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.recent) == 0 {
		return 0
	}
	before, last, unused := l.bytes, l.recent[len(l.recent)-1], l.pool.Unused()-own
	l.dropIf(func(s *cacheSlot) bool {
		unwanted := l.bytes > free || l.bytes > l.Memory/cacheShare && s != last
		// Jobs take turns, so the module used longest ago is often the next. Compiling it at each turn would leave no time
		// for tasks, so it may stay in room that is set aside for calls and that they do not touch.
		if unwanted && s.cameBack {
			unwanted = l.bytes > unused
		}
		return unwanted && s.counted != nil && !running(s.key.hash)
	})
	l.own = own
	l.pool.MakeWay(own + l.bytes)
	return before - l.bytes
}

// shed gives idle modules' memory back to the system, when a call or a compiler takes so many bytes that they had.
func (l *Loader) shed(bytes int64) {
	l.mu.Lock()
	before := l.bytes
	l.dropIf(func(s *cacheSlot) bool {
		return before-l.bytes < bytes && s.counted != nil && len(s.turn) == 0 && !s.counted.HasProcesses()
	})
	dropped := l.bytes < before
	l.pool.MakeWay(l.own + l.bytes)
	l.mu.Unlock()
	if dropped {
		debug.FreeOSMemory()
	}
}
