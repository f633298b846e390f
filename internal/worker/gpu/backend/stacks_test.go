package backend

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/base/must"
	"capline/internal/lab/long"
	"capline/internal/worker/gpu/ptx"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

// A stack is a transformer's layers, with random weights.
type stack struct {
	name                            string
	depth, width, keys, head, inner int
	encoder                         bool

	model        tensorop.Model
	data         []byte
	words, turns uint64
	layers       []layer
}

type layer struct {
	project, mix, gate, up, down tensor.Matrix
	norm                         tensor.Norm
}

const vocabulary, rowsAtOnce = 100, 256

func (s stack) build(tokens int) *stack {
	random := seeded(1)
	floats := func(count int, mean, spread float64) uint64 {
		at := len(s.data)
		s.data = append(s.data, vector.View[byte](ptx.Each(count, func(int) float32 { return float32(mean + spread*random.NormFloat64()) }))...)
		return uint64(at)
	}
	weights := vector.View[byte](ptx.Each(tensor.Panel*max(s.inner, s.width)/4, func(int) uint32 { return random.Uint32() }))
	matrix := func(inputs, outputs int) tensor.Matrix {
		m := tensor.Matrix{Offset: floats(inputs, 1, 0.1), Bits: 8, Group: inputs, Rotation: 64}
		for range outputs / tensor.Panel {
			scale := 1 / (8 * 74 * math.Sqrt(float64(inputs)))
			floats(tensor.Panel, 0, 0.01)
			floats(tensor.Panel, scale, scale/10)
			s.data = append(s.data, weights[:tensor.Panel*inputs]...)
		}
		return m
	}
	w := s.width
	s.data = make([]byte, 0, s.depth*w*(2*w+2*s.keys+3*s.inner)*21/20)
	s.words, s.turns = floats(vocabulary*w, 0, 1), floats(tokens*s.head, 0, 0.7)
	for range s.depth {
		norm := tensor.Norm{Offset: floats(w, 1, 0.1), Epsilon: 1e-5, Centred: s.encoder}
		floats(w, 0, 0.01)
		s.layers = append(s.layers, layer{matrix(w, w+2*s.keys), matrix(w, w), matrix(w, s.inner), matrix(w, s.inner), matrix(s.inner, w), norm})
	}
	s.model.DataSize = uint64(len(s.data))
	s.model.Shape = workspace.Shape{
		Floats: uint32(min(tokens, rowsAtOnce) * (2*w + max(s.inner, w+2*s.keys))),
		Caches: uint32(s.depth), Tokens: uint32(tokens), Width: uint32(s.keys), HeadSize: uint32(s.head),
	}
	return &s
}

// A listing is the Imports that only make a list.
type listing struct {
	workspace.Imports
	tensorop.List
}

func (l *listing) Do(op *workspace.Op) { l.Ops = append(l.Ops, *op) }

func (l *listing) Write(to workspace.Rows, numbers []float32) {
	l.Do(&workspace.Op{Step: workspace.Step{Kind: workspace.Write}, To: to})
	l.Written = append(l.Written, numbers...)
}

func (l *listing) Fetch(_ []float32, from workspace.Rows) {
	l.Do(&workspace.Op{Step: workspace.Step{Kind: workspace.Fetch}, From: from})
}

// read lists the work on random tokens from one position up to another, and fetches the last state.
func (s *stack) read(random *rand.Rand, position, end int) tensorop.List {
	l, w := new(listing), s.width
	h := workspace.Host{Imports: l}
	for ; position < end; position += rowsAtOnce {
		n := min(end-position, rowsAtOnce)
		state, normed, wide := workspace.Dense(0, n, w), workspace.Dense(n*w, n, w), func(width int) workspace.Rows { return workspace.Dense(2*n*w, n, width) }
		h.WriteIDs(wide(1), ptx.Each(n, func(int) uint32 { return random.Uint32N(vocabulary) }))
		h.Lookup(state, wide(1), tensor.Table{Offset: s.words, Rows: vocabulary, Bits: 32})
		for i, layer := range s.layers {
			projected, from := wide(w+2*s.keys), state
			if !s.encoder {
				from = normed
				h.Normalize(normed, state, workspace.Rows{}, layer.norm)
			}
			h.Linear(projected, from, layer.project, tensor.Identity)
			if !s.encoder {
				h.Rotate(projected.Columns(0, w+s.keys), s.head, s.turns, position)
			}
			h.Store(i, position, projected.Columns(w, w+s.keys), projected.Columns(w+s.keys, w+2*s.keys))
			h.Recall(normed, projected.Columns(0, w), workspace.Recalling{Cache: i, Keys: position + n, Scale: 0.125, Causal: !s.encoder})
			h.Linear(wide(w), normed, layer.mix, tensor.Identity)
			h.Normalize(from, state, wide(w), layer.norm)
			if s.encoder {
				h.Linear(wide(s.inner), state, layer.up, tensor.GELU)
				h.Linear(normed, wide(s.inner), layer.down, tensor.Identity)
				h.Normalize(state, state, normed, layer.norm)
			} else {
				h.Gated(wide(s.inner), normed, layer.gate, layer.up, tensor.SiLU)
				h.Linear(normed, wide(s.inner), layer.down, tensor.Identity)
				h.Add(state, normed)
			}
		}
		if position+n == end {
			l.Fetch(nil, state.Slice(n-1, n))
		}
	}
	return l.List
}

