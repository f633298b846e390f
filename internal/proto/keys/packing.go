package keys

import (
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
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

	// stepBits gives 8 lengths to each doubling, and leastPadded is the shortest. journal/compression.md weighs them.
	stepBits    = 3
	leastPadded = 128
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
	decoder = sync.OnceValue(func() *zstd.Decoder {
		return must.Get(zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(maxPlaintext)))
	})
)

// padded rounds a length up to a step. The last step is the largest group's own length.
func padded(length int) int {
	length = max(length, leastPadded)
	step := 1 << (bits.Len(uint(length)) - 1 - stepBits)
	return min((length+step-1)&-step, max(length, packedHeader+maxPlaintext))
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

func appendUnpacked(dst, packed []byte) ([]byte, error) {
	if packed[0] == unpacked {
		return append(dst, packed...), nil
	}
	if len(packed) < packedHeader {
		return nil, ErrDamaged
	}
	length, bodyLength, body := binary.BigEndian.Uint32(packed[1:]), binary.BigEndian.Uint32(packed[5:]), packed[packedHeader:]
	if length > maxPlaintext || uint64(bodyLength) > uint64(len(body)) {
		return nil, ErrDamaged
	}
	switch body = body[:bodyLength]; packed[0] {
	case verbatim:
		return append(dst, body...), nil
	case zstandard:
		// The decoder stops at its destination's capacity, and copies fastest with some bytes to spare.
		const slack = 64
		start, end := len(dst), len(dst)+int(length)
		dst = slices.Grow(dst, int(length)+slack)
		plaintext, err := decoder().DecodeAll(body, dst[start:start:end+slack])
		if err == nil && len(plaintext) == int(length) {
			return append(dst, plaintext...), nil
		}
	}
	return nil, ErrDamaged
}
