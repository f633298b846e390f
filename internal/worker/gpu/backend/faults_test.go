package backend

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/base/must"
	"capline/internal/lab/gpusim"
	"capline/internal/lab/long"
	"capline/internal/lab/tensortrial"
	"capline/internal/worker/gpu/kernels"
	"capline/internal/worker/gpu/ptx"
	"capline/internal/worker/tensorop"
)

func replacing(pattern, with string) func(string) string {
	return func(text string) string { return regexp.MustCompile(pattern).ReplaceAllString(text, with) }
}

func TestAFaultyKernelIsCaughtBeforeItIsUsed(t *testing.T) {
	long.Test(t)
	for name, fault := range map[string]func(string) string{
		"no barriers":                 replacing(`bar.sync 0;\n`, ""),
		"a short wait for copies":     replacing(`wait_group [1-9]`, "wait_group 9"),
		"one wrong bit in a constant": replacing(`0f42FE0000`, "0f42FE0001"),
		"a wrong sign":                replacing(`\.s8\.s8\.`, ".u8.s8."),
		"a sum that is not fused":     replacing(`fma.rn.f32 (\S+), (\S+), (\S+), (%\S+);`, "mul.rn.f32 %f0, $2, $3;\nadd.rn.f32 $1, %f0, $4;"),
		"a NaN that passes":           replacing(`max.f32 (\S+), (\S+), 0fFF800000`, "mov.f32 $1, $2"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := tinyDecoder.build(100).compare(t, simulated(ptx.Ampere, fault), 0, 70)
			if !errors.Is(err, ErrDiffers) || !strings.Contains(err.Error(), "a trial") {
				t.Error(err)
			}
		})
	}
}

func TestAStrayStoreFailsTheSimulator(t *testing.T) {
	err := tinyDecoder.build(100).compare(t, simulated(ptx.Ampere, replacing(`@%p\d+ st.global`, "st.global")), 0, 3)
	if err == nil || !strings.Contains(err.Error(), "simulated GPU failed") {
		t.Error(err)
	}
}

// An ageing device passes every rehearsal. Once it is spoiled, its kernels store floats whose last bit is wrong.
type ageing struct {
	gpusim.Device
	spoiled bool
	// twins has the faulty form of each kernel but the first, which only copies.
	twins map[uint64]uint64
}

var wrongLastBit = replacing(`((?:@\S+ )?st.global\S* \[\S+\], \{)(%[fr]\d+)`, "xor.b32 %r0, $2, 1;\n$1%r0")

func (d *ageing) Compile(text string) (uint64, error) {
	kernel := must.Get(d.Device.Compile(text))
	if d.twins == nil {
		d.twins = map[uint64]uint64{kernel: kernel}
	} else {
		d.twins[kernel] = must.Get(d.Device.Compile(wrongLastBit(text)))
	}
	return kernel, nil
}

func (d *ageing) Launch(kernel uint64, grid [3]int, threads int, arguments []uint64) {
	if d.spoiled {
		kernel = d.twins[kernel]
	}
	d.Device.Launch(kernel, grid, threads, arguments)
}

func TestAFaultThatComesLaterIsCaughtInItsFirstBatch(t *testing.T) {
	long.Test(t)
	for _, kind := range tensortrial.Kinds[1:] {
		t.Run(kindNames[kind], func(t *testing.T) {
			t.Parallel()
			trial, device := tensortrial.New(2, kind, false), new(ageing)
			b := must.Get(must.Get(NewGPU(device, int(ptx.Ampere), 2)).Open(&trial.Model, trial.Data, seeded(1)))
			if _, _, err := b.Run(t.Context(), trial.Batch[:1]); err != nil {
				t.Fatal(err)
			}
			device.spoiled = true
			if fetched, _, err := b.Run(t.Context(), trial.Batch[:1]); fetched != nil || !errors.Is(err, ErrDiffers) || !strings.Contains(err.Error(), "a sample") {
				t.Errorf("it gave %d results and %v", len(fetched), err)
			}
		})
	}
}

