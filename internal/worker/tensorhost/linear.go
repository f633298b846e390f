package tensorhost

import (
	"math/bits"

	"capline/guest/tensor"
	"capline/internal/worker/tensorhost/vector"
)

// A product is the task that multiplies a block of rows by a matrix, or by two. A piece is a panel, which stays in the
// cache while the rows go by.
type product struct {
	tensor.Matrix
	set *vector.Set
	// to and from are the block's rows.
	to, from tensor.Rows
	gains    []float32
	// panels are the matrix's, and ups those of the second, if there is one.
	panels, ups        []byte
	panelBytes, groups int
	then               vector.Activation

	block *block
	// A rounded input takes inputBytes, and a row of them pitch.
	inputBytes, pitch int
	aheadStep         int
}

// stripRows is how many rows go through a panel between two activations. Their outputs stay in the first cache beside it.
const stripRows = 4 * vector.TileRows

type productScratch struct {
	group        [tensor.MaxWidth]float32
	outputs, ups [stripRows * lanes]float32
}

// fetchRows is how many rows' products take as long as fetching their weights from memory.
const fetchRows = 16

// Linear multiplies rows by a matrix.
func (h *Host) Linear(to, from tensor.Rows, m tensor.Matrix, then tensor.Activation) {
	h.prepare(to, from, m, then)
	h.multiply(to, from)
}

// Gated multiplies rows by two matrices, and the results by each other.
func (h *Host) Gated(to, from tensor.Rows, gate, up tensor.Matrix, then tensor.Activation) {
	h.prepare(to, from, gate, then)
	gate.Offset = up.Offset
	require(gate == up, ErrOption)
	h.product.ups = h.aligned(up.Offset, up.Bytes(from.Width, to.Width))[4*len(h.product.gains):]
	h.multiply(to, from)
}

func (h *Host) prepare(to, from tensor.Rows, m tensor.Matrix, then tensor.Activation) {
	checkApart(to, from)
	require(to.Count == from.Count, ErrShape)
	require(m.Bits == 8 || m.Bits == 16, ErrOption)
	require(m.Group > 0 && m.Group <= tensor.MaxWidth && m.Group%lanes == 0, ErrOption)
	require(m.Rotation == 0 || m.Rotation >= lanes && bits.OnesCount(uint(m.Rotation)) == 1 && m.Group%m.Rotation == 0, ErrOption)
	groups := count(from.Width, m.Group)
	inputs := groups * m.Group
	require(inputs <= tensor.MaxWidth, ErrShape)
	matrix := h.aligned(m.Offset, m.Bytes(from.Width, to.Width))

	p := &h.product
	*p = product{Matrix: m, set: h.set, groups: groups, then: h.activation(then), block: p.block, inputBytes: m.Bits / 8}
	p.gains, p.panels = vector.View[float32](matrix[:4*inputs]), matrix[4*inputs:]
	p.panelBytes = len(p.panels) / count(to.Width, lanes)
	if h.set.Widens {
		p.inputBytes = 2
	}
	// At an odd number of cache lines, the rows of a tile share no set of the cache.
	p.pitch = inputs*p.inputBytes | 64
	if p.block == nil {
		p.block = new(block)
	}
}

func (h *Host) activation(a tensor.Activation) vector.Activation {
	all := [...]vector.Activation{
		tensor.GELU: h.set.GELU, tensor.GELUTanh: h.set.GELUTanh, tensor.SiLU: h.set.SiLU, tensor.ReLU: h.set.ReLU, tensor.Tanh: h.set.Tanh,
	}
	require(a < tensor.Activation(len(all)), ErrOption)
	return all[a]
}

// multiply takes the rows in equal blocks.
func (h *Host) multiply(to, from tensor.Rows) {
	p := &h.product
	tiles := count(from.Count, vector.TileRows)
	most := count(tiles, count(tiles, blockBytes/(p.pitch*vector.TileRows))) * vector.TileRows
	for top := 0; top < from.Count; top += most {
		rows := min(most, from.Count-top)
		p.to, p.from = to.Slice(top, top+rows), from.Slice(top, top+rows)
		p.aheadStep = min(64, count(p.panelBytes, p.tileSteps()*count(rows, vector.TileRows)))
		h.run((*rounding)(p), count(rows, vector.TileRows), int64(rows*from.Width)*roundingWork)
		h.run(p, count(to.Width, lanes), int64(max(rows, fetchRows))*int64(len(p.panels)+len(p.ups)))
	}
}

func (p *product) tileSteps() int { return len(p.gains) * p.Bits / 32 * p.set.Passes }

func (p *product) do(c *core, panel int) {
	columns := min(lanes, p.to.Width-panel*lanes)
	for top := 0; top < p.to.Count; top += stripRows {
		rows := min(stripRows, p.to.Count-top)
		to, outputs, ups := p.to.Data[top*p.to.Pitch+panel*lanes:], c.outputs[:rows*lanes], c.ups[:rows*lanes]
		// The last step writes whole lines, so where fewer columns are wanted it writes to the scratch.
		last, pitch := to, p.to.Pitch
		if columns < lanes {
			last, pitch = outputs, lanes
		}
		switch {
		case p.ups != nil:
			p.tile(c, outputs, lanes, p.panels, panel, top)
			p.tile(c, ups, lanes, p.ups, panel, top)
			if p.then != nil {
				p.then(outputs, lanes, outputs)
			}
			p.set.Multiply(last, pitch, outputs, ups)
		case p.then != nil:
			p.tile(c, outputs, lanes, p.panels, panel, top)
			p.then(last, pitch, outputs)
		default:
			p.tile(c, last, pitch, p.panels, panel, top)
		}
		for i := 0; i < rows && columns < lanes; i++ {
			copy(to[i*p.to.Pitch:][:columns], outputs[i*lanes:])
		}
	}
}

// tile multiplies the rows from top on by one panel. The tiles of a panel fetch the next between them.
func (p *product) tile(c *core, to []float32, pitch int, panels []byte, panel, top int) {
	t, own := &c.tile, panels[panel*p.panelBytes:][:p.panelBytes]
	numbers := vector.View[float32](own[:(1+p.groups)*vector.LineBytes])
	t.To, t.ToPitch, t.Rows = to, pitch, min(stripRows, p.to.Count-top)
	t.Left, t.LeftPitch, t.Roundings = p.block.rows[top*p.pitch:], p.pitch, p.block.roundings[top*p.groups:]
	t.Biases, t.Scales, t.Right = (*vector.Line)(numbers), numbers[lanes:], own[4*len(numbers):]
	t.Groups, t.Steps = p.groups, p.Group*p.Bits/32

	t.Home, t.HomePitch = address(p.to.Data[top*p.to.Pitch+panel*lanes:]), p.to.Pitch
	t.Ahead = address(numbers) + uintptr(p.panelBytes+top/vector.TileRows*p.tileSteps()*p.aheadStep)
	t.AheadStep = p.aheadStep
	if p.Bits == 8 {
		p.set.MultiplyBytes(t)
	} else {
		p.set.MultiplyWords(t)
	}
}
