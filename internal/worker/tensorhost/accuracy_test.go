package tensorhost

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/guest/tensor"
	"capline/internal/worker/tensorhost/vector"
)

// These compare each operation with its textbook formula in 64 bits.

var curves = map[tensor.Activation]func(float64) float64{
	tensor.Identity: func(x float64) float64 { return x },
	tensor.GELU:     func(x float64) float64 { return x / 2 * math.Erfc(-x/math.Sqrt2) },
	tensor.GELUTanh: func(x float64) float64 { return x / 2 * (1 + math.Tanh(math.Sqrt(2/math.Pi)*(x+0.044715*x*x*x))) },
	tensor.SiLU:     func(x float64) float64 { return x / (1 + math.Exp(-x)) },
	tensor.ReLU:     func(x float64) float64 { return max(x, 0) },
	tensor.Tanh:     math.Tanh,
}

func TestActivationsFollowTheirCurves(t *testing.T) {
	eachSet(t, 1, func(t *testing.T, set *vector.Set, _ *rand.Rand) {
		from := []float32{0, 1e-30, -1e-30, 100, -100, 1e4, -1e4, 1e30, -1e30}
		for len(from) < 64*lanes {
			from = append(from, float32(len(from)-2048)/150)
		}
		to := tensor.Dense(make([]float32, len(from)), 1, len(from))
		for a := tensor.GELU; a <= tensor.Tanh; a++ {
			checkRows(t, to, 4e-6, func() { NewWith(nil, set).activation(a)(to.Data, lanes, from) },
				func(_, i int) float64 { return curves[a](float64(from[i])) })
		}
	})
}

func TestProductsAreNearThoseOfFloats(t *testing.T) {
	eachSet(t, 60, func(t *testing.T, set *vector.Set, random *rand.Rand) {
		m := tensor.Matrix{Bits: pick(random, 8, 16), Rotation: pick(random, 0, 64, 128, 256)}
		m.Group = max(m.Rotation, lanes) * (1 + random.IntN(3))
		rows, inputs, outputs := 1+random.IntN(14), pick(random, 3, 64, 100, 384, 600), pick(random, 1, 64, 70, 192)
		to, from, then := gapped(random, rows, outputs), gapped(random, rows, inputs), tensor.Activation(random.IntN(len(curves)))
		weights, biases := gapped(random, outputs, inputs), normal(random, 2*outputs)
		for i := range weights.Data {
			weights.Data[i] /= root(float32(inputs))
		}
		// The second matrix has the same gains, and other biases.
		seed, up := random.Uint64(), m
		data := pack(rand.New(rand.NewPCG(seed, 0)), m, weights, biases)
		up.Offset = m.Bytes(inputs, outputs)
		h := NewWith(append(data, pack(rand.New(rand.NewPCG(seed, 0)), m, weights, biases[outputs:])...), set)
		tolerance := map[int]float64{8: 0.07, 16: 0.002}[m.Bits]
		gate := func(i, j int) float64 { return curves[then](dot(from.Row(i), weights.Row(j)) + float64(biases[j])) }
		checkRows(t, to, tolerance, func() { h.Linear(to, from, m, then) }, gate)
		checkRows(t, to, 6*tolerance, func() { h.Gated(to, from, m, up, then) }, func(i, j int) float64 {
			return gate(i, j) * (dot(from.Row(i), weights.Row(j)) + float64(biases[outputs+j]))
		})
	})
}

func TestTheLargestSumsDoNotOverflow(t *testing.T) {
	eachSet(t, 1, func(t *testing.T, set *vector.Set, random *rand.Rand) {
		ones := tensor.Dense(slices.Repeat([]float32{1}, 8*tensor.MaxWidth), 8, tensor.MaxWidth)
		for _, bits := range []int{8, 16} {
			m, to := tensor.Matrix{Bits: bits, Group: tensor.MaxWidth}, gapped(random, ones.Count, 1)
			h := NewWith(pack(random, m, ones.Slice(0, 1), []float32{0}), set)
			checkRows(t, to, 0.01*tensor.MaxWidth, func() { h.Linear(to, ones, m, tensor.Identity) }, func(int, int) float64 { return tensor.MaxWidth })
		}
	})
}