func TestWeightsThatRotOnTheGPUAreCaught(t *testing.T) {
	long.Test(t)
	s, device := tinyDecoder.build(10), new(gpusim.Device)
	b := must.Get(must.Get(NewGPU(device, int(ptx.Ampere), 2)).Open(&s.model, s.data, seeded(1)))
	batch := []tensorop.Work{{Fresh: true, List: s.read(seeded(1), 0, 1)}}
	_, _, err := b.Run(t.Context(), batch)
	up := s.layers[0].up
	device.Clear(b.data+up.Offset+up.Bytes(s.width, s.inner)-4, 4) // No rehearsal reads the last panel.
	for n := 0; err == nil && n < 200; n++ {
		_, _, err = b.Run(t.Context(), batch)
	}
	if !errors.Is(err, ErrDiffers) || !strings.Contains(err.Error(), "a sample of gated") {
		t.Error(err)
	}
}

func listOf(write func(h *workspace.Host)) tensorop.List {
	l := new(listing)
	write(&workspace.Host{Imports: l})
	return l.List
}

func openBare(shape workspace.Shape, dataBytes int) *Backend {
	model := &tensorop.Model{Bounds: tensorop.Bounds{Shape: shape, DataSize: uint64(dataBytes)}}
	return must.Get(simulated(ptx.Ampere, nil).Open(model, make([]byte, dataBytes), seeded(1)))
}

func TestAFreshSeatShowsNothingOfNewMemoryOrOfItsLastDocument(t *testing.T) {
	b := openBare(workspace.Shape{Floats: 256, Caches: 1, Tokens: 64, Width: 64, HeadSize: 64}, 0)
	all, row := workspace.Dense(0, 1, 256), workspace.Dense(0, 1, 64)
	// No Recorder would let the list recall what it has not stored, but a sandbox that was broken into might.
	pry := listOf(func(h *workspace.Host) {
		h.Fetch(nil, all)
		h.Recall(workspace.Dense(64, 1, 64), row, workspace.Recalling{Keys: 1, Scale: 1})
		h.Fetch(nil, all)
	})
	leave := listOf(func(h *workspace.Host) {
		h.Write(all, slices.Repeat([]float32{7}, 256))
		h.Store(0, 0, row, row)
	})
	run := func(list tensorop.List) []float32 {
		b.judge.shadow.lacksStart = true // Or the sample would refuse the list.
		fetched, _, err := b.Run(t.Context(), []tensorop.Work{{Fresh: true, List: list}})
		return must.Get(fetched, err)[0]
	}
	first := run(pry)
	run(leave)
	if again := run(pry); slices.ContainsFunc(first[:256], func(x float32) bool { return x != 0 }) || !slices.Equal(again, first) {
		t.Errorf("it saw %v, and then %v", first, again)
	}
}

