package function

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"capline/internal/lab/functiontest"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

func TestAModuleGoesWhenItsRoomIsNeededOrItIsLongUnusedButNeverWhileItRuns(t *testing.T) {
	loader, wasm := &Loader{Memory: 384 << 20}, functiontest.Tiny{Text: `{"abi": 1}`}.Assemble()
	load := func() *cacheSlot {
		if _, err := loader.Load(t.Context(), ModuleSpec(wasm), func(context.Context) ([]byte, error) { return wasm, nil }); err != nil {
			t.Fatal(err)
		}
		return loader.recent[0]
	}
	running, idle := func(spec.Hash) bool { return true }, func(spec.Hash) bool { return false }

	slot := load()
	if loader.MakeWay(0, 0, running); loader.Bytes() == 0 {
		t.Fatal("a running module was dropped")
	}
	if loader.MakeWay(0, 0, idle); loader.Bytes() > 0 || slot.module.HasProcesses() {
		t.Fatal("an idle module, or its process, kept memory that a task needs")
	}

	slot = load()
	slot.usedAt = time.Now().Add(-keepModules)
	if loader.expire(); loader.Bytes() == 0 {
		t.Fatal("a module expired while it had a process")
	}
	if loader.MakeWay(loader.Memory, loader.Memory, idle); slot.module.HasProcesses() {
		t.Fatal("an idle process kept memory that the worker holds")
	}
	slot.usedAt = time.Now().Add(-keepModules)
	if loader.expire(); loader.Bytes() > 0 {
		t.Fatal("an unused module did not expire")
	}
}

func TestModulesThatTakeTurnsStayWhileTheirRoomIsOnlySetAside(t *testing.T) {
	loader, fetches := &Loader{Memory: 384 << 20}, 0
	idle := func(spec.Hash) bool { return false }
	for turn := range 12 {
		wasm := functiontest.Tiny{Text: `{"abi": 1}` + strings.Repeat(" ", turn%3)}.Assemble()
		if _, err := loader.Load(t.Context(), ModuleSpec(wasm), func(context.Context) ([]byte, error) { fetches++; return wasm, nil }); err != nil {
			t.Fatal(err)
		}
		loader.MakeWay(0, 0, idle)
	}
	if fetches > 6 {
		t.Errorf("three modules were compiled %d times", fetches)
	}
	if loader.MakeWay(loader.Memory, 0, idle); loader.Bytes() > 0 {
		t.Error("they kept memory that is really in use")
	}
}

func TestDozensOfModulesThatFitAreCompiledOnce(t *testing.T) {
	const modules = cachedModules + 1
	loader, fetches := &Loader{Memory: 4 << 30}, 0
	for turn := range 2 * modules {
		wasm := functiontest.Tiny{Text: `{"abi": 1}` + strings.Repeat(" ", turn%modules)}.Assemble()
		if _, err := loader.Load(t.Context(), ModuleSpec(wasm), func(context.Context) ([]byte, error) { fetches++; return wasm, nil }); err != nil {
			t.Fatal(err)
		}
	}
	if fetches != modules {
		t.Errorf("%d compiles in %d turns", fetches, 2*modules)
	}
}

func TestModulesThatTakeLongTurnsStayToo(t *testing.T) {
	loader, fetches := &Loader{Memory: 384 << 20}, 0
	wasm := functiontest.Tiny{Text: `{"abi": 1}`}.Assemble()
	for range 4 {
		if _, err := loader.Load(t.Context(), ModuleSpec(wasm), func(context.Context) ([]byte, error) { fetches++; return wasm, nil }); err != nil {
			t.Fatal(err)
		}
		loader.recent[0].usedAt = time.Now().Add(-100 * time.Second) // as when two dozen others were compiled since
		loader.MakeWay(0, 0, func(spec.Hash) bool { return false })
	}
	if fetches > 2 {
		t.Errorf("%d compiles in 4 turns", fetches)
	}
}

// The call never returns, so the pool has as long as it takes to notice.
func TestAnIdleModuleGoesWhileACallNeedsItsRoom(t *testing.T) {
	loader := &Loader{Memory: 384 << 20}
	idle := functiontest.Tiny{Text: `{"abi": 1}`}.Assemble()
	must(loader.Load(t.Context(), ModuleSpec(idle), serving(idle)))
	module := must(loader.pool.Open(t.Context(), functiontest.Tiny{Code: "\x03\x40\x0c\x00\x0b"}.Assemble(), sandbox.Options{MemoryLimit: 1 << 20}, time.Hour))
	loader.MakeWay(loader.Memory-1<<20, loader.Memory, func(spec.Hash) bool { return false })
	if loader.Dropped(ModuleSpec(idle), nil) {
		t.Fatal("it went before any call")
	}
	var call sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer call.Wait()
	defer stop()
	call.Go(func() { _, _ = module.Call(ctx, ident.Job{}, time.Hour, sandbox.Run, nil) })
	for began := time.Now(); !loader.Dropped(ModuleSpec(idle), nil); time.Sleep(time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("it kept its room")
		}
	}
}

func TestAModuleThatCameBackAndIsLongUnusedKeepsNoTaskWaiting(t *testing.T) {
	loader := &Loader{Memory: 384 << 20}
	wasm := functiontest.Tiny{Text: `{"abi": 1}`}.Assemble()
	idle, wanted := func(spec.Hash) bool { return false }, func(spec.Hash) bool { return true }
	for range 2 {
		loader.MakeWay(0, 0, idle)
		must(loader.Load(t.Context(), ModuleSpec(wasm), serving(wasm)))
	}
	loader.recent[0].usedAt = time.Now().Add(time.Hour) // so that no pause of the test ages it
	if all := loader.Bytes(); all == 0 || loader.Claimed(idle) != all {
		t.Errorf("a module that takes turns claims %d of its %d bytes", loader.Claimed(idle), all)
	}
	loader.recent[0].usedAt = time.Now().Add(-claimModules)
	if loader.Claimed(idle) != 0 || loader.Claimed(wanted) != loader.Bytes() {
		t.Errorf("long unused, it claims %d bytes, and %d once a task wants it", loader.Claimed(idle), loader.Claimed(wanted))
	}
}

func TestAModuleIsDroppedOnlyForTheParametersThatItHad(t *testing.T) {
	loader, module := new(Loader), functiontest.Tiny{Text: `{"abi": 1}`}.Assemble()
	must(loader.Load(t.Context(), ModuleSpec(module), serving(module)))
	loader.Forget(spec.Data{})
	if own, other := loader.Dropped(ModuleSpec(module), nil), loader.Dropped(ModuleSpec(module), []byte("a prompt")); !own || other {
		t.Errorf("it counts as dropped for its own parameters: %t, and for others: %t", own, other)
	}
}
