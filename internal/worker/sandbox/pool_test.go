package sandbox

import (
	"testing"

	"capline/internal/lab/functiontest"
	"capline/internal/proto/ident"
)

func TestIdleProcessesGiveUpTheirThreadsToAFurtherOne(t *testing.T) {
	t.Parallel()
	pool := &Pool{Threads: 3 * threadsEach}
	m := must(pool.Open(t.Context(), functiontest.Tiny{}.Assemble(), usual, patience))
	defer m.Retire()
	seen := map[*process]bool{}
	for job := range byte(8) {
		must(m.Call(t.Context(), ident.Job{1 + job}, patience, Run, nil))
		for _, p := range pool.idleNow() {
			seen[p.process] = true
		}
		if idle := len(pool.idleNow()); idle > 3 {
			t.Fatalf("after %d jobs it has %d processes, with threads for three", 1+job, idle)
		}
	}
	if len(seen) <= 3 {
		t.Errorf("eight jobs had only %d processes", len(seen))
	}
}
