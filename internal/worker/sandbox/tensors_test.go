package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"capline/internal/lab/functiontest"
	"capline/internal/lab/functiontest/layer"
	"capline/internal/proto/ident"
	"capline/internal/worker/tensorhost"
	simd "capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

// withWeights puts them at the end of a sparse file. It also returns the label that they give outside a sandbox.
func withWeights(t *testing.T, size int64) (Options, func(doc string) string) {
	weights, random := make([]float32, layer.DataBytes/4), rand.New(rand.NewPCG(1, 2))
	for i := range weights {
		weights[i] = random.Float32() - 0.5
	}
	file := must(os.Create(filepath.Join(t.TempDir(), "data")))
	defer closeAll(file)
	must(file.WriteAt(simd.View[byte](weights), size-layer.DataBytes))
	return Options{MemoryLimit: 64 << 20, DataPath: file.Name(), DataBytes: size}, func(doc string) string {
		return fmt.Sprintln(layer.Run(tensorhost.New(simd.View[byte](weights)), 0, []byte(doc)))
	}
}

func TestAModuleUsesWeightsThatItsMemoryCouldNotHold(t *testing.T) {
	t.Parallel()
	options, label := withWeights(t, 32<<30)
	options.Params = []byte("a prompt: ")
	m := open(t, functiontest.Reactor(t, functiontest.Tensors), options)
	if !m.UsesTensors() || m.started.MemoryBytes <= 0 {
		t.Errorf("it started as %+v", m.started)
	}
	for _, doc := range []string{"short", strings.Repeat("a long document ", 60)} {
		for _, cores := range []int{1, 4, 1} {
			if got, want := must(run(WithCores(t.Context(), cores), m, doc)), label("a prompt: "+doc); got != want || got == label(doc) {
				t.Errorf("%d bytes on %d cores: got %q, want %q", len(doc), cores, got, want)
			}
		}
	}

	t.Run("in both engines", func(t *testing.T) {
		twins := must(m.Twins(t.Context(), patience))
		defer twins.Retire()
		if got := must(twins.Call(t.Context(), ident.Job{}, patience, Run, [][]byte{[]byte("x")})); string(got) != label("a prompt: x") {
			t.Errorf("got %q", got)
		}
		if _, err := twins.Call(t.Context(), ident.Job{}, patience, Run, [][]byte{[]byte("view 1 2 2 2")}); !errors.Is(err, ErrTrap) {
			t.Errorf("a misuse gave %v", err)
		}
	})
	t.Run("a misuse is the module's own fault", func(t *testing.T) {
		for view, want := range map[string]tensorop.Misuse{
			"1 2 2 2": tensorop.ErrPlace, "1 2 2 67108860": tensorop.ErrPlace, "1 2 2 4294967292": tensorop.ErrPlace,
			"4294967295 4294967295 4294967295 0": tensorop.ErrPlace, "2147483649 2 2147483648 0": tensorop.ErrPlace,
			"0 2 2 0": tensorop.ErrShape, "4294967295 2 0 0": tensorop.ErrShape, "1 0 0 0": tensorop.ErrShape,
		} {
			if _, err := run(t.Context(), m, "view "+view); !errors.Is(err, ErrTrap) || !strings.HasSuffix(err.Error(), want.Error()) {
				t.Errorf("%s: got %v, want %v", view, err, want)
			}
		}
	})
	t.Run("the time limit ends an operation", func(t *testing.T) {
		if _, err := m.Call(t.Context(), ident.Job{}, 500*time.Millisecond, Run, [][]byte{[]byte("endless")}); !errors.Is(err, ErrTimeLimit) {
			t.Errorf("got %v", err)
		}
	})
}

func TestWeightsAddNothingToAModulesMemory(t *testing.T) {
	t.Parallel()
	options, _ := withWeights(t, 1<<30)
	options.MemoryLimit = 16 << 20
	if _, err := run(t.Context(), open(t, functiontest.Reactor(t, functiontest.Tensors), options), "endless"); !errors.Is(err, ErrMemoryLimit) {
		t.Errorf("got %v", err)
	}
	options, _ = withWeights(t, 5<<30)
	if _, err := new(Pool).Open(t.Context(), functiontest.Reactor(t, functiontest.Reader), options, patience); fmt.Sprint(err) != errDataTooLarge.Error() {
		t.Errorf("a module that takes all its data into its memory: %v", err)
	}
}

// FuzzTensorImports gives an import any arguments, over a memory that begins with any views. Only a Misuse may stop it.
func FuzzTensorImports(f *testing.F) {
	encode := func(numbers any) []byte { return must(binary.Append(nil, binary.LittleEndian, numbers)) }
	views := encode([]uint32{2, 64, 64, 1024, 2, 64, 70, 2048, 2, 64, 64, 3072, 2, 64, 64, 3584})
	for i, stack := range [][]uint64{
		{64, 8, 1}, {0, 512, 0, 2, 16}, {0, 16}, {0, 16, 0, 8, 64, 64, 1}, {0, 16, 0, 4, 16, 64, 0, 3}, {0, 16, 32, 0, 1, 1}, {0, 32, 0}, {0, 16, 32, 48, 32, 1, 1},
		{0, 16, 32, 48, 32, 1},
	} {
		f.Add(uint8(i), encode(stack), views)
	}
	h := tensorhost.New(make([]byte, 32<<10))
	f.Fuzz(func(_ *testing.T, which uint8, given, views []byte) {
		a := &arguments{memory: &linearMemory{space: make([]byte, 4096), size: 4096}, stack: make([]uint64, 8)}
		copy(a.memory.space, views)
		must(binary.Decode(append(given[:len(given):len(given)], make([]byte, 64)...), binary.LittleEndian, a.stack))
		defer func() {
			if reason := recover(); reason != nil {
				if _, is := reason.(tensorop.Misuse); !is {
					panic(reason)
				}
			}
		}()
		tensorImports[int(which)%len(tensorImports)].do(h, a)
	})
}
