package store

import (
	"errors"
	"os"
	"syscall"
	"unsafe"
)

const (
	blockSize = 4096
	// zeroAhead is how far a log file is filled beyond small writes. Writes that
	// land there change no metadata, which halves their cost in time and in CPU.
	zeroAhead = 512 << 10
)

// CreateLog implements FS.
func (d Dir) CreateLog(name string) (File, error) {
	f, err := d.open(name, os.O_CREATE|os.O_TRUNC|syscall.O_DIRECT|syscall.O_DSYNC)
	if errors.Is(err, syscall.EINVAL) { // the file system has no direct writes
		return d.Create(name)
	}
	if err != nil {
		return nil, err
	}
	return &directFile{File: f}, nil
}

// directFile appends past the page cache, in whole blocks, each write durable.
type directFile struct {
	File
	// buf starts with what the file's last, partial block holds.
	buf    []byte
	filled int64
}

func (f *directFile) WriteAt(p []byte, end int64) (int, error) {
	tail := int(end % blockSize)
	start, used := end-int64(tail), tail+len(p)
	size := (used + blockSize - 1) / blockSize * blockSize
	if start+int64(size) > f.filled && len(p) < zeroAhead/4 {
		size += int(min(start, zeroAhead)) // an idle group's file stays small
	}
	if size > len(f.buf) {
		larger := alignedBuffer(size + size/4)
		copy(larger, f.buf[:tail])
		f.buf = larger
	}
	copy(f.buf[tail:], p)
	clear(f.buf[used:size])
	if _, err := f.File.WriteAt(f.buf[:size], start); err != nil {
		return 0, err
	}
	f.filled = max(f.filled, start+int64(size))
	copy(f.buf, f.buf[used-used%blockSize:used])
	return len(p), nil
}

func (f *directFile) Sync() error { return nil }

func alignedBuffer(size int) []byte {
	b := make([]byte, size+blockSize)
	return b[-uintptr(unsafe.Pointer(&b[0]))%blockSize:]
}
