package store

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	leastBlock = 4096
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
	// A kernel too old to answer leaves the sizes zero, and has no sectors larger than leastBlock.
	var stat unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, d.path(name), 0, unix.STATX_DIOALIGN, &stat)
	return &directFile{File: f, block: int(max(leastBlock, stat.Dio_offset_align, stat.Dio_mem_align))}, nil
}

// directFile appends past the page cache, in whole blocks, each write durable.
type directFile struct {
	File
	// block is a power of two, and no smaller than the disk's sector.
	block int
	// buf starts with what the file's last, partial block holds.
	buf    []byte
	filled int64
}

func (f *directFile) WriteAt(p []byte, end int64) (int, error) {
	tail := int(end % int64(f.block))
	start, used := end-int64(tail), tail+len(p)
	size := (used + f.block - 1) / f.block * f.block
	if start+int64(size) > f.filled && len(p) < zeroAhead/4 {
		size += int(min(start, zeroAhead)) // an idle group's file stays small
	}
	if size > len(f.buf) {
		larger := alignedBuffer(size+size/4, f.block)
		copy(larger, f.buf[:tail])
		f.buf = larger
	}
	copy(f.buf[tail:], p)
	clear(f.buf[used:size])
	if _, err := f.File.WriteAt(f.buf[:size], start); err != nil {
		return 0, err
	}
	f.filled = max(f.filled, start+int64(size))
	copy(f.buf, f.buf[used-used%f.block:used])
	return len(p), nil
}

func (f *directFile) Sync() error { return nil }

func alignedBuffer(size, block int) []byte {
	b := make([]byte, size+block)
	return b[-uintptr(unsafe.Pointer(&b[0]))%uintptr(block):]
}
