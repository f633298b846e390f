package function

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"sync"

	"capline/internal/proto/spec"
)

// cachedModules bounds a Loader's memory. A compiled Go module takes about
// 10 MiB, and a volunteer may serve dozens of jobs in turn.
const cachedModules = 32

// Fetch returns the bytes of a job's WASI module. It need not verify them.
type Fetch func(ctx context.Context) ([]byte, error)

// Loader turns specs into programs, and keeps the modules that it used last
// compiled. The zero value is ready, and is safe for concurrent use. Neither a
// Loader nor a Program needs closing.
type Loader struct {
	// Stderr, if set, receives what modules print there. That may quote
	// documents, so set it only on the customer's own machine.
	Stderr io.Writer
	// Vet, if set, may refuse a module before it is compiled. Set it wherever
	// modules are someone else's: see Trial.
	Vet func(ctx context.Context, wasm []byte) error

	mu     sync.Mutex
	recent []*cacheSlot // most recently used last
}

type cacheSlot struct {
	hash spec.Hash
	// turn is a lock that a waiter can give up on. It guards module.
	turn   chan struct{}
	module *compiledModule
}

// ModuleSpec returns the spec that pins the given WASI module, at the default
// limits.
func ModuleSpec(wasm []byte) spec.Spec {
	return spec.Spec{Module: sha256.Sum256(wasm)}.WithDefaults()
}

// Load returns the program that s names. It calls fetch only for a module that
// is not in the cache, and never for the built-in. Failures are not cached.
func (l *Loader) Load(ctx context.Context, s spec.Spec, fetch Fetch) (Program, error) {
	if err := s.Validate(); err != nil {
		return nil, err
	}
	if s.IsBuiltIn() {
		return builtIn{s.WithDefaults()}, nil
	}
	s = s.WithDefaults()
	slot := l.slot(s.Module)
	select {
	case slot.turn <- struct{}{}:
		defer func() { <-slot.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if slot.module == nil {
		wasm, err := fetch(ctx)
		if err != nil {
			return nil, fmt.Errorf("fetching the function's module: %w", err)
		}
		if sha256.Sum256(wasm) != s.Module {
			return nil, ErrWrongModule
		}
		if l.Vet != nil {
			if err := l.Vet(ctx, wasm); err != nil {
				return nil, err
			}
		}
		if slot.module, err = compile(ctx, wasm, s, l.Stderr); err != nil {
			return nil, err
		}
	}
	return newModuleProgram(s, slot.module.description, sandbox{slot.module, s, l.Stderr}), nil
}

// slot finds or makes hash's place in the cache. An evicted module is only
// dropped, since tasks may still be using it: wazero unmaps its code once the
// collector finds it unreachable.
func (l *Loader) slot(hash spec.Hash) *cacheSlot {
	l.mu.Lock()
	defer l.mu.Unlock()
	var slot *cacheSlot
	if i := slices.IndexFunc(l.recent, func(s *cacheSlot) bool { return s.hash == hash }); i >= 0 {
		slot = l.recent[i]
		l.recent = slices.Delete(l.recent, i, i+1)
	} else {
		slot = &cacheSlot{hash: hash, turn: make(chan struct{}, 1)}
	}
	if len(l.recent) == cachedModules {
		l.recent = slices.Delete(l.recent, 0, 1)
	}
	l.recent = append(l.recent, slot)
	return slot
}
