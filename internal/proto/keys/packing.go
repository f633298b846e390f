package keys

import (
	"encoding/binary"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"

	"capline/internal/base/must"
	"capline/internal/proto/spec"
)

// A packed plaintext is a method, the plaintext's length, the body's length, the body, and zeros up to the next step.
// Each group is compressed alone: a shared dictionary would show every reader text from other groups.
const (
	// unpacked is how every group of format 0 starts. It is the plaintext's own first byte.
	unpacked  byte = 1
	verbatim  byte = 0x80
	zstandard byte = 0x81

	packedHeader = 1 + 4 + 4
	// maxPlaintext is the largest group with its framing. It bounds what a forged record can expand to.
	maxPlaintext = spec.MaxGroupBytes + 12<<10

	leastPadded = spec.LeastRounded
	// zstdWindow is as far back as a match may lie, which bounds each encoder's memory.
	zstdWindow  = 1 << 20
	maxEncoders = 12
)

var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		return must.Get(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithAllLitEntropyCompression(true), // or base64 attachments, which have no repeats, would stay as they are
			zstd.WithWindowSize(zstdWindow), zstd.WithEncoderConcurrency(min(runtime.GOMAXPROCS(0), maxEncoders))))
	})
	// A decoder keeps hold of the last buffer that it filled, so they lie in a pool, which the collector empties.
	decoders = sync.Pool{New: func() any {
		return must.Get(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(maxPlaintext)))
	}}
)

// padded rounds a length up to a step. The last step is the largest group's own length.
func padded(length int) int {
	return min(spec.Rounded(length), max(length, packedHeader+maxPlaintext))
}

func appendPacked(dst, plaintext []byte) []byte {
	start := len(dst)
	dst = binary.BigEndian.AppendUint32(append(dst, zstandard), uint32(len(plaintext)))
	dst = append(dst, 0, 0, 0, 0)
	body, whole := len(dst), padded(packedHeader+len(plaintext))
	if whole > leastPadded {
		dst = encoder().EncodeAll(plaintext, dst)
	}
	if whole == leastPadded || padded(len(dst)-start) >= whole {
		dst = append(dst[:body], plaintext...)
		dst[start] = verbatim
	}
	binary.BigEndian.PutUint32(dst[body-4:], uint32(len(dst)-body))
	length := len(dst) - start
	return append(dst, make([]byte, padded(length)-length)...)
}

// unpack replaces the packed plaintext that dst has from start on. Only a compressed one needs further memory, for which it asks admit.
func unpack(dst []byte, start int, admit func(plaintext int) bool) ([]byte, error) {
	packed := dst[start:]
	if packed[0] == unpacked {
		return dst, nil
	}
	if len(packed) < packedHeader {
		return nil, ErrDamaged
	}
	length, bodyLength, body := binary.BigEndian.Uint32(packed[1:]), binary.BigEndian.Uint32(packed[5:]), packed[packedHeader:]
	if length > maxPlaintext || uint64(bodyLength) > uint64(len(body)) {
		return nil, ErrDamaged
	}
	switch body = body[:bodyLength]; {
	case packed[0] == verbatim:
		clear(packed[copy(packed, body):])
		return dst[:start+len(body)], nil
	case packed[0] != zstandard:
		return nil, ErrDamaged
	case !admit(int(length)):
		return nil, ErrNotAdmitted
	}
	// The decoder stops at its destination's capacity, and copies fastest with some bytes to spare.
	const slack = 64
	end := start + int(length)
	if cap(dst) < end+slack {
		defer clear(packed)
		dst = append(make([]byte, 0, end+slack), dst[:start]...)
	} else {
		space := spaces.Get().(*space)
		defer space.release()
		space.bytes = append(space.bytes[:0], body...)
		body = space.bytes
		clear(packed)
	}
	decoder := decoders.Get().(*zstd.Decoder)
	if cap(dst) <= largestPooled {
		defer decoders.Put(decoder)
	}
	plaintext, err := decoder.DecodeAll(body, dst[start:start:end+slack])
	if err != nil || len(plaintext) != int(length) {
		return nil, ErrDamaged
	}
	return append(dst[:start], plaintext...), nil
}