func randomAttention(random *rand.Rand) (to, queries, keys, values tensor.Rows, a tensor.Attention) {
	a = tensor.Attention{HeadSize: pick(random, 1, 7, 8, 26, 32, 64), Scale: pick[float32](random, 0.1, 2), Causal: random.IntN(2) == 0}
	tokens, width := pick(random, 1, 5, 96, 97, 200), a.HeadSize*(1+random.IntN(2))
	askers, sharers := 1+random.IntN(min(tokens, 70)), 1+random.IntN(3)
	return gapped(random, askers, width*sharers), gapped(random, askers, width*sharers), gapped(random, tokens, width), gapped(random, tokens, width), a
}

func TestAttentionIsASoftmax(t *testing.T) {
	eachSet(t, 30, func(t *testing.T, set *vector.Set, random *rand.Rand) {
		to, queries, keys, values, a := randomAttention(random)
		checkRows(t, to, 5e-5, func() { NewWith(nil, set).Attend(to, queries, keys, values, a) }, softmax(queries, keys, values, a))
	})
}

func TestRoundedAttentionIsNearlyASoftmax(t *testing.T) {
	eachSet(t, 20, func(t *testing.T, set *vector.Set, random *rand.Rand) {
		a := tensor.Attention{HeadSize: pick(random, 2, 16, 32, 64), Scale: pick[float32](random, 0.1, 0.5), Rounded: true}
		askers, tokens, width := pick(random, 1, 9, 70), pick(random, 1, 2, 5, 96, 97, 195), pick(random, 64, 128)
		to, queries, keys, values := gapped(random, askers, width), gapped(random, askers, width), gapped(random, tokens, width), gapped(random, tokens, width)
		checkRows(t, to, 4e-3, func() { NewWith(nil, set).Attend(to, queries, keys, values, a) }, softmax(queries, keys, values, a))
	})
}

func TestRoundedAttentionAtItsLimits(t *testing.T) {
	eachSet(t, 1, func(t *testing.T, set *vector.Set, random *rand.Rand) {
		h, to, a := NewWith(nil, set), gapped(random, 1, lanes), tensor.Attention{HeadSize: lanes, Scale: 1, Rounded: true}
		// Every sum is the largest that there can be. If a score wrapped around, the first key would win.
		ones := tensor.Dense(slices.Repeat([]float32{1}, tensor.MaxRoundedTokens*lanes), tensor.MaxRoundedTokens, lanes)
		clear(ones.Row(0))
		checkRows(t, to, 1e-6, func() { h.Attend(to, ones.Slice(1, 2), ones, ones, a) }, func(int, int) float64 { return 1 })

		query := gapped(random, 1, lanes)
		query.Data[0] = float32(math.Inf(1))
		if h.Attend(to, query, ones, ones, a); !math.IsInf(float64(to.Data[0]), -1) {
			t.Errorf("a query that had overflowed gave %g", to.Data[0])
		}
	})
}

func TestAttentionOfOtherShapesIsNotRounded(t *testing.T) {
	h, random := New(nil), rand.New(rand.NewPCG(1, 1))
	for _, s := range []struct {
		tokens, width, sharers, size int
		causal, rounds               bool
	}{
		{tensor.MaxRoundedTokens, 64, 1, 32, false, true}, {tensor.MaxRoundedTokens + 1, 64, 1, 32, false, false}, {9, 64, 1, 32, true, false},
		{9, 96, 1, 32, false, false}, {9, 64, 2, 32, false, false}, {9, 64, 1, 1, false, false}, {9, 192, 1, 48, false, false}, {9, 128, 1, 128, false, false},
	} {
		queries, keys := dense(random, 2, s.width*s.sharers), dense(random, s.tokens, s.width)
		attend := func(rounded bool) []float32 {
			to := dense(random, 2, queries.Width)
			h.Attend(to, queries, keys, keys, tensor.Attention{HeadSize: s.size, Scale: 0.1, Causal: s.causal, Rounded: rounded})
			return to.Data
		}
		if slices.Equal(attend(true), attend(false)) == s.rounds {
			t.Errorf("%+v is not so", s)
		}
	}
}

// softmax must be asked for a row's columns in order.
func softmax(queries, keys, values tensor.Rows, a tensor.Attention) func(row, column int) float64 {
	var weights []float64
	return func(i, j int) float64 {
		seen, shared := keys.Count, j/a.HeadSize/(queries.Width/keys.Width)*a.HeadSize
		if a.Causal {
			seen += i + 1 - queries.Count
		}
		if j%a.HeadSize == 0 {
			weights = weights[:0]
			for n := range seen {
				weights = append(weights, math.Exp(float64(a.Scale)*dot(queries.Row(i)[j:][:a.HeadSize], keys.Row(n)[shared:])))
			}
		}
		var sum, total float64
		for n, w := range weights {
			sum, total = sum+w*float64(values.Row(n)[shared+j%a.HeadSize]), total+w
		}
		return sum / total
	}
}

