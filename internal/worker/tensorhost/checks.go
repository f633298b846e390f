package tensorhost

import (
	"unsafe"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

func span(r tensor.Rows) tensorop.Span {
	return tensorop.Span{At: uint64(address(r.Data) / 4), Count: r.Count, Width: r.Width, Pitch: r.Pitch, Room: len(r.Data)}
}

// require checks an operation, whose rows come in the order of tensorop.Operands.
func (h *Host) require(s workspace.Step, rows ...tensor.Rows) {
	var spans [4]tensorop.Span
	for i, r := range rows {
		spans[i] = span(r)
	}
	tensorop.Operands{To: spans[0], From: spans[1], Second: spans[2], Third: spans[3]}.Require(s, h.DataSize())
}

// extent returns all from the first number of the rows to the last.
func extent(r tensor.Rows) []float32 { return r.Data[:(r.Count-1)*r.Pitch+r.Width] }

func address[T any](s []T) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(s))) }

func (h *Host) bytes(offset, size uint64) []byte { return h.data[offset:][:size:size] }

func (h *Host) floats(offset uint64, count int) []float32 {
	return vector.View[float32](h.bytes(offset, 4*uint64(count)))
}
