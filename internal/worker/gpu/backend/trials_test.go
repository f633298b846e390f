package backend

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"capline/guest/workspace"
	"capline/internal/base/must"
	"capline/internal/lab/gpusim"
	"capline/internal/lab/long"
	"capline/internal/lab/tensortrial"
	"capline/internal/worker/gpu/cuda"
	"capline/internal/worker/gpu/ptx"
	"capline/internal/worker/tensorhost"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

var (
	onGPU      = flag.Bool("gpu", false, "use this machine's GPU in place of the simulator")
	trials     = flag.Uint64("trials", 3, "trials of each operation, for each set of instructions")
	firstSeed  = flag.Uint64("seed", 0, "that of the first trial")
	realShapes = flag.Bool("real-shapes", false, "try stacks of real models' shapes, of which the simulator does one layer")
)

func simulated(arch ptx.Arch, rewrite func(string) string) *GPU {
	return must.Get(NewGPU(&gpusim.Device{Rewrite: rewrite}, int(arch), 2))
}

func chosenGPU(t testing.TB, arch ptx.Arch) *GPU {
	if !*onGPU {
		return simulated(arch, nil)
	}
	device, err := cuda.Open()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(device.Close)
	return must.Get(NewGPU(device, min(int(arch), device.Capability), device.Processors))
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// compareAll runs batches in turn, on the GPU and on the processor, and compares all that they fetch.
func compareAll(t testing.TB, g *GPU, m *tensorop.Model, data []byte, batches ...[]tensorop.Work) error {
	b, err := g.Open(m, data, seeded(uint64(len(data))))
	if err != nil {
		return err
	}
	defer b.Close()
	processor := tensorhost.NewBackend(tensorhost.New(data), m)
	defer processor.Close()
	for _, batch := range batches {
		got, _, err := b.Run(t.Context(), batch)
		if err != nil {
			return err
		}
		wanted, _, err := processor.Run(t.Context(), batch)
		for i, want := range must.Get(wanted, err) {
			for j, bits := range vector.View[uint32](want) {
				if own := vector.View[uint32](got[i])[j]; own != bits {
					return fmt.Errorf("document %d has %08x for %08x at %d", i, own, bits, j)
				}
			}
		}
	}
	return nil
}

func try(t testing.TB, g *GPU, kind workspace.Kind, seed uint64) error {
	trial := tensortrial.New(seed, kind, seed%2 == 1)
	return compareAll(t, g, &trial.Model, trial.Data, trial.Batch)
}

func TestEveryOperationGivesTheProcessorsBits(t *testing.T) {
	long.Test(t)
	for i, arch := range []ptx.Arch{ptx.Turing, ptx.Ampere} {
		for _, kind := range tensortrial.Kinds {
			t.Run(fmt.Sprintf("%s/sm_%d", kindNames[kind], arch), func(t *testing.T) {
				t.Parallel()
				g := chosenGPU(t, arch)
				for n := range *trials {
					seed := *firstSeed + uint64(i)**trials + n
					if err := try(t, g, kind, seed); err != nil {
						t.Errorf("seed %d: %v", seed, err)
					}
				}
			})
		}
	}
}
