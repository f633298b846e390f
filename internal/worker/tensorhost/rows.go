package tensorhost

import (
	"math"
	"slices"

	"capline/guest/tensor"
	"capline/internal/worker/tensorhost/vector"
)

// DataSize is the length of the data.
func (h *Host) DataSize() uint64 { return uint64(len(h.data)) }

// Read copies data.
func (h *Host) Read(to []byte, offset uint64) { copy(to, h.bytes(offset, uint64(len(to)))) }

// Lookup copies rows of a table. Its bits are copied, so a NaN among them is the same everywhere.
func (h *Host) Lookup(to tensor.Rows, ids []uint32, t tensor.Table) {
	require(!overlap(extent(to), vector.View[float32](ids)), ErrOverlap)
	require(len(ids) == to.Count && t.Rows > 0 && t.Rows <= math.MaxInt32, ErrShape)
	require(t.Bits == 16 || t.Bits == 32, ErrOption)
	require(slices.Max(ids) < uint32(t.Rows), ErrID)
	size := to.Width * (t.Bits / 8)
	table := h.aligned(t.Offset, uint64(t.Rows)*uint64(size))
	for i, id := range ids {
		row, from := vector.View[uint32](to.Row(i)), table[int(id)*size:][:size]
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
	checkApart(to, from)
	require(to.Width == from.Width && (to.Count == from.Count || to.Count == 1), ErrShape)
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
	checkApart(x)
	require(headSize > 0 && headSize%2 == 0 && x.Width%headSize == 0, ErrShape)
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
