package tensorhost

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/tensorhost/vector"
)

// These are the digests of what the exercises give. If a change alters one, that change makes a new set.
const (
	frozen            = "5e0a24a6915faa77ea9f0120856c50911e0b603d0344fb1bebd9ed148bceaf6c"
	frozenOnWorkspace = "a97b9031c92b0447837ee0ea5a843c047c8344db181a9cbc3b46d8a37e562ea3"
)

// SelfTest reports whether a set of instructions gives, on this processor, the results that all machines must.
func SelfTest(set *vector.Set) error {
	name, got, want := tensor.Set, exercise(set), frozen
	if got == want {
		name, got, want = workspace.Set, exerciseWorkspace(set), frozenOnWorkspace
	}
	if got != want {
		return fmt.Errorf("this processor's %s instructions give wrong results in %s (%s)", set.Name, name, got)
	}
	return nil
}

// someNumbers serve as weights too. Any bytes are weights, so floats throughout make a matrix of any layout.
func someNumbers(count int) []float32 {
	random, numbers := rand.NewPCG(1, 2), make([]float32, count)
	for i := range numbers {
		numbers[i] = float32(int32(random.Uint64())) / (1 << 30)
	}
	return numbers
}

// exerciseWorkspace runs the loops that only the second set has, and both heights of a matrix unit's tile.
func exerciseWorkspace(set *vector.Set) string {
	const rows, keys = vector.MatrixRows + 3, lanes + 5
	numbers, digest := someNumbers(2*keys*lanes), sha256.New()
	all, to := workspace.Dense(0, 2*keys, lanes), workspace.Dense(len(numbers), rows, lanes)
	for _, headSize := range []uint32{lanes / 2, lanes} {
		local := NewLocal(NewWith(vector.View[byte](numbers), set))
		h, got := &workspace.Host{Imports: local}, make([]float32, rows*lanes)
		record := func() {
			h.Fetch(got, to)
			digest.Write(vector.View[byte](got))
		}
		h.Reserve(workspace.Shape{Floats: to.At + rows*lanes, Caches: 1, Tokens: keys, Width: lanes, HeadSize: headSize})
		h.Write(all, numbers)
		h.Store(0, 0, all.Slice(0, keys), all.Slice(keys, 2*keys))
		h.Recall(to, all.Slice(1, 1+rows), workspace.Recalling{Keys: keys, Scale: 0.25, Causal: true})
		record()
		h.Linear(to, all.Slice(0, rows), tensor.Matrix{Bits: 8, Group: lanes, Rotation: lanes}, tensor.Identity)
		h.Highest(to.Columns(0, 1), all.Slice(0, rows))
		record()
		local.Close()
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// exercise runs every loop, and every height of tile, and returns a digest of the results.
func exercise(set *vector.Set) string {
	const width, rows = 128, 100
	numbers := someNumbers(2 * rows * width)
	h, digest := NewWith(vector.View[byte](numbers), set), sha256.New()
	all, others, out := tensor.Dense(numbers, rows, width), tensor.Dense(numbers[rows*width:], rows, width), make([]float32, rows*width)
	for n := 1; n <= vector.TileRows; n++ {
		to, from := tensor.Dense(out, n, width), all.Slice(0, n)
		record := func() { digest.Write(vector.View[byte](to.Data)) }
		m := tensor.Matrix{Bits: 8, Group: width, Rotation: n % 3 * lanes}
		h.Linear(to, from, m, tensor.Activation(n-1))
		record()
		m = tensor.Matrix{Bits: 16, Group: lanes}
		h.Gated(to, from, m, m, tensor.SiLU)
		record()
		h.Normalize(to, to, from, tensor.Norm{Epsilon: 1e-5, Centred: n%2 == 0})
		h.Rotate(to, 32, 0)
		record()
		for _, queries := range []int{n, 50} {
			to = tensor.Dense(out, queries, 2*n)
			keys, values := all.Slice(0, chunk-2+n).Columns(0, 2*n), others.Slice(0, chunk-2+n).Columns(0, 2*n)
			h.Attend(to, values.Slice(0, queries), keys, values, tensor.Attention{HeadSize: 2 * n, Scale: 1, Causal: n%2 == 0})
			record()
		}
		to = tensor.Dense(out, 11*n, lanes)
		keys, values := all.Slice(0, []int{1, 2, 3, 4, 5, chunk + 3}[n-1]).Columns(0, lanes), others.Columns(0, lanes)
		h.Attend(to, values.Slice(0, to.Count), keys, values.Slice(0, keys.Count), tensor.Attention{HeadSize: 1 << n, Scale: 1, Rounded: true})
		record()
	}
	return hex.EncodeToString(digest.Sum(nil))
}
