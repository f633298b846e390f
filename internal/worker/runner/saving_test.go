package runner

import (
	"context"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
	"capline/internal/worker/saved"
	"capline/internal/worker/scratch"
)

// life is one process of a machine with one core, which is given a task and crashes after some time.
func life(t *testing.T, store saved.Store, s sample, lasts time.Duration) *held {
	ctx, crash := context.WithCancel(t.Context())
	m := newBench(ctx, Config{Cores: 1, Saved: store, Piece: aSecondAByte,
		Attempt: func(ctx context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			if !function.InPieces(s.function) {
				sleep.For(ctx, time.Minute)
			}
			result, failure := run()
			return result, failure, true
		}})
	m.Recover()
	h := m.give(s)
	time.Sleep(lasts)
	crash()
	m.loop.Wait()
	return h
}

func filesIn(folder saved.Folder) []string {
	return must.Get(filepath.Glob(filepath.Join(string(folder), "*", "*")))
}

func TestSavedWorkIsTakenUpOnlyWhereItBelongs(t *testing.T) {
	rewrite := func(path string, change func([]byte) []byte) {
		must.Get(0, os.WriteFile(path, change(must.Get(os.ReadFile(path))), 0o600))
	}
	// The first life finishes the documents of 80 and 40 s, of 200.
	for name, test := range map[string]struct {
		change func(s *sample, files []string)
		takes  time.Duration
	}{
		"untouched": {func(*sample, []string) {}, 80},
		"torn":      {func(_ *sample, files []string) { rewrite(files[0], func(b []byte) []byte { return b[:len(b)-1] }) }, 160},
		"emptied":   {func(_ *sample, files []string) { rewrite(files[1], func([]byte) []byte { return nil }) }, 120},
		"one bit":   {func(_ *sample, files []string) { rewrite(files[1], func(b []byte) []byte { b[20] ^= 1; return b }) }, 120},
		"zeroed":    {func(_ *sample, files []string) { rewrite(files[1], func(b []byte) []byte { clear(b); return b }) }, 120},
		"one document's in another's place": {func(_ *sample, files []string) {
			rewrite(files[1], func([]byte) []byte { return must.Get(os.ReadFile(files[0])) })
		}, 120},
		"another machine's": {func(s *sample, _ []string) { s.machine++ }, 200},
		"of a forged record": {func(s *sample, _ []string) {
			*s = s.with(slices.Concat(s.docs[1:], s.docs[:1]))
		}, 200},
		"of an earlier run": {func(s *sample, files []string) {
			folder, before := filepath.Dir(files[0]), s.id.String()
			s.id[0]++
			must.Get(0, os.Rename(folder, strings.Replace(folder, before, s.id.String(), 1)))
		}, 200},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				folder, s := saved.Folder(t.TempDir()), newSample(20, 30, 80, 30, 40)
				life(t, folder, s, 130*time.Second)
				test.change(&s, filesIn(folder))
				h := life(t, folder, s, time.Hour)
				if h.check(t, builtIn); h.endedAt != test.takes*time.Second || h.report.WorkedMicros != 200e6 {
					t.Errorf("the rest took %v, and it reports %d µs", h.endedAt, h.report.WorkedMicros)
				}
			})
		})
	}
}

func TestAResultThatWaitsOutlastsACrash(t *testing.T) {
	for _, cost := range []uint32{1, 2} { // whole, and in pieces
		synctest.Test(t, func(t *testing.T) {
			folder, s := saved.Folder(t.TempDir()), newSample(20, 40)
			s.function.Cost = cost
			first, second := life(t, folder, s, time.Hour), life(t, folder, s, time.Hour)
			if second.check(t, function.BuiltIn(cost)); second.endedAt != 0 || !reflect.DeepEqual(first.report, second.report) {
				t.Errorf("at cost %d it took %v again, and reports %+v for %+v", cost, second.endedAt, second.report, first.report)
			}
		})
	}
}

// A fullDisk counts the writes that it refuses.
type fullDisk struct {
	saved.Folder
	writes, syncs int
}

func (d *fullDisk) Write(_ saved.Task, _ int, _ []byte, durable bool) error {
	if d.writes++; durable {
		d.syncs++
	}
	return syscall.ENOSPC
}

func TestShortWorkIsNotWrittenAndAFullDiskStopsNone(t *testing.T) {
	for each, want := range map[time.Duration][2]int{10 * time.Millisecond: {0, 0}, 100 * time.Millisecond: {2, 0}, time.Second: {6, 0}, time.Minute: {6, 6}} {
		synctest.Test(t, func(t *testing.T) {
			disk := &fullDisk{Folder: saved.Folder(t.TempDir())}
			m := newBench(t.Context(), Config{Cores: 1, Saved: disk, Piece: func(_ context.Context, _ ident.Job, _ ident.Task, _ [][]byte, _ int, run func()) {
				time.Sleep(each)
				run()
			}})
			m.give(newSample(30, 30, 30, 30, 30, 30)).check(t, builtIn)
			if got := [2]int{disk.writes, disk.syncs}; got != want {
				t.Errorf("documents of %v took %d writes and syncs", each, got)
			}
		})
	}
}

func aMinuteWhateverHappens(_ context.Context, _ ident.Job, _ ident.Task, _ [][]byte, _ int, run func()) {
	run()
	time.Sleep(time.Minute)
}

