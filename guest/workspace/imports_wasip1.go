package workspace

import "unsafe"

// Open returns the sandbox's operations. A module that calls it runs only on machines that have the Set.
func Open() Imports { return imports{} }

type imports struct{}

//go:wasmimport capline_tensor_2 data_size
func dataSize() uint64

func (imports) DataSize() uint64 { return dataSize() }

//go:wasmimport capline_tensor_2 read
func read(to unsafe.Pointer, size uint32, offset uint64)

func (imports) Read(to []byte, offset uint64) {
	read(unsafe.Pointer(unsafe.SliceData(to)), uint32(len(to)), offset)
}

//go:wasmimport capline_tensor_2 reserve
func reserve(floats, caches, tokens, width, headSize uint32)

func (imports) Reserve(s Shape) { reserve(s.Floats, s.Caches, s.Tokens, s.Width, s.HeadSize) }

// start returns the address of numbers that are enough for the rows. The host can tell only that they are in the memory.
func start(numbers []float32, r Rows) unsafe.Pointer {
	_ = numbers[int(r.Count)*int(r.Width)-1]
	return unsafe.Pointer(&numbers[0])
}

//go:wasmimport capline_tensor_2 write
//go:noescape
func write(at, count, width, pitch uint32, numbers unsafe.Pointer)

func (imports) Write(to Rows, numbers []float32) {
	write(to.At, to.Count, to.Width, to.Pitch, start(numbers, to))
}

//go:wasmimport capline_tensor_2 fetch
//go:noescape
func fetch(at, count, width, pitch uint32, numbers unsafe.Pointer)

func (imports) Fetch(numbers []float32, from Rows) {
	fetch(from.At, from.Count, from.Width, from.Pitch, start(numbers, from))
}

//go:wasmimport capline_tensor_2 do
//go:noescape
func do(op unsafe.Pointer)

func (imports) Do(op *Op) { do(unsafe.Pointer(op)) }
