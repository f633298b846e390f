package supply

import (
	"os"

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

func machineMemory() int64 {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return 2 * DefaultCacheBytes
	}
	return int64(info.Totalram) * int64(info.Unit)
}
