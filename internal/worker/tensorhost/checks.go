package tensorhost

import (
	"unsafe"

	"capline/guest/tensor"
	"capline/internal/worker/tensorhost/vector"
)

// A Misuse is the rule that an operation's arguments broke. It quotes none of them, since they may come from a document.
type Misuse string

func (m Misuse) Error() string { return string(m) }

// The misuses.
const (
	ErrShape   Misuse = "a tensor's shape does not suit the operation, or passes a limit"
	ErrPlace   Misuse = "a tensor lies outside the memory, or is not aligned"
	ErrOverlap Misuse = "a tensor that is written overlaps another"
	ErrData    Misuse = "weights lie outside the data, or are not aligned"
	ErrOption  Misuse = "a tensor operation has an option that is not allowed"
	ErrID      Misuse = "an ID is not in its table"
)

func require(holds bool, otherwise Misuse) {
	if !holds {
		panic(otherwise)
	}
}

// extent returns all from the first number of the rows to the last.
func extent(r tensor.Rows) []float32 {
	require(r.Count > 0 && r.Width > 0 && r.Pitch >= r.Width && r.Pitch <= tensor.MaxPitch, ErrShape)
	require(r.Width <= len(r.Data) && r.Count-1 <= (len(r.Data)-r.Width)/r.Pitch, ErrPlace)
	return r.Data[:(r.Count-1)*r.Pitch+r.Width]
}

// checkApart also checks the shapes of all. An output that overlapped an input would show the order of the work.
func checkApart(written tensor.Rows, others ...tensor.Rows) {
	w := extent(written)
	for _, other := range others {
		require(!overlap(w, extent(other)), ErrOverlap)
	}
}

func overlap(a, b []float32) bool {
	return address(a) < address(b)+4*uintptr(len(b)) && address(b) < address(a)+4*uintptr(len(a))
}

func address[T any](s []T) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(s))) }

func sameShape(a, b tensor.Rows) bool { return a.Count == b.Count && a.Width == b.Width }

func (h *Host) bytes(offset, size uint64) []byte {
	require(offset <= h.DataSize() && size <= h.DataSize()-offset, ErrData)
	return h.data[offset:][:size:size]
}

func (h *Host) aligned(offset, size uint64) []byte {
	require(offset%4 == 0, ErrData)
	return h.bytes(offset, size)
}

func (h *Host) floats(offset uint64, count int) []float32 {
	return vector.View[float32](h.aligned(offset, 4*uint64(count)))
}
