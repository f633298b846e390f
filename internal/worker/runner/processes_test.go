package runner

import (
	"context"
	"sync"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

func TestNoMoreCallsRunThanTheLimitOnThreadsHasRoomFor(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var calls, most int
	count := func(change int) {
		mu.Lock()
		defer mu.Unlock()
		calls += change
		most = max(most, calls)
	}
	m := newBench(t.Context(), Config{Cores: 8, Loader: &function.Loader{Threads: 30}, Piece: func(_ context.Context, _ ident.Job, _ ident.Task, _ [][]byte, _ int, run func()) {
		count(1)
		defer count(-1)
		time.Sleep(20 * time.Millisecond) // so that calls overlap if they may
		run()
	}})
	m.wasm = functiontest.Tiny{Text: `{"abi": 1, "each": true}`}.Assemble()
	terms, program, err := m.config.Loader.LoadNew(t.Context(), function.ModuleSpec(m.wasm), m.wasm, function.DataFile{}, nil)
	must.Get(0, err)
	for _, groups := range []int{1, 5} {
		var all []*held
		for range groups {
			s := newSample(1, 1, 1, 1, 1, 1)
			s.function = terms
			all = append(all, m.give(s))
		}
		for _, h := range all {
			h.check(t, program)
		}
	}
	if m.checkAllIsFree(t); most > 3 {
		t.Errorf("%d calls ran at once, with threads for three", most)
	}
}
