package runner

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
	"capline/internal/worker/loop"
)

// crowdedRunner has run a task of each of three jobs, and has kept only the last one's module. It has no timers, since its context has ended.
func crowdedRunner(t *testing.T) (m *bench, tasks []*Task, modules [][]byte) {
	ended, end := context.WithCancel(t.Context())
	end()
	m = newBench(ended, Config{Loader: &function.Loader{Memory: 4 << 30}})
	for n := range 3 {
		m.config.Loader.MakeWay(0, 0, func(spec.Hash) bool { return false })
		wasm := functiontest.Tiny{Text: `{"abi": 1}` + strings.Repeat(" ", n)}.Assemble()
		tasks, modules = append(tasks, &Task{Job: ident.Job{byte(n + 1)}, Function: function.ModuleSpec(wasm)}), append(modules, wasm)
		loadFromPlacer(t, m, tasks[n], wasm)
	}
	return m, tasks, modules
}

func loadFromPlacer(t *testing.T, m *bench, of *Task, wasm []byte) {
	m.wasm = wasm
	r := &run{runner: m.Runner, ctx: t.Context(), task: of}
	m.loop.Change(func() { r.compilesAgain = m.takeTurn(of) })
	must.Get(0, r.load())
}

func TestAMachineThatCompilesAModuleAgainPutsOffTheJobsWhoseModulesItLacks(t *testing.T) {
	t.Parallel()
	m, tasks, modules := crowdedRunner(t)
	if jobs := m.PutOff(exchange.MaxShunned); len(jobs) > 0 {
		t.Fatalf("having compiled each module once, it leaves out %v", jobs)
	}
	loadFromPlacer(t, m, tasks[0], modules[0])
	if jobs := m.PutOff(exchange.MaxShunned); !slices.Equal(jobs, []ident.Job{tasks[1].Job}) || len(m.AppendResting(nil)) > 0 {
		t.Errorf("it leaves out %v, and says that %v fail", jobs, m.AppendResting(nil))
	}
}

func TestAMachineHoldsNothingAheadWhileItChangesModules(t *testing.T) {
	t.Parallel()
	m, tasks, _ := crowdedRunner(t)
	m.loop.Lock()
	defer m.loop.Unlock()
	if m.ChangesModules() {
		t.Fatal("it holds nothing ahead with its modules loaded")
	}
	if m.takeTurn(tasks[0]); !m.ChangesModules() {
		t.Error("it asks for more while it compiles")
	}
	m.noteCompiling(-1, m.loop.Now())
	if m.queue = tasks[1:2]; !m.ChangesModules() {
		t.Error("it asks for more with a task in hand whose module it has dropped")
	}
}

func TestJobsArePutOffForAMultipleOfTheCompilingOrUntilTheMachineIsIdle(t *testing.T) {
	t.Parallel()
	m, _, _ := crowdedRunner(t)
	m.loop.Lock()
	defer m.loop.Unlock()
	m.connected = true
	for name, step := range map[string]struct {
		at, workedAt loop.Moment
		putOff       int
	}{
		"at work":          {21 * time.Second, 21 * time.Second, 2},
		"at work for long": {23 * time.Second, 23 * time.Second, 0},
		"between tasks":    {15 * time.Second, 14500 * time.Millisecond, 2},
		"idle":             {15 * time.Second, 13 * time.Second, 0},
	} {
		// Two cores compile from 7 s to 10 s between them.
		for i, change := range []int{1, 1, -1, -1} {
			m.noteCompiling(change, time.Duration(7+i)*time.Second)
		}
		m.workedAt = step.workedAt
		if m.reviewTurns(step.at); len(m.PutOff(exchange.MaxShunned)) != step.putOff {
			t.Errorf("%s, it puts off %v", name, m.PutOff(exchange.MaxShunned))
		}
		m.reviewTurns(time.Hour)
	}
}

func TestAPauseOrAnOutageDuringACompilePutsNoJobOffForLonger(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		connected bool
		every     time.Duration
		putOff    int
	}{
		"compiling":      {true, turnsIdle / 4, 2},
		"paused":         {true, 90 * time.Second, 0},
		"with no placer": {false, turnsIdle / 4, 0},
	} {
		m, _, _ := crowdedRunner(t)
		m.loop.Lock()
		m.connected, m.workedAt = test.connected, loop.Never
		m.noteCompiling(1, 0)
		for now := test.every; now < 90*time.Second; now += test.every {
			m.reviewTurns(now)
		}
		m.noteCompiling(-1, 90*time.Second)
		if m.reviewTurns(100 * time.Second); len(m.PutOff(exchange.MaxShunned)) != test.putOff {
			t.Errorf("10 s after 90 s %s, it puts off %v", name, m.PutOff(exchange.MaxShunned))
		}
		m.loop.Unlock()
	}
}
