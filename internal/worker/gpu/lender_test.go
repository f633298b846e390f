package gpu

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"capline/guest/workspace"
	"capline/internal/base/must"
	"capline/internal/lab/gpusim/mockdriver"
	"capline/internal/lab/long"
	"capline/internal/lab/tensortrial"
	"capline/internal/proto/ident"
	"capline/internal/worker/gpu/cuda"
	"capline/internal/worker/tensorhost"
	"capline/internal/worker/tensorop"
)

// A rig is a lender whose real processes have a mock driver, and a small job for it.
type rig struct {
	*testing.T
	*Lender
	driver *mockdriver.Driver
	trial  tensortrial.Trial
	faults atomic.Int32
	// onLaunch, if set, gives the status of each launch.
	onLaunch atomic.Pointer[func() int]
}

var firstJob, secondJob = ident.Job{1}, ident.Job{2}

func useDriver(t *testing.T, options mockdriver.Options) *mockdriver.Driver {
	driver := mockdriver.New(t, options)
	t.Setenv("LD_LIBRARY_PATH", driver.Dir)
	return driver
}

func newRig(t *testing.T, options mockdriver.Options, yields bool) *rig {
	long.Test(t)
	r := &rig{T: t, trial: tensortrial.New(0, workspace.Normalize, false)}
	before := options.Before
	options.Before = func(function string) int {
		if hook := r.onLaunch.Load(); hook != nil && function == "cuLaunchKernel" {
			return (*hook)()
		} else if before != nil {
			return before(function)
		}
		return 0
	}
	r.driver = useDriver(t, options)
	r.trial.Model.DataPath = filepath.Join(t.TempDir(), "data")
	must.Get(0, os.WriteFile(r.trial.Model.DataPath, r.trial.Data, 0o600))
	r.Lender = must.Get(Open(t.Context(), Config{Faulted: func(error) { r.faults.Add(1) }, Yields: yields}))
	t.Cleanup(r.Close)
	r.awaitFreed()
	return r
}

func (r *rig) await(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("gave up waiting until %s: %+v", what, r.Status())
		}
	}
}

func (r *rig) awaitFreed() {
	r.Helper()
	r.await("the GPU is free", func() bool {
		return r.driver.Contexts.Load() == 0 && r.driver.Allocated.Load() == 0 && !r.Status().Working
	})
}

func (r *rig) open(job ident.Job) tensorop.Backend {
	return must.Get(r.Open(r.Context(), job, &r.trial.Model))
}

func (r *rig) driverProcess() *os.Process { return must.Get(os.FindProcess(int(r.own.pids[0]))) }

func (r *rig) seatsOf(job ident.Job) int { return r.Seats(job, &r.trial.Model) }

// run fails the test unless a batch either fails, or gives the processor's bits.
func (r *rig) run(ctx context.Context, b tensorop.Backend) error {
	got, _, err := b.Run(ctx, r.trial.Batch)
	processor := tensorhost.NewBackend(tensorhost.New(r.trial.Data), &r.trial.Model)
	defer processor.Close()
	want, _, _ := processor.Run(r.Context(), r.trial.Batch)
	same := func(a, b []float32) bool { return slices.Equal(tensorop.AsBytes(a), tensorop.AsBytes(b)) }
	if err == nil && !slices.EqualFunc(got, want, same) {
		r.Error("the GPU's numbers are not the processor's")
	}
	return err
}

// hang has the next launch call then, and never return.
func (r *rig) hang(then func()) {
	r.onLaunch.Store(new(func() int {
		r.onLaunch.Store(nil)
		then()
		<-r.Context().Done()
		return 1
	}))
}

func TestEachJobHasItsOwnProcessAndOnlyOneHasTheGPU(t *testing.T) {
	for _, capability := range []int{75, 120} {
		r := newRig(t, mockdriver.Options{Capability: capability}, false)
		first := r.open(firstJob)
		must.Get(0, r.run(t.Context(), first))
		driver := r.driverProcess()
		waiting, giveUp := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer giveUp()
		if _, err := r.Open(waiting, secondJob, &r.trial.Model); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("while one job had the GPU, another got %v", err)
		}
		first.Close()
		second := r.open(secondJob)
		must.Get(0, r.run(t.Context(), second))
		if driver.Signal(syscall.Signal(0)) == nil {
			t.Error("the first job's driver still runs")
		}
		second.Close()
		r.awaitFreed()
	}
}

