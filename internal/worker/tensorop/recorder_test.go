package tensorop

import (
	"math/rand/v2"
	"slices"
	"testing"

	"capline/guest/tensor"
	"capline/guest/workspace"
)

func TestARecorderRefusesAtOnceWhatACacheDoesNotHold(t *testing.T) {
	r := NewRecorder(nil, func(List) []float32 { return nil })
	h, row, to := &workspace.Host{Imports: r}, workspace.Dense(0, 1, 64), workspace.Dense(64, 1, 64)
	shape := workspace.Shape{Floats: 128, Caches: 2, Tokens: 3, Width: 64, HeadSize: 32}
	store := func(position int) func() { return func() { h.Store(1, position, row, row) } }
	recall := func(keys int) func() { return func() { h.Recall(to, row, workspace.Recalling{Cache: 1, Keys: keys}) } }
	for i, step := range []struct {
		do   func()
		want error
	}{
		{store(0), ErrReserve}, {func() { h.Reserve(workspace.Shape{Floats: 1 << 29}) }, ErrShape}, {func() { h.Reserve(shape) }, nil},
		{func() { h.Reserve(shape) }, ErrReserve}, {recall(1), ErrCache}, {store(1), ErrCache}, {store(0), nil}, {r.Keep, nil},
		{store(1), nil}, {store(2), nil}, {store(3), ErrCache}, {recall(3), nil},
		{store(1), nil}, {recall(3), ErrCache}, {recall(2), nil},
		{r.Rewind, nil}, {recall(2), ErrCache}, {recall(1), nil},
		{func() { h.Recall(row, row, workspace.Recalling{Cache: 1, Keys: 1}) }, ErrOverlap},
		{func() { h.Copy(workspace.Dense(65, 1, 64), row) }, ErrPlace},
		{func() { h.Linear(to, row, tensor.Matrix{Bits: 8, Group: 64}, 0) }, ErrData},
		{func() { h.Do(&workspace.Op{Step: workspace.Step{Kind: workspace.Fetch}, From: row}) }, ErrOption},
	} {
		if got := Caught(step.do); got != step.want { //nolint:errorlint // Neither is wrapped.
			t.Errorf("step %d: got %v, not %v", i, got, step.want)
		}
	}
}

func TestWhatIsTooLargeForOneListIsDivided(t *testing.T) {
	memory, lists := make([]float32, 3*MaxNumbers), 0
	var r *Recorder
	r = NewRecorder(nil, func(sent List) (fetched []float32) {
		l, rest, ok := CutList(sent.Append(nil))
		if lists++; !ok || len(rest) > 0 || r.Bounds().Check(l) != nil {
			t.Fatalf("list %d is refused: %v", lists, r.Bounds().Check(l))
		}
		for _, op := range l.Ops {
			for i := range op.To.Count {
				l.Written = l.Written[copy(memory[op.To.At+i*op.To.Pitch:][:op.To.Width], l.Written):]
			}
			for i := range op.From.Count {
				fetched = append(fetched, memory[op.From.At+i*op.From.Pitch:][:op.From.Width]...)
			}
		}
		return fetched
	})
	r.Reserve(workspace.Shape{Floats: uint32(len(memory))})
	for _, rows := range []workspace.Rows{{At: 1, Count: 2, Width: MaxNumbers + 5, Pitch: MaxNumbers + 9}, {At: 3, Count: 7000, Width: 99, Pitch: 100}} {
		want, got := make([]float32, numbers(rows)), make([]float32, numbers(rows))
		for i := range want {
			want[i] = rand.Float32()
		}
		r.Write(rows, want)
		if r.Fetch(got, rows); !slices.Equal(got, want) {
			t.Errorf("%+v came back changed", rows)
		}
	}
	lists = 0
	for range MaxOps + 1 {
		r.Write(workspace.Dense(0, 1, 1), memory[:1])
	}
	if lists != 1 {
		t.Errorf("%d lists were sent", lists)
	}
}

func TestMergeKeepsEachOrderAndLetsTheShorterListWait(t *testing.T) {
	of := func(offsets ...uint64) (w Work) {
		for _, offset := range offsets {
			w.Ops = append(w.Ops, workspace.Op{Step: workspace.Step{Offset: offset}})
		}
		return w
	}
	batch := []Work{of(1, 2, 9), of(1, 2, 1, 2, 9), of(), of(7)}
	var sizes []int
	done := make([]Work, len(batch))
	for step := range Merge(batch) {
		sizes = append(sizes, len(step))
		for _, part := range step {
			done[part.Of].Ops = append(done[part.Of].Ops, *part.Op)
		}
	}
	if !slices.Equal(sizes, []int{2, 2, 1, 1, 2, 1}) || !slices.EqualFunc(done, batch, func(a, b Work) bool { return slices.Equal(a.Ops, b.Ops) }) {
		t.Errorf("the steps have %v parts", sizes)
	}
}
