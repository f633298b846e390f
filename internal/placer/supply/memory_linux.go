package supply

import (
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const canMap = true

// mapFile maps a file and faults all of it in, so that the fast path does not wait for the disk.
func mapFile(path string, size int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
}

// mapMemory allocates outside the heap, which the collector would let grow to twice the cache.
func mapMemory(size int) ([]byte, error) {
	return unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_POPULATE)
}

// unmap can fail only for a slice that is not a mapping.
func unmap(data []byte) { _ = unix.Munmap(data) }

// memoryIsShort reports whether the machine has under a quarter of its memory to spare, as when placers share it.
func memoryIsShort() bool {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return false
	}
	info, err := proc.Meminfo()
	return err == nil && info.MemAvailable != nil && *info.MemAvailable < *info.MemTotal/4
}
