package job

import (
	"encoding/binary"

	"capline/internal/base/image"
	"capline/internal/proto/ident"
)

const (
	chunkBits = 16
	// An answer's place is counted in pairs of bytes, so that 32 bits reach 8 GiB.
	offsetBits   = chunkBits - 1
	maxChunks    = 1 << (32 - offsetBits)
	answerHeader = 4 + 2
)

// answers keeps each distinct sealed result, with the machine that first sent it.
// It only grows, so slices of it stay valid and a snapshot need not copy it.
type answers struct{ chunks [][]byte }

// add returns where the result is kept, unless the job has used all its room.
func (as *answers) add(machine ident.Machine, sealed []byte) (uint32, bool) {
	last := len(as.chunks) - 1
	if last < 0 || len(as.chunks[last])+answerHeader+len(sealed) > 1<<chunkBits {
		if last++; last == maxChunks {
			return 0, false
		}
		as.chunks = append(as.chunks, make([]byte, 0, 1<<chunkBits))
	}
	chunk := as.chunks[last]
	place := uint32(last<<offsetBits | len(chunk)/2)
	chunk = binary.LittleEndian.AppendUint32(chunk, uint32(machine))
	chunk = append(binary.LittleEndian.AppendUint16(chunk, uint16(len(sealed))), sealed...)
	if len(chunk)%2 == 1 {
		chunk = append(chunk, 0)
	}
	as.chunks[last] = chunk
	return place, true
}

func (as *answers) at(place uint32) []byte {
	return as.chunks[place>>offsetBits][2*(place&(1<<offsetBits-1)):]
}

func (as *answers) sealed(place uint32) []byte {
	stored := as.at(place)
	end := answerHeader + int(binary.LittleEndian.Uint16(stored[4:]))
	return stored[answerHeader:end:end]
}

func (as *answers) machine(place uint32) ident.Machine {
	return ident.Machine(binary.LittleEndian.Uint32(as.at(place)))
}

func (as *answers) visit(im *image.Image) { image.Slice(im, &as.chunks, image.Frozen) }