// compare has documents of some lengths read after a shared prefix, then take another token each, and then give up their seats.
func (s *stack) compare(t testing.TB, g *GPU, prefix int, lengths ...int) error {
	random, model := seeded(2), s.model
	if prefix > 0 {
		model.Start = []tensorop.List{s.read(random, 0, prefix)}
	}
	batches := make([][]tensorop.Work, 3)
	for seat, length := range lengths {
		batches[0] = append(batches[0], tensorop.Work{Seat: seat, Fresh: true, List: s.read(random, prefix, prefix+length)})
		batches[1] = append(batches[1], tensorop.Work{Seat: seat, List: s.read(random, prefix+length, prefix+length+1)})
		batches[2] = append(batches[2], tensorop.Work{Seat: seat, Fresh: true, List: s.read(random, prefix, prefix+2)})
	}
	return compareAll(t, g, &model, s.data, batches...)
}

var (
	tinyDecoder = stack{name: "decoder", depth: 1, width: 128, keys: 64, head: 64, inner: 320}
	tinyEncoder = stack{name: "encoder", depth: 1, width: 64, keys: 64, head: 32, inner: 128, encoder: true}
	realStacks  = []stack{
		{name: "MiniLM", depth: 6, width: 384, keys: 384, head: 32, inner: 1536, encoder: true},
		{name: "SmolLM2-135M", depth: 30, width: 576, keys: 192, head: 64, inner: 1536},
		{name: "Qwen2.5-0.5B", depth: 24, width: 896, keys: 128, head: 64, inner: 4864},
		{name: "Llama-8B", depth: 32, width: 4096, keys: 1024, head: 128, inner: 14336},
	}
)

func TestWholeStacksGiveTheProcessorsBitsInABatch(t *testing.T) {
	long.Test(t)
	stacks := []stack{tinyDecoder, tinyEncoder}
	if *realShapes {
		stacks = realStacks
	}
	for _, s := range stacks {
		t.Run(s.name, func(t *testing.T) {
			if !*onGPU {
				s.depth = 1
			}
			if err := s.build(200).compare(t, chosenGPU(t, ptx.Ampere), 5, 130, 3, 70); err != nil {
				t.Error(err)
			}
		})
	}
}

// BenchmarkStacks takes -gpu. Its rate includes checking and sampling, and device-ms is a batch's time on the GPU alone.
func BenchmarkStacks(b *testing.B) {
	if !*onGPU {
		b.Skip("the simulator's speed says nothing")
	}
	for _, s := range realStacks {
		b.Run(s.name, func(b *testing.B) {
			tokens := 512
			if s.encoder {
				tokens = rowsAtOnce
			}
			s := s.build(tokens + 1)
			backend := must.Get(chosenGPU(b, ptx.Ampere).Open(&s.model, s.data, seeded(3)))
			for _, documents := range []int{1, 16, 64} {
				s.benchmark(b, backend, "read", documents, 0, tokens)
				s.benchmark(b, backend, "generate", documents, tokens, tokens+1)
			}
		})
	}
}

func (s *stack) benchmark(b *testing.B, backend *Backend, what string, documents, position, end int) {
	b.Run(fmt.Sprint(what, "-", documents), func(b *testing.B) {
		batch := ptx.Each(documents, func(seat int) tensorop.Work {
			return tensorop.Work{Seat: seat, Fresh: position == 0, List: s.read(seeded(uint64(seat)), position, end)}
		})
		run := func() time.Duration {
			_, took, err := backend.Run(b.Context(), batch)
			return must.Get(took, err)
		}
		run() // It compiles.
		var onDevice time.Duration
		for b.Loop() {
			onDevice += run()
		}
		b.ReportMetric(float64(b.N*documents*(end-position))/b.Elapsed().Seconds(), "tokens/s")
		b.ReportMetric(1000*onDevice.Seconds()/float64(b.N), "device-ms")
	})
}
