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
	"capline/internal/proto/wire"
	"capline/internal/worker/function"
)

// crowdedAgent has run a task of each of three jobs, and has kept only the last one's module. It has no timers, since its context has ended.
func crowdedAgent(t *testing.T) (a *Agent, tasks []*task, modules [][]byte) {
	ended, end := context.WithCancel(t.Context())
	end()
	a = &Agent{ctx: ended, born: time.Now(), config: Config{Loader: &function.Loader{Memory: 4 << 30}}}
	for n := range 3 {
		a.config.Loader.MakeWay(0, 0, func(spec.Hash) bool { return false })
		wasm := functiontest.Tiny{Text: `{"abi": 1}` + strings.Repeat(" ", n)}.Assemble()
		tasks, modules = append(tasks, &task{job: ident.Job{byte(n + 1)}, function: function.ModuleSpec(wasm)}), append(modules, wasm)
		loadFromPlacer(t, a, tasks[n], wasm)
	}
	return a, tasks, modules
}

func loadFromPlacer(t *testing.T, a *Agent, of *task, wasm []byte) {
	loading, loaded := context.WithCancel(t.Context())
	defer loaded()
	go func() {
		for ; loading.Err() == nil; time.Sleep(time.Millisecond) {
			a.change(func() { _ = a.takeModule(&wire.Piece{Job: of.job, Size: uint32(len(wasm)), Data: wasm}) })
		}
	}()
	r := &run{agent: a, ctx: t.Context(), task: of}
	a.change(func() { r.compilesAgain = a.takeTurn(of) })
	must.Get(0, r.load())
}

func TestAMachineThatCompilesAModuleAgainPutsOffTheJobsWhoseModulesItLacks(t *testing.T) {
	t.Parallel()
	a, tasks, modules := crowdedAgent(t)
	if a.change(a.reviewShunned); len(a.shunned) > 0 {
		t.Fatalf("having compiled each module once, it leaves out %v", a.shunned)
	}
	loadFromPlacer(t, a, tasks[0], modules[0])
	a.change(a.reviewShunned)
	if bid := (exchange.Request{Shunned: a.shunned}); !slices.Equal(bid.Shunned, []ident.Job{{}, tasks[1].job}) || len(bid.Failing()) > 0 {
		t.Errorf("it leaves out %v, and says that %v fail", bid.Shunned, bid.Failing())
	}
}

func TestAMachineHoldsNothingAheadWhileItChangesModules(t *testing.T) {
	t.Parallel()
	a, tasks, _ := crowdedAgent(t)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.config.Cores, a.config.Memory, a.link, a.busy, a.pace.task = 1, 4<<30, new(link), 1, time.Millisecond
	if a.need(0).want == 0 {
		t.Fatal("it holds nothing ahead with its modules loaded")
	}
	if a.takeTurn(tasks[0]); a.need(0).want > 0 {
		t.Error("it asks for more while it compiles")
	}
	a.noteCompiling(-1, a.now())
	if a.queue = tasks[1:2]; a.need(0).want > 0 {
		t.Error("it asks for more with a task in hand whose module it has dropped")
	}
}

func TestJobsArePutOffForAMultipleOfTheCompilingOrUntilTheMachineIsIdle(t *testing.T) {
	t.Parallel()
	a, _, _ := crowdedAgent(t)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.link = new(link)
	for name, step := range map[string]struct {
		at, workedAt moment
		putOff       int
	}{
		"at work":          {21 * time.Second, 21 * time.Second, 2},
		"at work for long": {23 * time.Second, 23 * time.Second, 0},
		"between tasks":    {15 * time.Second, 14500 * time.Millisecond, 2},
		"idle":             {15 * time.Second, 13 * time.Second, 0},
	} {
		// Two cores compile from 7 s to 10 s between them.
		for i, change := range []int{1, 1, -1, -1} {
			a.noteCompiling(change, time.Duration(7+i)*time.Second)
		}
		a.workedAt = step.workedAt
		if a.reviewTurns(step.at); len(a.putOff(exchange.MaxShunned)) != step.putOff {
			t.Errorf("%s, it puts off %v", name, a.putOff(exchange.MaxShunned))
		}
		a.reviewTurns(time.Hour)
	}
}

func TestAPauseOrAnOutageDuringACompilePutsNoJobOffForLonger(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		link   *link
		every  time.Duration
		putOff int
	}{
		"compiling":      {new(link), turnsIdle / 4, 2},
		"paused":         {new(link), 90 * time.Second, 0},
		"with no placer": {nil, turnsIdle / 4, 0},
	} {
		a, _, _ := crowdedAgent(t)
		a.mu.Lock()
		a.link, a.busy = test.link, 1
		a.noteCompiling(1, 0)
		for now := test.every; now < 90*time.Second; now += test.every {
			a.reviewTurns(now)
		}
		a.noteCompiling(-1, 90*time.Second)
		if a.reviewTurns(100 * time.Second); len(a.putOff(exchange.MaxShunned)) != test.putOff {
			t.Errorf("10 s after 90 s %s, it puts off %v", name, a.putOff(exchange.MaxShunned))
		}
		a.mu.Unlock()
	}
}
