package agent

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
	"capline/internal/worker/runner"
	"capline/internal/worker/scratch"
)

// The runner's tests cover when it changes modules. This one covers what a bid then says.
func TestWhileAModuleCompilesAgainABidHoldsNothingAheadAndPutsJobsOffWithoutBlame(t *testing.T) {
	t.Parallel()
	loader := &function.Loader{Memory: 4 << 30}
	a := &Agent{log: silent, config: Config{Cores: 2, Memory: 4 << 30, Loader: loader}}
	a.assemble()
	ctx, stop := context.WithCancel(t.Context())
	a.loop.Ctx, a.loop.Advance = ctx, func(moment) {}
	t.Cleanup(a.loop.Wait)
	var tasks []*runner.Task
	for n := range 3 { // Each module drives out the one before.
		loader.MakeWay(0, 0, func(spec.Hash) bool { return false })
		wasm := functiontest.Tiny{Text: `{"abi": 1}` + strings.Repeat(" ", n)}.Assemble()
		tasks = append(tasks, &runner.Task{Job: ident.Job{byte(n + 1)}, Function: function.ModuleSpec(wasm), Record: scratch.New()})
		must.Get(loader.Load(t.Context(), tasks[n].Function, func(context.Context) ([]byte, error) { return wasm, nil }))
		// A run reaches the loader without the loop's lock, and its module then no longer counts as dropped.
		// The loader refuses an unknown format before that, so the bid is the same however far the runs have come.
		tasks[n].Function.Format = 99
	}
	a.loop.Lock()
	defer a.loop.Unlock()
	defer stop() // The runs wait for the lock, and then find that the machine has ended, since their tasks have no holder.
	a.link, a.pace.task, a.pace.record = new(link), time.Millisecond, 1
	if a.reviewShunned(); a.need(0).want <= a.config.Cores || len(a.shunned) > 0 {
		t.Fatalf("at first it wants %d tasks, and leaves out %v", a.need(0).want, a.shunned)
	}
	a.runner.Enqueue(tasks[0])
	a.runner.Enqueue(tasks[1])
	a.runner.StartTasks()
	a.reviewShunned()
	bid := exchange.Request{Shunned: a.shunned}
	if a.need(0).want > 0 || !slices.Equal(bid.Shunned, []ident.Job{{}, tasks[1].Job, tasks[0].Job}) || len(bid.Failing()) > 0 {
		t.Errorf("it wants %d tasks, leaves out %v, and says that %v fail", a.need(0).want, bid.Shunned, bid.Failing())
	}
}