func TestAGPUThatCannotWorkIsRefusedWithTheReason(t *testing.T) {
	long.Test(t)
	failing := func(function string, status int) func(string) int {
		return func(called string) int { return map[string]int{function: status}[called] }
	}
	for reason, options := range map[string]mockdriver.Options{
		"older than Turing":             {Capability: 61},
		"finds no GPU":                  {Before: failing("cuInit", 100)},
		"cuModuleLoadData returned 218": {Before: failing("cuModuleLoadData", 218)},
		"differs from the processor's":  {Rewrite: strings.NewReplacer(".s8.s8.", ".u8.s8.").Replace},
	} {
		useDriver(t, options)
		if _, err := Open(t.Context(), Config{}); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
	}
}

func TestTakingTheGPUAwayEndsABatchInTheMiddleAndIsNoFault(t *testing.T) {
	r := newRig(t, mockdriver.Options{}, false)
	for _, mode := range []Mode{Paused, Withheld} {
		b := r.open(firstJob)
		r.hang(func() { r.SetMode(mode) })
		if err := r.run(t.Context(), b); err == nil || (r.seatsOf(firstJob) == 0) != (mode == Withheld) {
			t.Errorf("in mode %d the batch gave %v, and the job has %d seats", mode, err, r.seatsOf(firstJob))
		}
		r.await("the job's processes have gone", func() bool { return !r.Status().Working })
		r.SetMode(Lending)
	}
	if err := r.run(t.Context(), r.open(firstJob)); err != nil || r.faults.Load() != 0 {
		t.Errorf("afterwards it gave %v, with %d faults", err, r.faults.Load())
	}
}

func TestAJobThatIsPausedAsItOpensGetsTheGPUAfterwards(t *testing.T) {
	r := newRig(t, mockdriver.Options{}, false)
	r.hang(func() {
		r.SetMode(Paused)
		for r.Status().Working {
			time.Sleep(time.Millisecond)
		}
		r.SetMode(Lending)
	})
	if b, err := r.Open(t.Context(), firstJob, &r.trial.Model); err != nil || r.onLaunch.Load() != nil || r.run(t.Context(), b) != nil {
		t.Error(err)
	}
}

func TestAnyFaultLeavesTheGPUAloneForGood(t *testing.T) {
	var spoiled atomic.Bool
	options := mockdriver.Options{Downloaded: func(bytes []byte) {
		for i := 0; spoiled.Load() && i < len(bytes); i += 4 {
			bytes[i+2] ^= 1
		}
	}}
	for reason, cause := range map[string]func(r *rig, s *session){
		"differs":                     func(*rig, *session) { spoiled.Store(true) },
		"cuLaunchKernel returned 700": func(r *rig, _ *session) { r.onLaunch.Store(new(func() int { return 700 })) },
		"library's process ended":     func(r *rig, _ *session) { _ = r.driverProcess().Kill() },
		"ended by itself":             func(_ *rig, s *session) { _ = s.process.command.Process.Kill() },
	} {
		spoiled.Store(false)
		r := newRig(t, options, false)
		b := r.open(firstJob)
		must.Get(0, r.run(t.Context(), b))
		cause(r, b.(*session))
		if err := r.run(t.Context(), b); err == nil || r.faults.Load() != 1 || !strings.Contains(r.Status().Fault, reason) {
			t.Errorf("%s: the batch gave %v, with %d faults, and the status is %+v", reason, err, r.faults.Load(), r.Status())
		}
		r.awaitFreed()
		if _, err := r.Open(t.Context(), secondJob, &r.trial.Model); err == nil || r.seatsOf(secondJob) != 0 {
			t.Errorf("%s: another job got the GPU", reason)
		}
	}
}

func TestAJobThatBreaksARuleLosesTheGPUAlone(t *testing.T) {
	r := newRig(t, mockdriver.Options{}, false)
	outside := workspace.Op{Step: workspace.Step{Kind: workspace.Fetch}, From: workspace.Dense(int(r.trial.Model.Floats), 1, 16)}
	_, _, err := r.open(firstJob).Run(t.Context(), []tensorop.Work{{Fresh: true, List: tensorop.List{Ops: []workspace.Op{outside}}}})
	if err == nil || r.seatsOf(firstJob) != 0 || r.faults.Load() != 0 {
		t.Errorf("it gave %v, and has %d seats, with %d faults", err, r.seatsOf(firstJob), r.faults.Load())
	}
	must.Get(0, r.run(t.Context(), r.open(secondJob)))
}

func TestAJobWhoseBatchesAlwaysHangGoesToTheProcessors(t *testing.T) {
	r := newRig(t, mockdriver.Options{}, false)
	for range mostOverruns {
		b := r.open(firstJob)
		ctx, stop := context.WithCancelCause(t.Context())
		r.hang(func() { stop(context.DeadlineExceeded) })
		if r.run(ctx, b) == nil {
			t.Fatal("the batch returned")
		}
	}
	if r.seatsOf(firstJob) != 0 || r.seatsOf(secondJob) == 0 {
		t.Errorf("the jobs have %d and %d seats", r.seatsOf(firstJob), r.seatsOf(secondJob))
	}
}

