package tensorhost

import (
	"math"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/tensorhost/vector"
)

// A norm is the task of one call of Normalize. A piece is normRows rows.
type norm struct {
	tensor.Norm
	set               *vector.Set
	to, state, change tensor.Rows
	gains, biases     []float32
}

const (
	normRows = 16
	// normWork is what a number costs, in products of bytes.
	normWork = 100
)

// Normalize adds a change to the state, and normalizes that.
func (h *Host) Normalize(to, state, change tensor.Rows, n tensor.Norm) {
	h.require(workspace.NormalizeStep(n, 0), to, state, change)
	both := h.floats(n.Offset, 2*state.Width)
	h.norm = norm{n, h.set, to, state, change, both[:state.Width], both[state.Width:]}
	h.run(&h.norm, count(state.Count, normRows), int64(state.Count)*int64(state.Width)*normWork)
}

// do takes all its rows through each step before the next, so that the processor need not wait for a row's sums.
func (n *norm) do(_ *core, piece int) {
	var means, factors [normRows]float32
	first := piece * normRows
	rows, cut, rest := min(normRows, n.state.Count-first), whole(n.gains), vector.Portable
	for i := range rows {
		x := n.state.Row(first + i)
		if n.change.Count != 0 {
			add(n.set, x, n.change.Row(first+i))
		}
		if n.Centred {
			means[i] = n.set.Sum(x[:cut])
			if cut < len(x) {
				means[i] += rest.Sum(x[cut:])
			}
			means[i] /= float32(len(x))
		}
	}
	for i := range rows {
		x := n.state.Row(first + i)
		squares := n.set.Squares(x[:cut], means[i])
		if cut < len(x) {
			squares += rest.Squares(x[cut:], means[i])
		}
		factors[i] = 1 / root(squares/float32(len(x))+n.Epsilon)
	}
	for i := range rows {
		to, x := n.to.Row(first+i), n.state.Row(first+i)
		n.set.Normalize(to[:cut], x, n.gains, n.biases, means[i], factors[i])
		if cut < len(x) {
			rest.Normalize(to[cut:], x[cut:], n.gains[cut:], n.biases[cut:], means[i], factors[i])
		}
	}
}

// root is rounded correctly, and so is the same on every processor.
func root(x float32) float32 { return float32(math.Sqrt(float64(x))) }
