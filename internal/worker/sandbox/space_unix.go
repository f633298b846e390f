//go:build unix

package sandbox

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SharesData tells that all of a machine's processes read one copy of a module's data.
const SharesData = true

// spaceOnHeap is how many times the memory limit a module's space and its image may add to Go's heap.
const spaceOnHeap = 1

const hugePage = 2 << 20

// reserve returns addresses that start on a huge page's boundary. They take no memory until they are touched.
func reserve(size int) ([]byte, error) {
	space, err := unix.Mmap(-1, 0, size+hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, err
	}
	return space[-address(space)%hugePage:][:size:size], nil
}

// tryAddresses reports whether the process may have so many more addresses, which is what ulimit -v bounds.
func tryAddresses(size int) error {
	space, err := unix.Mmap(-1, 0, size, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return err
	}
	return unix.Munmap(space)
}

func address(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }

// mapOver puts a file, from an offset on, in the place of space.
func mapOver(space []byte, file, offset, sharing int) error {
	_, err := unix.MmapPtr(file, int64(offset), unsafe.Pointer(&space[0]), uintptr(len(space)), unix.PROT_READ|unix.PROT_WRITE, sharing|unix.MAP_FIXED)
	return err
}

// lay fills whole pages with the start of a file. They stay the system's one copy of it until they are written.
func lay(pages []byte, file *os.File) error {
	return mapOver(pages, int(file.Fd()), 0, unix.MAP_PRIVATE|unix.MAP_NORESERVE)
}