func TestAPieceThatEndsAsItsTaskClosesLeavesNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := saved.Folder(t.TempDir())
		m := newBench(t.Context(), Config{Cores: 1, Saved: folder, Piece: aMinuteWhateverHappens})
		h := m.give(newSample(30, 30, 30))
		time.Sleep(90 * time.Second)
		before := filesIn(folder)
		m.loop.Change(func() {
			m.Drop(&h.Task)
			m.Close(&h.Task)
		})
		if m.checkAllIsFree(t); len(before) != 1 || len(must.Get(folder.Tasks())) > 0 {
			t.Errorf("it had %q, and is left with %q", before, filesIn(folder))
		}
	})
}

func TestNothingIsSavedOfAPieceWhoseDataChanged(t *testing.T) {
	t.Parallel()
	wasm, folder, path := functiontest.Reactor(t, functiontest.Reader), saved.Folder(t.TempDir()), filepath.Join(t.TempDir(), "data")
	must.Get(0, os.WriteFile(path, make([]byte, 1<<16), 0o600))
	s := newSample(1, 1)
	s.function = function.ModuleSpec(wasm)
	s.function.Format, s.function.Data = spec.OneByOne, must.Get(function.OpenData(path)).Data
	m := newBench(t.Context(), Config{Cores: 1, Saved: folder})
	m.wasm, m.dataPath, m.loop.Haste = wasm, path, 32
	for _, changed := range []bool{true, false} {
		m.dataChanged.Store(changed)
		h := m.give(s)
		<-h.ended
		if files := filesIn(folder); (len(files) == 0) != changed || h.report.Failure.Untried() != changed {
			t.Errorf("with its data changed (%v) it saved %q, and ended with %v", changed, files, h.report.Failure)
		}
	}
}

// A slowDisk takes a while over a deletion.
type slowDisk struct{ saved.Folder }

func (d slowDisk) Delete(task saved.Task) error {
	time.Sleep(45 * time.Second)
	return d.Folder.Delete(task)
}

func TestATaskThatIsGrantedAgainLosesNothingToItsEarlierClosing(t *testing.T) {
	for name, stopping := range map[string]time.Duration{"while its files are deleted": 0, "while its last run stops": 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			folder, s := saved.Folder(t.TempDir()), newSample(30, 30, 30)
			m := newBench(t.Context(), Config{Cores: 2, Saved: slowDisk{folder}, Piece: func(ctx context.Context, job ident.Job, task ident.Task, docs [][]byte, place int, run func()) {
				if aSecondAByte(ctx, job, task, docs, place, run); ctx.Err() != nil {
					time.Sleep(stopping)
				}
			}})
			first := m.give(s)
			time.Sleep(40 * time.Second)
			m.loop.Change(func() {
				m.Drop(&first.Task)
				m.Close(&first.Task)
			})
			time.Sleep(time.Second)
			m.give(s).check(t, builtIn)
			m.loop.Wait()
			if h := life(t, folder, s, time.Hour); h.endedAt != 0 {
				t.Errorf("granted %s, it took %v again after a restart", name, h.endedAt)
			}
		})
	}
}

func TestAPieceThatEndsAsItsTaskIsShelvedTakesNoOtherWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := saved.Folder(t.TempDir())
		m := newBench(t.Context(), Config{Cores: 1, Saved: folder, Piece: aMinuteWhateverHappens})
		h := m.give(newSample(30, 30, 30))
		time.Sleep(90 * time.Second)
		m.loop.Change(func() {
			m.Drop(&h.Task)
			m.Shelve(&h.Task)
			m.Close(&h.Task)
		})
		if m.checkAllIsFree(t); len(filesIn(folder)) == 0 {
			t.Error("its saved work is gone")
		}
	})
}

func TestATaskOutlivesItsSandboxWhileItGetsOn(t *testing.T) {
	t.Parallel()
	wasm, loader := functiontest.Reactor(t, functiontest.Alone), new(function.Loader)
	for name, test := range map[string]struct {
		bytes  int
		killed []int
		calls  int
		want   exchange.Failure
	}{
		"twice, with a document between": {1, []int{2, 4}, 6, exchange.NoFailure},
		"twice, in a large group":        {scratch.LargestPooled, []int{2, 4}, 6, exchange.NoFailure},
		"twice in one document":          {1, []int{2, 3}, 3, exchange.Disowned},
		"with nothing to lose":           {1, []int{1}, 1, exchange.Disowned},
	} {
		s, calls := newSample(test.bytes, 1, 1, 1), 0
		s.function = function.ModuleSpec(wasm)
		s.function.Format = spec.OneByOne
		var m *bench
		ctx, stop := context.WithCancel(t.Context())
		m = newBench(ctx, Config{Cores: 1, Saved: saved.Folder(t.TempDir()), Loader: loader, SandboxReady: function.SandboxReady,
			Piece: func(_ context.Context, _ ident.Job, _ ident.Task, _ [][]byte, _ int, run func()) {
				r := m.runs[0]
				defer func(sound function.Function) { r.program = sound }(r.program)
				if calls++; slices.Contains(test.killed, calls) {
					r.program = failing{function.ErrSandbox}
				}
				run()
			}})
		m.wasm, m.loop.Haste = wasm, 32
		h := m.give(s)
		if <-h.ended; h.report.Failure != test.want || calls != test.calls {
			t.Errorf("killed %s, it ended with %v after %d calls", name, h.report.Failure, calls)
		}
		stop()
		m.checkAllIsFree(t)
	}
}