func TestWhatBreaksARuleOrIsTooLargeIsTheJobsFault(t *testing.T) {
	const floats = 1 << 20
	fresh := func(write func(h *workspace.Host)) []tensorop.Work {
		return []tensorop.Work{{Fresh: true, List: listOf(write)}}
	}
	expect := func(want error, batch []tensorop.Work) {
		if _, _, err := openBare(workspace.Shape{Floats: floats}, 64).Run(t.Context(), batch); !errors.Is(err, want) || !errors.As(err, new(Declined)) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	matrix, row := tensor.Matrix{Bits: 8, Group: 64}, workspace.Dense(0, 1, 64)
	for want, batch := range map[error][]tensorop.Work{
		tensorop.ErrPlace: fresh(func(h *workspace.Host) { h.Copy(row, workspace.Dense(floats-1, 1, 64)) }),
		tensorop.ErrData:  fresh(func(h *workspace.Host) { h.Linear(row, workspace.Dense(64, 1, 64), matrix, tensor.ReLU) }),
		tensorop.ErrCache: fresh(func(h *workspace.Host) { h.Store(1, 0, row, row) }),
		kernels.ErrUnsuited: fresh(func(h *workspace.Host) {
			rows := workspace.Dense(floats/2, tensor.MaxTokens, 4)
			h.Attend(workspace.Dense(0, tensor.MaxTokens, 4), rows, rows, rows, tensor.Attention{HeadSize: 4})
		}),
		errSeat: {{Seat: 1}},
	} {
		expect(want, batch)
	}
	// This moves few numbers, but one thread would have to add them all.
	expect(kernels.ErrUnsuited, fresh(func(h *workspace.Host) { h.Add(workspace.Dense(0, 1, 1), workspace.Dense(1, floats-1, 1)) }))
}

func TestIgnoredFieldsReachNoKernel(t *testing.T) {
	trial, wild := tensortrial.New(0, workspace.Normalize, false), workspace.Rows{At: 1 << 31, Count: 9, Width: 9, Pitch: 1 << 30}
	for _, work := range trial.Batch {
		for i := range work.Ops {
			op := &work.Ops[i]
			if op.Third, op.Cache, op.Position = wild, 1<<31, 1<<31; op.Second.Count == 0 {
				op.Second = workspace.Rows{At: wild.At, Pitch: wild.Pitch}
			}
		}
	}
	if err := compareAll(t, simulated(ptx.Ampere, nil), &trial.Model, trial.Data, trial.Batch); err != nil {
		t.Error(err)
	}
}

func TestAModuleCannotHaveKernelsCompiledWithoutEnd(t *testing.T) {
	long.Test(t)
	compiled := 0
	model := &tensorop.Model{Bounds: tensorop.Bounds{Shape: workspace.Shape{Floats: 1024}}}
	b := must.Get(simulated(ptx.Ampere, func(text string) string { compiled++; return text }).Open(model, nil, seeded(1)))
	_, _, err := b.Run(t.Context(), []tensorop.Work{{Fresh: true, List: listOf(func(h *workspace.Host) {
		for head := 1; head < 500; head++ { // Each size has its own kernel.
			rows := workspace.Dense(512, 1, head)
			h.Attend(workspace.Dense(0, 1, head), rows, rows, rows, tensor.Attention{HeadSize: head})
		}
	})}})
	if !errors.Is(err, errTooMixed) || compiled > 1+maxPlans {
		t.Errorf("it compiled %d, and gave %v", compiled, err)
	}
}

// A module that could cause a false alarm could turn off every volunteer's GPU.
func TestStoringOverRecalledKeysRaisesNoAlarm(t *testing.T) {
	model := &tensorop.Model{Bounds: tensorop.Bounds{Shape: workspace.Shape{Floats: 1024, Caches: 1, Tokens: 64, Width: 64, HeadSize: 32}}}
	source, rows, to := numberSource{Rand: seeded(1)}, workspace.Dense(0, 3, 64), workspace.Dense(512, 3, 64)
	batch := []tensorop.Work{{Fresh: true, List: listOf(func(h *workspace.Host) {
		for _, position := range []int{0, 3, 1, 0} {
			h.Write(rows, source.rows(3, 64))
			h.Store(0, position, rows, rows)
			h.Recall(to, rows, workspace.Recalling{Keys: position + 3, Scale: 1, Causal: true})
			h.Fetch(nil, to)
		}
	})}}
	if err := compareAll(t, simulated(ptx.Ampere, nil), model, nil, batch, batch); err != nil {
		t.Error(err)
	}
}

func TestMoreNumbersThanOneCopyTakesArriveWhole(t *testing.T) {
	long.Test(t)
	model := &tensorop.Model{Bounds: tensorop.Bounds{Shape: workspace.Shape{Floats: tensorop.MaxNumbers}}}
	source, rows := numberSource{Rand: seeded(1)}, workspace.Dense(0, 4, tensorop.MaxNumbers/4)
	batch := ptx.Each(3, func(seat int) tensorop.Work {
		return tensorop.Work{Seat: seat, Fresh: true, List: listOf(func(h *workspace.Host) {
			h.Write(rows, source.rows(rows.Len(), int(rows.Width)))
			h.Fetch(nil, rows)
		})}
	})
	if err := compareAll(t, simulated(ptx.Turing, nil), model, nil, batch); err != nil {
		t.Error(err)
	}
}
