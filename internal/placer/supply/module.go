package supply

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// moduleBytes bounds the kept modules. Every machine that joins a job asks for the same one.
const moduleBytes = 128 << 20

type moduleCache struct {
	reading singleflight.Group

	mu    sync.Mutex
	kept  []keptModule // oldest first
	bytes int
}

type keptModule struct {
	key  string
	wasm []byte
}

// Module returns a job's WASI module, checked against its hash. The caller must not change it.
func (s *Supply) Module(ctx context.Context, job ident.Job, hash ident.Hash) ([]byte, error) {
	key := pack.Modules.Key(job, hash)
	if wasm := s.modules.get(key); wasm != nil {
		return wasm, nil
	}
	var wasm []byte
	err := s.singles.run(ctx, func(context.Context) error {
		read, err, _ := s.modules.reading.Do(key, func() (any, error) { return s.readModule(job, hash) })
		wasm, _ = read.([]byte)
		return err
	})
	return wasm, err
}

func (s *Supply) readModule(job ident.Job, hash ident.Hash) ([]byte, error) {
	key := pack.Modules.Key(job, hash)
	if wasm := s.modules.get(key); wasm != nil {
		return wasm, nil
	}
	ctx, cancel := headway.Within(s.ctx, storeTimeout)
	defer cancel()
	wasm, err := pack.Modules.Read(ctx, s.store, job, hash)
	if errors.Is(err, blob.ErrNotFound) && !s.needsModule(job, hash) {
		return nil, errNoSuchModule
	} else if err != nil {
		return nil, err
	}
	if sha256.Sum256(wasm) != hash {
		return nil, fmt.Errorf("blob %s is damaged: restore it from a backup", key)
	}
	s.modules.keep(key, wasm)
	return wasm, nil
}

var errNoSuchModule = fmt.Errorf("the job has no such module: %w", blob.ErrNotFound)

// needsModule tells a module that the store has lost from one that a machine made up.
func (s *Supply) needsModule(job ident.Job, hash ident.Hash) bool {
	for _, in := range *s.inputs.Load() {
		if in.job.ID == job && in.module == hash && hash != (ident.Hash{}) {
			return true
		}
	}
	return false
}

func (c *moduleCache) get(key string) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.kept, func(m keptModule) bool { return m.key == key }); i >= 0 {
		return c.kept[i].wasm
	}
	return nil
}

func (c *moduleCache) keep(key string, wasm []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept, c.bytes = append(c.kept, keptModule{key, wasm}), c.bytes+cap(wasm)
	for c.bytes > moduleBytes {
		c.bytes -= cap(c.kept[0].wasm)
		c.kept = slices.Delete(c.kept, 0, 1)
	}
}
