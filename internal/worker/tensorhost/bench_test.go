package tensorhost

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/guest/tensor"
	"capline/internal/worker/tensorhost/vector"
)

// benchSets reports billions of units a second, for each set but the portable one.
func benchSets(b *testing.B, name string, units int, prepare func(set *vector.Set, random *rand.Rand) (operation func())) {
	sets := vector.Sets()
	for _, set := range sets[:len(sets)-1] {
		b.Run(set.Name+"/"+name, func(b *testing.B) {
			operation := prepare(set, rand.New(rand.NewPCG(1, 1)))
			for b.Loop() {
				operation()
			}
			b.ReportMetric(float64(units)*float64(b.N)/float64(b.Elapsed().Nanoseconds()), "G/s")
		})
	}
}

func dense(random *rand.Rand, count, width int) tensor.Rows {
	return tensor.Dense(normal(random, count*width), count, width)
}

// BenchmarkLinear has the shapes of MiniLM, SmolLM2 135M, Qwen 0.5B and Llama 8B. The weights come from memory.
func BenchmarkLinear(b *testing.B) {
	for _, s := range []struct {
		rows, inputs, outputs, bits, group int
		then                               tensor.Activation
	}{
		{16, 384, 1152, 8, 384, 0}, {128, 384, 1152, 8, 384, 0}, {128, 384, 384, 8, 384, 0}, {128, 384, 1536, 8, 384, tensor.GELU}, {128, 1536, 384, 8, 1536, 0},
		{128, 384, 1152, 8, 128, 0}, {128, 384, 1152, 16, 384, 0},
		{512, 576, 1536, 8, 576, tensor.SiLU}, {512, 896, 4864, 8, 896, tensor.SiLU}, {512, 4864, 896, 8, 4864, 0}, {512, 14336, 1024, 8, 14336, 0},
		{1, 896, 4864, 8, 896, 0}, {1, 4864, 896, 8, 4864, 0},
	} {
		name := fmt.Sprintf("%dx%dx%d,bits=%d,group=%d,then=%d", s.rows, s.inputs, s.outputs, s.bits, s.group, s.then)
		benchSets(b, name, s.rows*s.inputs*s.outputs, func(set *vector.Set, random *rand.Rand) func() {
			m := tensor.Matrix{Bits: s.bits, Group: s.group, Rotation: lanes}
			one := pack(random, m, dense(random, s.outputs, s.inputs), normal(random, s.outputs))
			h, to, from := NewWith(slices.Repeat(one, count(128<<20, len(one))), set), dense(random, s.rows, s.outputs), dense(random, s.rows, s.inputs)
			return func() {
				m.Offset = (m.Offset + uint64(len(one))) % h.DataSize()
				h.Linear(to, from, m, s.then)
			}
		})
	}
}

func BenchmarkAttend(b *testing.B) {
	for _, s := range []struct {
		queries, keys, size, heads, shared int
		causal, rounded                    bool
	}{
		{128, 128, 32, 12, 12, false, false}, {256, 256, 32, 12, 12, false, false}, {512, 512, 64, 12, 12, false, false},
		{128, 128, 32, 12, 12, false, true}, {256, 256, 32, 12, 12, false, true}, {512, 512, 64, 12, 12, false, true},
		{512, 512, 64, 9, 3, true, false}, {512, 2048, 128, 32, 8, true, false}, {1, 512, 64, 9, 3, true, false},
	} {
		pairs := s.queries * s.keys
		if s.causal {
			pairs -= s.queries * (s.queries - 1) / 2
		}
		benchSets(b, fmt.Sprint(s), 2*pairs*s.size*s.heads, func(set *vector.Set, random *rand.Rand) func() {
			wide, narrow := s.heads*s.size, s.shared*s.size
			h, to, all := NewWith(nil, set), dense(random, s.queries, wide), dense(random, s.keys, wide+2*narrow)
			return func() {
				h.Attend(to, all.Slice(0, s.queries).Columns(0, wide), all.Columns(wide, wide+narrow), all.Columns(wide+narrow, all.Width),
					tensor.Attention{HeadSize: s.size, Scale: 0.125, Causal: s.causal, Rounded: s.rounded})
			}
		})
	}
}

func BenchmarkNormalize(b *testing.B) {
	benchSets(b, "128x384", 128*384, func(set *vector.Set, random *rand.Rand) func() {
		h, state, change := NewWith(vector.View[byte](normal(random, 768)), set), dense(random, 128, 384), dense(random, 128, 384)
		return func() { h.Normalize(state, state, change, tensor.Norm{Centred: true}) }
	})
}

// BenchmarkCores is a decoder's layer of each width, on the second half of 512 tokens. Its weights come from memory.
func BenchmarkCores(b *testing.B) {
	for _, s := range []struct{ width, inner, keys int }{{576, 1536, 192}, {896, 4864, 128}, {2048, 8192, 512}} {
		random := rand.New(rand.NewPCG(1, 1))
		up, down := tensor.Matrix{Bits: 8, Group: s.width, Rotation: lanes}, tensor.Matrix{Bits: 8, Group: s.inner, Rotation: lanes}
		h := New(vector.View[byte](slices.Repeat([]float32{1e-3}, 32<<20)))
		next := func(m tensor.Matrix) tensor.Matrix {
			m.Offset = 64 * random.Uint64N(h.DataSize()/100)
			return m
		}
		state, mixed, inner, keys := dense(random, 256, s.width), dense(random, 256, s.width), dense(random, 256, s.inner), dense(random, 512, s.keys)
		queries := tensor.Dense(inner.Data, 256, s.width)
		for _, cores := range []int{1, 2, 4} {
			b.Run(fmt.Sprintf("width=%d,cores=%d", s.width, cores), func(b *testing.B) {
				h.UseCores(cores)
				for b.Loop() {
					h.Linear(queries, state, next(up), tensor.Identity)
					h.Attend(mixed, queries, keys, keys, tensor.Attention{HeadSize: 64, Scale: 0.125, Causal: true})
					h.Linear(queries, mixed, next(up), tensor.Identity)
					h.Normalize(mixed, state, tensor.Rows{}, tensor.Norm{})
					h.Gated(inner, state, next(up), next(up), tensor.SiLU)
					h.Linear(mixed, inner, next(down), tensor.Identity)
				}
			})
		}
	}
}
