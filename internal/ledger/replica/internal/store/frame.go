package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// A frame is a length, the payload's checksum, a checksum of those two and of the
// frame's offset in its file, and then the payload. A file's first frame holds
// its magic and version.
const (
	frameHeaderSize = 12
	maxFrameSize    = 64 << 20
	formatVersion   = 1
)

// ErrDamaged is wrapped by errors that report stored bytes as changed or cut short.
var ErrDamaged = errors.New("damaged data")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// startFrame empties buf and leaves room in it for a frame's header.
func startFrame(buf []byte) []byte { return append(buf[:0], make([]byte, frameHeaderSize)...) }

// sealFrame fills in the header of a frame that will be written at offset.
func sealFrame(frame []byte, offset int64) []byte {
	payload := frame[frameHeaderSize:]
	binary.LittleEndian.PutUint32(frame, uint32(len(payload)))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(payload, castagnoli))
	binary.LittleEndian.PutUint32(frame[8:], headerChecksum(frame, offset))
	return frame
}

func headerChecksum(header []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset), castagnoli, header[:8])
}

// payloadSize returns the length that an intact header states.
func payloadSize(header []byte, offset int64) (size int, ok bool) {
	n := binary.LittleEndian.Uint32(header)
	if n == 0 || n > maxFrameSize || binary.LittleEndian.Uint32(header[8:]) != headerChecksum(header, offset) {
		return 0, false
	}
	return int(n), true
}

// frameReader reads the frames of a file, from offset on.
type frameReader struct {
	source io.Reader
	offset int64
	buf    []byte
}

// next returns a payload that is valid until the next call.
func (r *frameReader) next() ([]byte, error) {
	var header [frameHeaderSize]byte
	if err := r.fill(header[:]); err != nil {
		return nil, err
	}
	size, ok := payloadSize(header[:], r.offset)
	if !ok {
		return nil, r.damage("bad frame header")
	}
	r.buf = slices.Grow(r.buf[:0], size)[:size]
	if err := r.fill(r.buf); err != nil {
		return nil, err
	}
	if crc32.Checksum(r.buf, castagnoli) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, r.damage("bad checksum")
	}
	r.offset += frameHeaderSize + int64(size)
	return r.buf, nil
}

func (r *frameReader) fill(b []byte) error {
	_, err := io.ReadFull(r.source, b)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return r.damage("cut short")
	}
	return err
}

func (r *frameReader) damage(what string) error {
	return fmt.Errorf("%w: %s at byte %d", ErrDamaged, what, r.offset)
}

func appendFormat(b []byte, magic string) []byte { return append(append(b, magic...), formatVersion) }

// format reads a file's first frame, and returns what follows the version.
func (r *frameReader) format(magic string) ([]byte, error) {
	payload, err := r.next()
	if err != nil {
		return nil, err
	}
	rest, ok := bytes.CutPrefix(payload, []byte(magic))
	if !ok || len(rest) == 0 {
		return nil, fmt.Errorf("this is not a %s", magic)
	}
	if rest[0] != formatVersion {
		return nil, fmt.Errorf("this %s has format version %d and this program reads version %d: run the release that wrote it",
			magic, rest[0], formatVersion)
	}
	return rest[1:], nil
}
