package runner

import (
	"slices"
	"testing"

	"capline/internal/proto/spec"
	"capline/internal/worker/function"
	"capline/internal/worker/loop"
)

func TestPiecesOfALargeModelBorrowOnlyCoresThatNothingElseWants(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*Runner, *Task)
		want   []int
	}{
		"its job waits":      {func(*Runner, *Task) {}, []int{3, 3, 2}},
		"cores are taken":    {func(m *Runner, _ *Task) { m.busy = 5 }, []int{1, 1, 1}},
		"more work may come": {func(_ *Runner, t *Task) { t.Prompt = false }, []int{1, 1, 1}},
		"a task is queued":   {func(m *Runner, _ *Task) { m.queue = []*Task{{}} }, []int{1, 1, 1}},
		"a task is opening":  {func(m *Runner, _ *Task) { m.runs = append(m.runs, &run{task: &Task{}}) }, []int{1, 1, 1}},
		"a small model":      {func(_ *Runner, t *Task) { t.Function.Data.Bytes-- }, []int{1, 1, 1}},
		"no tensors":         {func(_ *Runner, t *Task) { t.Function.Needs = 0 }, []int{1, 1, 1}},
	} {
		m, task := New(&loop.Loop{}, nil, nil, Config{Cores: 8, Memory: 8 << 30, Loader: new(function.Loader)}), &Task{}
		task.Prompt, task.Function = true, spec.Spec{Module: spec.Hash{1}, Needs: spec.Tensors, Data: spec.Data{Bytes: wideModelBytes}}
		r := &run{runner: m, task: task, spread: spread{ended: make(chan error, 1)}}
		task.run, m.runs = r, []*run{r}
		r.divide(make([][]byte, 3), nil)
		test.change(m, task)
		busy, room := m.busy, m.Room(8)
		var got []int
		for p := r.nextPiece(); p != nil; p = r.nextPiece() {
			got = append(got, p.cores)
		}
		if !slices.Equal(got, test.want) || m.Room(8) != room {
			t.Errorf("%s: the pieces have %v cores, and the room went from %d to %d", name, got, room, m.Room(8))
		}
		for _, p := range slices.Clone(r.active) {
			p.conclude(m.loop.Now())
		}
		if m.busy != busy+1 { // The run has one again, to assemble them.
			t.Errorf("%s: %d cores are busy afterwards", name, m.busy)
		}
	}
}
