package datacache

import (
	"bytes"
	"context"
	"io"
	"slices"
)

// A Place is where a blob is written as it comes, and before it can be checked. So a download holds next to no memory.
type Place interface {
	io.ReaderAt
	io.WriterAt
}

// A Buffer is a Place in memory, for one writer at a time.
type Buffer struct {
	// Expected is the room that the first write takes.
	Expected int64
	Bytes    []byte
}

// WriteAt implements Place.
func (b *Buffer) WriteAt(data []byte, offset int64) (int, error) {
	if end := int(offset) + len(data); end > len(b.Bytes) {
		b.Bytes = slices.Grow(b.Bytes, max(end, int(b.Expected))-len(b.Bytes))[:end]
	}
	return copy(b.Bytes[offset:], data), nil
}

// ReadAt implements Place.
func (b *Buffer) ReadAt(data []byte, offset int64) (int, error) {
	return bytes.NewReader(b.Bytes).ReadAt(data, offset)
}

// A section is one blob's part of a Place. It drops what would lie beyond that, since a sender may lie.
type section struct {
	Place
	offset, size int64
	// fail ends the download, so that no sender is blamed for the disk.
	fail context.CancelCauseFunc
}

func (s section) WriteAt(data []byte, offset int64) (int, error) {
	if offset < s.size {
		if _, err := s.Place.WriteAt(data[:min(int64(len(data)), s.size-offset)], s.offset+offset); err != nil {
			s.fail(err)
			return 0, err
		}
	}
	return len(data), nil
}

func (s section) ReadAt(data []byte, offset int64) (int, error) {
	return io.NewSectionReader(s.Place, s.offset, s.size).ReadAt(data, offset)
}
