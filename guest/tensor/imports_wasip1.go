package tensor

import "unsafe"

// Open returns the sandbox's operations. A module that calls it runs only on machines that have the Set.
func Open() Host { return imports{} }

type imports struct{}

// start returns the address of rows that lie within their slice. The host can tell only that they are in the memory.
func (r Rows) start() unsafe.Pointer {
	if r.Count == 0 {
		return nil
	}
	_ = r.Data[(r.Count-1)*r.Pitch+r.Width-1]
	return unsafe.Pointer(&r.Data[0])
}

//go:wasmimport capline_tensor_1 data_size
func dataSize() uint64

func (imports) DataSize() uint64 { return dataSize() }

//go:wasmimport capline_tensor_1 read
func read(to unsafe.Pointer, size uint32, offset uint64)

func (imports) Read(to []byte, offset uint64) {
	read(unsafe.Pointer(unsafe.SliceData(to)), uint32(len(to)), offset)
}

//go:wasmimport capline_tensor_1 lookup
//go:noescape
func lookup(to, ids unsafe.Pointer, table uint64, rows, bits uint32)

func (imports) Lookup(to Rows, ids []uint32, t Table) {
	if len(ids) != to.Count {
		panic("tensor: Lookup needs one ID for each row")
	}
	lookup(to.view(), unsafe.Pointer(unsafe.SliceData(ids)), t.Offset, uint32(t.Rows), uint32(t.Bits))
}

//go:wasmimport capline_tensor_1 add
//go:noescape
func add(to, from unsafe.Pointer)

func (imports) Add(to, from Rows) { add(to.view(), from.view()) }

//go:wasmimport capline_tensor_1 linear
//go:noescape
func linear(to, from unsafe.Pointer, matrix uint64, bits, group, rotation, activation uint32)

func (imports) Linear(to, from Rows, m Matrix, then Activation) {
	linear(to.view(), from.view(), m.Offset, uint32(m.Bits), uint32(m.Group), uint32(m.Rotation), uint32(then))
}

//go:wasmimport capline_tensor_1 gated
//go:noescape
func gated(to, from unsafe.Pointer, gate, up uint64, bits, group, rotation, activation uint32)

func (imports) Gated(to, from Rows, gate, up Matrix, then Activation) {
	if up != (Matrix{up.Offset, gate.Bits, gate.Group, gate.Rotation}) {
		panic("tensor: the matrices of Gated may differ only in their offsets")
	}
	gated(to.view(), from.view(), gate.Offset, up.Offset, uint32(up.Bits), uint32(up.Group), uint32(up.Rotation), uint32(then))
}

//go:wasmimport capline_tensor_1 normalize
//go:noescape
func normalize(to, state, change unsafe.Pointer, norm uint64, epsilon float32, centred bool)

func (imports) Normalize(to, state, change Rows, n Norm) {
	normalize(to.view(), state.view(), change.view(), n.Offset, n.Epsilon, n.Centred)
}

//go:wasmimport capline_tensor_1 rotate
//go:noescape
func rotate(x unsafe.Pointer, headSize uint32, turns uint64)

func (imports) Rotate(x Rows, headSize int, turns uint64) { rotate(x.view(), uint32(headSize), turns) }

//go:wasmimport capline_tensor_1 attend
//go:noescape
func attend(to, queries, keys, values unsafe.Pointer, headSize uint32, scale float32, causal bool)

//go:wasmimport capline_tensor_1 attend_rounded
//go:noescape
func attendRounded(to, queries, keys, values unsafe.Pointer, headSize uint32, scale float32)

func (imports) Attend(to, queries, keys, values Rows, a Attention) {
	if a.Rounded && !a.Causal {
		attendRounded(to.view(), queries.view(), keys.view(), values.view(), uint32(a.HeadSize), a.Scale)
		return
	}
	attend(to.view(), queries.view(), keys.view(), values.view(), uint32(a.HeadSize), a.Scale, a.Causal)
}

// A view is Rows as the host reads them: four numbers of 32 bits. Go's pointer has 64, so it comes last.
type view struct {
	_, count, width, pitch uint32
	start                  unsafe.Pointer
}

func (r Rows) view() unsafe.Pointer {
	return unsafe.Pointer(&(&view{0, uint32(r.Count), uint32(r.Width), uint32(r.Pitch), r.start()}).count)
}