// A prompt's cached keys, and generation, rest on this.
func TestAQueryGivesTheSameAloneAsWithOthers(t *testing.T) {
	eachSet(t, 8, func(t *testing.T, set *vector.Set, random *rand.Rand) {
		to, queries, keys, values, a := randomAttention(random)
		a.Causal = true
		h, alone := NewWith(nil, set), gapped(random, 1, to.Width)
		h.Attend(to, queries, keys, values, a)
		for i := range to.Count {
			seen := keys.Count - to.Count + i + 1
			h.Attend(alone, queries.Slice(i, i+1), keys.Slice(0, seen), values.Slice(0, seen), a)
			if !slices.Equal(alone.Row(0), to.Row(i)) {
				t.Fatalf("query %d of %d differs", i, to.Count)
			}
		}
	})
}

func TestNormsFollowTheirFormulas(t *testing.T) {
	eachSet(t, 40, func(t *testing.T, set *vector.Set, random *rand.Rand) {
		rows, width := 1+random.IntN(20), pick(random, 5, 64, 100, 192)
		state, numbers := gapped(random, rows, width), normal(random, 2*width)
		to, change := pick(random, state, gapped(random, rows, width)), pick(random, tensor.Rows{}, gapped(random, rows, width))
		n, sums := tensor.Norm{Epsilon: 0.01, Centred: random.IntN(2) == 0}, state
		sums.Data = slices.Clone(state.Data)
		for i := range change.Count * width {
			sums.Row(i / width)[i%width] += change.Row(i / width)[i%width]
		}
		checkRows(t, to, 1e-5, func() { NewWith(vector.View[byte](numbers), set).Normalize(to, state, change, n) }, func(i, j int) float64 {
			x, mean := sums.Row(i), 0.0
			for k := 0; k < width && n.Centred; k++ {
				mean += float64(x[k]) / float64(width)
			}
			return (float64(x[j])-mean)/math.Sqrt(dot(x, x)/float64(width)-mean*mean+0.01)*float64(numbers[j]) + float64(numbers[width+j])
		})
		if &to.Data[0] != &state.Data[0] && !slices.Equal(state.Data, sums.Data) {
			t.Fatal("the state is not the sum")
		}
	})
}

func TestTheSmallOperationsFollowTheirFormulas(t *testing.T) {
	eachSet(t, 20, func(t *testing.T, set *vector.Set, random *rand.Rand) {
		size := pick(random, 2, 26, 32, 80, 128)
		x, other := gapped(random, 3, 2*size), gapped(random, 3, 2*size)
		numbers := normal(random, 8*size)
		h := NewWith(vector.View[byte](numbers), set)
		checkRows(t, x, 2e-6, func() { h.Rotate(x, size, 4) }, func(i, j int) float64 {
			half, turns := size/2, numbers[1+i*size+j%(size/2):]
			if j%size < half {
				return dot([]float32{x.Row(i)[j], -x.Row(i)[j+half]}, []float32{turns[0], turns[half]})
			}
			return dot([]float32{x.Row(i)[j], x.Row(i)[j-half]}, []float32{turns[0], turns[half]})
		})
		checkRows(t, x, 0, func() { h.Add(x, other) }, func(i, j int) float64 { return float64(x.Row(i)[j] + other.Row(i)[j]) })
		one := gapped(random, 1, x.Width)
		checkRows(t, one, 0, func() { h.Add(one, x) }, func(_, j int) float64 { return float64(one.Data[j] + x.Row(0)[j] + x.Row(1)[j] + x.Row(2)[j]) })
		ids := []uint32{3, 0, 2}
		checkRows(t, x, 0, func() { h.Lookup(x, ids, tensor.Table{Rows: 4, Bits: 32}) }, func(i, j int) float64 { return float64(numbers[int(ids[i])*x.Width+j]) })
		halves := make([]uint16, len(numbers))
		for i, v := range numbers {
			halves[i] = uint16(math.Float32bits(v) >> 16)
		}
		checkRows(t, x, 0.04, func() { NewWith(vector.View[byte](halves), set).Lookup(x, ids, tensor.Table{Rows: 4, Bits: 16}) },
			func(i, j int) float64 { return float64(numbers[int(ids[i])*x.Width+j]) })
	})
}
