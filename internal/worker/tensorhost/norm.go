package tensorhost

import (
	"math"

	"capline/guest/tensor"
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
	checkApart(state)
	require(sameShape(to, state), ErrShape)
	if inPlace := address(extent(to)) == address(state.Data) && to.Pitch == state.Pitch; !inPlace {
		checkApart(to, state)
	}
	if change.Count != 0 {
		require(sameShape(change, state), ErrShape)
		checkApart(change, to, state)
	}
	both := h.floats(n.Offset, 2*state.Width)
	h.norm = norm{n, h.set, to, state, change, both[:state.Width], both[state.Width:]}
	h.run(&h.norm, count(state.Count, normRows), int64(state.Count)*int64(state.Width)*normWork)
}

func (n *norm) do(_ *core, piece int) {
	for i := piece * normRows; i < min((piece+1)*normRows, n.state.Count); i++ {
		if n.change.Count != 0 {
			add(n.set, n.state.Row(i), n.change.Row(i))
		}
		n.row(n.to.Row(i), n.state.Row(i))
	}
}

func (n *norm) row(to, x []float32) {
	cut, width, rest := whole(x), float32(len(x)), vector.Portable
	var mean float32
	if n.Centred {
		mean = n.set.Sum(x[:cut])
		if cut < len(x) {
			mean += rest.Sum(x[cut:])
		}
		mean /= width
	}
	squares := n.set.Squares(x[:cut], mean)
	if cut < len(x) {
		squares += rest.Squares(x[cut:], mean)
	}
	factor := 1 / root(squares/width+n.Epsilon)
	n.set.Normalize(to[:cut], x, n.gains, n.biases, mean, factor)
	rest.Normalize(to[cut:], x[cut:], n.gains[cut:], n.biases[cut:], mean, factor)
}

// root is rounded correctly, and so is the same on every processor.
func root(x float32) float32 { return float32(math.Sqrt(float64(x))) }
