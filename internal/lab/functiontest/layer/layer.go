// Package layer uses every tensor operation, so that a test can compare a module with the host on its own.
package layer

import (
	"encoding/binary"
	"hash/crc32"

	"capline/guest/tensor"
)

// DataBytes is how much data Run reads. It should be floats of about 1.
const DataBytes = 1 << 20

// Run takes each byte of a document of up to 2,048 as a token, and returns a checksum. Its weights begin at base.
func Run(h tensor.Host, base uint64, doc []byte) uint32 {
	const width = 256
	rows := func(width int) tensor.Rows { return tensor.Dense(make([]float32, len(doc)*width), len(doc), width) }
	state, normal, wide, ids := rows(width), rows(width), rows(2*width), make([]uint32, len(doc))
	for i, b := range doc {
		ids[i] = uint32(b)
	}
	h.Lookup(state, ids, tensor.Table{Offset: base, Rows: 256, Bits: 32})
	h.Normalize(normal, state, tensor.Rows{}, tensor.Norm{Offset: base + 4, Epsilon: 0.5, Centred: true})
	h.Linear(wide, normal, tensor.Matrix{Offset: base + 8, Bits: 8, Group: width, Rotation: 64}, tensor.GELU)
	h.Rotate(wide.Columns(0, 384), 64, base+12)
	h.Attend(normal, wide.Columns(0, 256), wide.Columns(256, 384), wide.Columns(384, 512), tensor.Attention{HeadSize: 64, Scale: 1e-9, Causal: true})
	h.Gated(wide.Columns(0, width), normal, tensor.Matrix{Offset: base + 16, Bits: 16, Group: 128}, tensor.Matrix{Offset: base + 20, Bits: 16, Group: 128}, tensor.SiLU)
	h.Add(state, wide.Columns(0, width))
	tail := make([]byte, 7)
	h.Read(tail, h.DataSize()-7)
	all, _ := binary.Append(tail, binary.LittleEndian, state.Data) // Floats have a fixed size.
	return crc32.ChecksumIEEE(all)
}
