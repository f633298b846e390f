package tensorhost

import (
	"slices"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

// DataSize is the length of the data.
func (h *Host) DataSize() uint64 { return uint64(len(h.data)) }

// Read copies data.
func (h *Host) Read(to []byte, offset uint64) {
	tensorop.RequireData(h.DataSize(), offset, uint64(len(to)))
	copy(to, h.data[offset:])
}

// Lookup copies rows of a table. Its bits are copied, so a NaN among them is the same everywhere.
func (h *Host) Lookup(to tensor.Rows, ids []uint32, t tensor.Table) {
	h.require(workspace.LookupStep(t), to, tensor.Dense(vector.View[float32](ids), len(ids), 1))
	tensorop.Require(slices.Max(ids) < uint32(t.Rows), tensorop.ErrID)
	h.lookup(to, tensor.Dense(vector.View[float32](ids), len(ids), 1), t)
}

func (h *Host) lookup(to, ids tensor.Rows, t tensor.Table) {
	size := uint64(to.Width * (t.Bits / 8))
	for i := range to.Count {
		id := vector.View[uint32](ids.Row(i))[0]
		if id >= uint32(t.Rows) {
			hide(to.Row(i))
			continue
		}
		row, from := vector.View[uint32](to.Row(i)), h.bytes(t.Offset+uint64(id)*size, size)
		if t.Bits == 32 {
			copy(vector.View[byte](row), from)
			continue
		}
		for j, half := range vector.View[uint16](from)[:len(row)] {
			row[j] = uint32(half) << 16
		}
	}
}

// Add adds rows to as many, or to one.
func (h *Host) Add(to, from tensor.Rows) {
	h.require(workspace.Step{Kind: workspace.Add}, to, from)
	for i := range from.Count {
		add(h.set, to.Row(min(i, to.Count-1)), from.Row(i))
	}
}

// whole is how much of a row a set's loops take. The portable ones take the rest, on every machine.
func whole(row []float32) int { return len(row) / lanes * lanes }

func add(set *vector.Set, to, from []float32) {
	n := whole(to)
	set.Add(to[:n], from)
	vector.Portable.Add(to[n:], from[n:])
}

// Rotate applies rotary position embeddings.
func (h *Host) Rotate(x tensor.Rows, headSize int, turns uint64) {
	h.require(workspace.RotateStep(headSize, turns), x)
	table, half := h.floats(turns, x.Count*headSize), headSize/2
	n := half / vector.TurnLanes * vector.TurnLanes
	for i := range x.Count {
		cosines, sines := table[i*headSize:], table[i*headSize+half:]
		for head := range slices.Chunk(x.Row(i), headSize) {
			h.set.Turn(head[:n], head[half:], cosines, sines)
			if n < half {
				vector.Portable.Turn(head[n:half], head[half+n:], cosines[n:], sines[n:])
			}
		}
	}
}

// hide fills numbers with negative infinity.
func hide(numbers []float32) {
	for len(numbers) > 0 {
		numbers = numbers[copy(numbers, hidden[:]):]
	}
}

// highest returns the place of the first highest number.
func (h *Host) highest(row []float32) int {
	n := whole(row)
	top := max(h.set.Greatest(row[:n]), vector.Portable.Greatest(row[n:]))
	if top == hidden[0] {
		return 0
	}
	return slices.Index(row, top)
}
