package kernel1

import (
	"encoding/binary"
)

const (
	chunkBytes = 1 << 16
	lengthSize = 2
)

// results keeps the accepted bytes. It only grows, so slices of it stay valid and a snapshot need not copy it.
type results struct{ chunks [][]byte }

// A place is where a result is: a chunk's number in two halves, and an offset in it.
type place [3]uint16

func (rs *results) add(sealed []byte) place {
	last := len(rs.chunks) - 1
	if last < 0 || len(rs.chunks[last])+lengthSize+len(sealed) > chunkBytes {
		rs.chunks, last = append(rs.chunks, make([]byte, 0, chunkBytes)), last+1
	}
	at := place{uint16(last >> 16), uint16(last), uint16(len(rs.chunks[last]))}
	rs.chunks[last] = append(binary.LittleEndian.AppendUint16(rs.chunks[last], uint16(len(sealed))), sealed...)
	return at
}

func (rs *results) at(p place) []byte {
	stored := rs.chunks[int(p[0])<<16|int(p[1])][p[2]:]
	end := lengthSize + int(binary.LittleEndian.Uint16(stored))
	return stored[lengthSize:end:end]
}
