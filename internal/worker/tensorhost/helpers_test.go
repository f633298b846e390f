package tensorhost

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/guest/tensor"
	"capline/internal/worker/tensorhost/vector"
)

func normal(random *rand.Rand, n int) []float32 {
	x := make([]float32, n)
	for i := range x {
		x[i] = float32(random.NormFloat64())
	}
	return x
}

// gapped returns random rows, with numbers between them that no operation may touch.
func gapped(random *rand.Rand, count, width int) tensor.Rows {
	pitch := width + random.IntN(3)*5
	return tensor.Rows{Data: normal(random, (count-1)*pitch+width), Count: count, Width: width, Pitch: pitch}
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func dot(a, b []float32) (sum float64) {
	for i := range a {
		sum += float64(a[i]) * float64(b[i])
	}
	return sum
}

// pack lays weights out as the comment of tensor.Matrix says, with random gains.
func pack(random *rand.Rand, m tensor.Matrix, weights tensor.Rows, biases []float32) []byte {
	groups := count(weights.Width, m.Group)
	inputs, size := groups*m.Group, m.Bits/8
	gains := make([]float32, inputs)
	for i := range gains {
		gains[i] = pick[float32](random, -1, 1, 1.25)
	}
	data := slices.Clone(vector.View[byte](gains))
	for first := 0; first < weights.Count; first += lanes {
		numbers, integers := make([]float32, (1+groups)*lanes), make([]byte, inputs*lanes*size)
		for j := range min(lanes, weights.Count-first) {
			numbers[j] = biases[first+j]
			row := make([]float32, inputs)
			for i, w := range weights.Row(first + j) {
				row[i] = w / gains[i]
			}
			for half := 1; half < m.Rotation; half *= 2 {
				for i := range row {
					if i&half == 0 {
						row[i], row[i+half] = (row[i]+row[i+half])/2, (row[i]-row[i+half])/2
					}
				}
			}
			for g := range groups {
				group := row[g*m.Group:][:m.Group]
				scale := max(slices.Max(group), -slices.Min(group)) / 127
				if m.Bits == 16 {
					scale = float32(math.Sqrt(dot(group, group)) / 32760)
				}
				numbers[(1+g)*lanes+j] = scale
				for i, w := range group {
					at, rounded := (g*m.Group+i)*size, int(math.Round(float64(w/scale)))
					if at = at/4*4*lanes + 4*j + at%4; m.Bits == 8 {
						integers[at] = byte(rounded + 128)
					} else {
						binary.LittleEndian.PutUint16(integers[at:], uint16(rounded))
					}
				}
			}
		}
		data = append(append(data, vector.View[byte](numbers)...), integers...)
	}
	return data
}

// checkRows runs an operation, and compares what it wrote with want, and what lies between the rows with what did.
func checkRows(t *testing.T, to tensor.Rows, tolerance float64, operation func(), want func(row, column int) float64) {
	t.Helper()
	wanted := slices.Clone(to.Data)
	for i := range to.Count * to.Width {
		wanted[i/to.Width*to.Pitch+i%to.Width] = float32(want(i/to.Width, i%to.Width))
	}
	operation()
	for i, w := range wanted {
		if got := to.Data[i]; !(math.Abs(float64(got-w)) <= tolerance) || i%to.Pitch >= to.Width && got != w {
			t.Fatalf("row %d, column %d of %d by %d is %g, not %g", i/to.Pitch, i%to.Pitch, to.Count, to.Width, got, w)
		}
	}
}

func eachSet(t *testing.T, rounds int, test func(t *testing.T, set *vector.Set, random *rand.Rand)) {
	for _, set := range vector.Sets() {
		t.Run(set.Name, func(t *testing.T) {
			for seed := range rounds {
				test(t, set, rand.New(rand.NewPCG(uint64(seed), 0)))
			}
		})
	}
}
