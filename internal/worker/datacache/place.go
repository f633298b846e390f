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

// A window is one blob's part of a Place. It drops what would lie beyond that, since a sender may lie.
type window struct {
	Place
	offset, size int64
	// fail ends the download, so that no sender is blamed for the disk.
	fail context.CancelCauseFunc
}

func (w window) WriteAt(data []byte, offset int64) (int, error) {
	if offset < w.size {
		if _, err := w.Place.WriteAt(data[:min(int64(len(data)), w.size-offset)], w.offset+offset); err != nil {
			w.fail(err)
			return 0, err
		}
	}
	return len(data), nil
}

func (w window) ReadAt(data []byte, offset int64) (int, error) {
	return io.NewSectionReader(w.Place, w.offset, w.size).ReadAt(data, offset)
}