func TestSeatsFollowTheMemoryThatIsLent(t *testing.T) {
	r := newRig(t, mockdriver.Options{}, false)
	llama := &tensorop.Model{Bounds: tensorop.Bounds{Shape: workspace.Shape{Floats: 40 << 20}, DataSize: 7 << 30}}
	for lent, want := range map[int64]int{0: 0, 8 << 30: 2, 100 << 30: 2} {
		if r.SetLimits(Limits{Memory: lent}); r.Seats(firstJob, llama) != want || r.seatsOf(firstJob) != MostSeats {
			t.Errorf("with %d bytes of 8 GiB it has %d seats, want %d", lent, r.Seats(firstJob, llama), want)
		}
	}
}

func TestAJobGetsNoMoreMemoryThanIsLent(t *testing.T) {
	r := newRig(t, mockdriver.Options{}, false)
	const lent = driverBytes + scratchBytes + 16<<20
	r.SetLimits(Limits{Memory: lent})
	seats, batch := r.seatsOf(firstJob), make([]tensorop.Work, 100)
	for i := range batch {
		batch[i] = tensorop.Work{Seat: i, Fresh: true}
	}
	_, _, err := r.open(firstJob).Run(t.Context(), batch)
	if err == nil || !strings.Contains(err.Error(), "--gpu-memory") || r.faults.Load() != 0 || seats != 6 {
		t.Errorf("with room for %d seats, 100 gave %v", seats, err)
	}
}

func TestMemoryThatOthersHoldCostsAJobSeatsAndIsNoFault(t *testing.T) {
	var full atomic.Bool
	r := newRig(t, mockdriver.Options{Before: func(function string) int {
		return map[bool]int{true: 2}[full.Load() && function == "cuMemAlloc_v2"]
	}}, false)
	b := r.open(firstJob)
	full.Store(true)
	if _, _, err := b.Run(t.Context(), []tensorop.Work{{Seat: 9, Fresh: true}}); err == nil || r.seatsOf(firstJob) != 5 {
		t.Errorf("ten seats gave %v, and it now has %d", err, r.seatsOf(firstJob))
	}
	if _, err := r.Open(t.Context(), firstJob, &r.trial.Model); err == nil || r.seatsOf(firstJob) != 0 || r.faults.Load() != 0 {
		t.Errorf("opening gave %v, and it now has %d seats", err, r.seatsOf(firstJob))
	}
}

func TestTheGPURestsForTheRestOfItsShare(t *testing.T) {
	r := newRig(t, mockdriver.Options{}, false)
	b := r.open(firstJob)
	must.Get(0, r.run(t.Context(), b)) // It compiles.
	r.SetLimits(Limits{Share: 0.25})
	began := time.Now()
	_, took, err := b.Run(t.Context(), r.trial.Batch)
	must.Get(0, errors.Join(err, r.run(t.Context(), b)))
	if whole := time.Since(began); whole < 4*took {
		t.Errorf("a batch took %v, and the next had ended after %v", took, whole)
	}
}

func TestTheGPUIsLeftToAProgramThatWantsIt(t *testing.T) {
	r := newRig(t, mockdriver.Options{}, true)
	must.Get(0, r.run(t.Context(), r.open(firstJob)))
	r.driver.Others.Store(60)
	r.awaitFreed()
	if s := r.Status(); !s.Yielding || r.seatsOf(firstJob) != 0 || r.faults.Load() != 0 {
		t.Errorf("the status is %+v", s)
	}
	r.driver.Others.Store(background)
	for range calmLooks {
		r.rivals.lookNow(t.Context())
	}
	must.Get(0, r.run(t.Context(), r.open(firstJob)))
}

func TestOthersAreToldFromTheWorkersOwnProcess(t *testing.T) {
	samples := []cuda.Sample{{PID: 5, Percent: 70}, {PID: 6, Percent: 10}, {PID: 6, Percent: 15}, {PID: 7, Percent: 4}}
	for _, c := range []struct {
		own    uint32
		worked bool
		want   uint32
	}{{5, true, 19}, {6, true, 74}, {99, true, 19}, {99, false, 89}} {
		own := ownUse{pids: [2]uint32{c.own}, asking: c.worked}
		if got := own.othersPercent(samples, time.Now()); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestOneBusyMomentDrivesNoJobOffButKeepsOneFromStarting(t *testing.T) {
	var running, starting crowd
	if running.note(90, true) || running.note(0, true) || running.note(90, true) || !running.note(90, true) || !starting.note(90, false) {
		t.Errorf("they are %+v and %+v", running, starting)
	}
}
