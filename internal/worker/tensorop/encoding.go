package tensorop

import (
	"encoding/binary"
	"unsafe"

	"capline/guest/workspace"
)

// Lists pass only between processes of one machine, all of which are little-endian. So they go as they lie in memory.

// OpBytes is the size of an operation.
const OpBytes = int(unsafe.Sizeof(workspace.Op{}))

// MaxListBytes bounds an encoded list.
const MaxListBytes = 8 + MaxOps*OpBytes + 4*MaxNumbers

// AsBytes returns the same memory.
func AsBytes[T workspace.Op | float32](items []T) []byte {
	var item T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), len(items)*int(unsafe.Sizeof(item)))
}

// Append encodes the list: how many operations and numbers it has, and then those.
func (l List) Append(to []byte) []byte {
	to = binary.LittleEndian.AppendUint32(to, uint32(len(l.Ops)))
	to = binary.LittleEndian.AppendUint32(to, uint32(len(l.Written)))
	return append(append(to, AsBytes(l.Ops)...), AsBytes(l.Written)...)
}

// CutList decodes a copy of the list with which encoded begins. That has yet to be checked.
func CutList(encoded []byte) (l List, rest []byte, ok bool) {
	if len(encoded) < 8 {
		return l, nil, false
	}
	ops, written, rest := binary.LittleEndian.Uint32(encoded), binary.LittleEndian.Uint32(encoded[4:]), encoded[8:]
	if ops > MaxOps || written > MaxNumbers || int(ops)*OpBytes+4*int(written) > len(rest) {
		return l, nil, false
	}
	l = List{make([]workspace.Op, ops), make([]float32, written)}
	rest = rest[copy(AsBytes(l.Ops), rest):]
	return l, rest[copy(AsBytes(l.Written), rest):], true
}
