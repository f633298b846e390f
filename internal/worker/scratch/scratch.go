// Package scratch pools the buffers of all of a process's machines, so that an idle one holds none.
package scratch

import "sync"

// A Buffer holds bytes, and slices of them.
type Buffer struct {
	Bytes []byte
	Docs  [][]byte
}

// LargestPooled is the size past which a buffer is left to the collector.
const LargestPooled = 1 << 20

var pool = sync.Pool{New: func() any { return new(Buffer) }}

// New returns an empty buffer.
func New() *Buffer { return pool.Get().(*Buffer) }

// Release follows the last use of a buffer, which may be nil.
func (b *Buffer) Release() {
	if b != nil && cap(b.Bytes) <= LargestPooled {
		b.Bytes = b.Bytes[:0]
		pool.Put(b)
	}
}
