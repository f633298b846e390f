package tensorhost

import (
	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

// A product is the task that multiplies a block of rows by a matrix, or by two. A piece is a panel, which stays in the
// cache while the rows go by.
type product struct {
	tensor.Matrix
	set *vector.Set
	// to and from are the block's rows.
	to, from someRows
	gains    []float32
	// panels are the matrix's, and ups those of the second, if there is one.
	panels, ups        []byte
	panelBytes, groups int
	then               vector.Activation

	block *block
	// A rounded input takes inputBytes, and a row of them pitch.
	inputBytes, pitch int
	aheadStep         int
	// A block has whole units of rows, which go through a panel a strip at a time.
	unit, strip int
}

// someRows are Rows, or if each is set those of several documents. Those have a Count and a Width, and no Data.
type someRows struct {
	tensor.Rows
	each [][]float32
}

func (s someRows) row(i int) []float32 {
	if s.each != nil {
		return s.each[i]
	}
	return s.Row(i)
}

func (s someRows) slice(start, end int) someRows {
	if s.each != nil {
		return someRows{tensor.Rows{Count: end - start, Width: s.Width}, s.each[start:end]}
	}
	return someRows{Rows: s.Slice(start, end)}
}

// stripRows is how many rows go through a panel between two activations. Their outputs stay in the first cache beside it.
// A matrix unit takes more, since it scales each part's sums while it multiplies the next.
const stripRows, matrixStripRows = 4 * vector.TileRows, 4 * vector.MatrixRows

type productScratch struct {
	group        [tensor.MaxWidth]float32
	outputs, ups [matrixStripRows * lanes]float32
}

// fetchRows is how many rows' products take as long as fetching their weights from memory.
const fetchRows = 16

// Linear multiplies rows by a matrix.
func (h *Host) Linear(to, from tensor.Rows, m tensor.Matrix, then tensor.Activation) {
	s := workspace.LinearStep(m, then)
	h.require(s, to, from)
	h.multiply(s, someRows{Rows: to}, someRows{Rows: from})
}

// Gated multiplies rows by two matrices, and the results by each other.
func (h *Host) Gated(to, from tensor.Rows, gate, up tensor.Matrix, then tensor.Activation) {
	s := workspace.GatedStep(gate, up.Offset, then)
	h.require(workspace.LinearStep(gate, then), to, from)
	tensorop.Require(s.UpMatrix() == up, tensorop.ErrOption)
	h.require(s, to, from)
	h.multiply(s, someRows{Rows: to}, someRows{Rows: from})
}

func (h *Host) prepare(s workspace.Step, width, outputs int) {
	m := s.Matrix()
	groups, size := count(width, m.Group), m.Bytes(width, outputs)
	inputs, matrix := groups*m.Group, h.bytes(m.Offset, size)

	p := &h.product
	*p = product{Matrix: m, set: h.set, groups: groups, then: h.activation(s.Then), block: p.block, inputBytes: m.Bits / 8, strip: stripRows, unit: vector.TileRows}
	p.gains, p.panels = vector.View[float32](matrix[:4*inputs]), matrix[4*inputs:]
	p.panelBytes = len(p.panels) / count(outputs, lanes)
	if s.Kind == workspace.Gated {
		p.ups = h.bytes(s.Up, size)[4*inputs:]
	}
	if h.set.HasMatrixUnit() && m.Bits == 8 && groups == 1 && inputs*vector.MatrixRows <= blockBytes/2 {
		p.strip, p.unit = matrixStripRows, vector.MatrixRows
	}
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
	return all[a]
}

// multiply takes the rows in equal blocks.
func (h *Host) multiply(s workspace.Step, to, from someRows) {
	h.prepare(s, from.Width, to.Width)
	p := &h.product
	units := count(from.Count, p.unit)
	most := count(units, count(units, blockBytes/(p.pitch*p.unit))) * p.unit
	for top := 0; top < from.Count; top += most {
		rows := min(most, from.Count-top)
		p.to, p.from = to.slice(top, top+rows), from.slice(top, top+rows)
		p.aheadStep = min(64, count(p.panelBytes, p.tileSteps()*count(rows, vector.TileRows)))
		h.run((*rounding)(p), count(rows, vector.TileRows), int64(rows*from.Width)*roundingWork)
		h.run(p, count(to.Width, lanes), int64(max(rows, fetchRows))*int64(len(p.panels)+len(p.ups)))
	}
}

func (p *product) tileSteps() int { return len(p.gains) * p.Bits / 32 * p.set.Passes }

func (p *product) do(c *core, panel int) {
	columns := min(lanes, p.to.Width-panel*lanes)
	// The last step writes whole lines at one pitch, so where that will not do it writes to the scratch.
	direct := columns == lanes && p.to.each == nil
	for top := 0; top < p.to.Count; top += p.strip {
		rows := min(p.strip, p.to.Count-top)
		outputs, ups := c.outputs[:rows*lanes], c.ups[:rows*lanes]
		last, pitch := outputs, lanes
		if direct {
			last, pitch = p.to.Data[top*p.to.Pitch+panel*lanes:], p.to.Pitch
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
		for i := 0; i < rows && !direct; i++ {
			copy(p.to.row(top + i)[panel*lanes:][:columns], outputs[i*lanes:])
		}
	}
}

// tile multiplies the rows from top on by one panel. The tiles of a panel fetch the next between them.
func (p *product) tile(c *core, to []float32, pitch int, panels []byte, panel, top int) {
	t, own := &c.tile, panels[panel*p.panelBytes:][:p.panelBytes]
	numbers := vector.View[float32](own[:(1+p.groups)*vector.LineBytes])
	t.To, t.ToPitch, t.Rows = to, pitch, min(p.strip, p.to.Count-top)
	t.Left, t.LeftPitch, t.Roundings = p.block.rows[top*p.pitch:], p.pitch, p.block.roundings[top*p.groups:]
	t.Biases, t.Scales, t.Right = (*vector.Line)(numbers), numbers[lanes:], own[4*len(numbers):]
	t.Groups, t.Steps, t.Columns = p.groups, p.Group*p.Bits/32, lanes

	t.Home, t.HomePitch = address(p.to.row(top)[panel*lanes:]), p.to.Pitch
	t.Ahead = address(numbers) + uintptr(p.panelBytes+top/vector.TileRows*p.tileSteps()*p.aheadStep)
	t.AheadStep = p.aheadStep
	t.AheadLines = count(p.panelBytes/64, count(p.to.Count, p.strip))
	t.AheadLine = address(numbers) + uintptr(p.panelBytes+top/p.strip*t.AheadLines*64)
	if p.to.Count <= vector.MatrixRows/2 { // It passes the weights once, and needs them only just ahead.
		t.AheadLine = address(t.Right) + 8<<10
	}
	if p.Bits == 8 {
		p.set.MultiplyBytes(t)
	} else {
		p.set.MultiplyWords(t)
	}
}
