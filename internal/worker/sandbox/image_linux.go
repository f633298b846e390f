package sandbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// imageOnHeap is how many times the memory limit an image and its space may add to Go's heap.
const imageOnHeap = 1

const (
	// maxKeptBytes bounds the written pages that stay in place. Copying a page back costs far less than the fault
	// that would bring it back, but is paid after every call, also for a page that few calls write.
	maxKeptBytes = 8 << 20

	// A page's entry in /proc/self/pagemap, and its flags.
	entryBytes  = 8
	pagePresent = 1 << 63
	pageSwapped = 1 << 62
	pageOfFile  = 1 << 61
)

var pageBytes = os.Getpagesize()

const hugePage = 2 << 20

// reserve returns addresses that start on a huge page's boundary. They take no memory until they are touched.
func reserve(size int) ([]byte, error) {
	space, err := unix.Mmap(-1, 0, size+hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, err
	}
	return space[-address(space)%hugePage:][:size:size], nil
}

func address(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }

// mapOver puts a file in the place of space.
func mapOver(space []byte, file, sharing int) error {
	_, err := unix.MmapPtr(file, 0, unsafe.Pointer(&space[0]), uintptr(len(space)), unix.PROT_READ|unix.PROT_WRITE, sharing|unix.MAP_FIXED)
	return err
}

// A mappedImage is a file in memory, of which the module has a copy-on-write mapping. The pages that it has written
// are those that are no longer the file's, so a call costs what it writes and not the size of its model.
type mappedImage struct {
	space, content []byte
	pagemap        *os.File
	// written lists the offsets of the pages that were the module's own when the process had taken so many faults.
	// No other page can be written without another fault.
	written []int
	faults  int64
	// reach is the most bytes that the module has had since its pages were last dropped.
	reach   int
	entries []byte
}

// newImage maps the image if it can. Some containers have no page map, or forbid files in memory.
func newImage(space []byte, size int) image {
	m := &mappedImage{space: space, faults: -1}
	if size == 0 || m.open(size) != nil {
		return newCopiedImage(space, size)
	}
	return m
}

// open changes the space only with its last step.
func (m *mappedImage) open(size int) (err error) {
	if m.pagemap, err = os.Open("/proc/self/pagemap"); err != nil {
		return err
	}
	file, err := unix.MemfdCreate(processName, unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(file) }() // The mappings keep it.
	if err = unix.Ftruncate(file, int64(size)); err != nil {
		return err
	}
	if m.content, err = reserve(size); err != nil {
		return err
	}
	if err = mapOver(m.content, file, unix.MAP_SHARED); err != nil {
		return err
	}
	m.fill()
	if err = mapOver(m.space[:size], file, unix.MAP_PRIVATE); err != nil {
		return err
	}
	// Past the file, the kernel would merge pages into huge ones by itself, which makes their neighbours writable with
	// no fault. One that refuses the advice has no huge pages.
	_ = unix.Madvise(m.space[size:], unix.MADV_NOHUGEPAGE)
	return nil
}

// fill copies the space into the file. Zeros take no room, and what is mostly full asks for a huge page: a model's
// weights are read at random, and would otherwise miss the processor's cache of addresses nearly every time.
func (m *mappedImage) fill() {
	zeros := make([]byte, pageBytes)
	for start := 0; start < len(m.content); start += hugePage {
		end, filled := min(start+hugePage, len(m.content)), 0
		for at := start; at < end; at += pageBytes {
			if page := m.space[at : at+pageBytes]; !bytes.Equal(page, zeros) {
				filled += copy(m.content[at:], page)
			}
		}
		if filled > hugePage/2 {
			_ = unix.Madvise(m.content[start:end], unix.MADV_COLLAPSE) // Linux before 6.1 refuses, and is only slower.
		}
	}
}

func (m *mappedImage) restore(used int) error {
	m.reach = max(m.reach, used)
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		return err
	}
	if faults := int64(usage.Minflt + usage.Majflt); faults != m.faults { //nolint:unconvert // They are 32 bits on some systems.
		if err := m.findWritten(); err != nil {
			return err
		}
		m.faults = faults
	}
	if len(m.written)*pageBytes > maxKeptBytes {
		reach := m.reach
		m.written, m.reach = m.written[:0], 0
		return unix.Madvise(m.space[:reach], unix.MADV_DONTNEED)
	}
	for _, at := range m.written {
		if page := m.space[at : at+pageBytes]; at < len(m.content) {
			copy(page, m.content[at:])
		} else if at < used {
			clear(page)
		}
	}
	return nil
}

func (m *mappedImage) findWritten() error {
	if size := m.reach / pageBytes * entryBytes; size > cap(m.entries) {
		m.entries = make([]byte, size)
	} else {
		m.entries = m.entries[:size]
	}
	first := int64(address(m.space)) / int64(pageBytes)
	if _, err := m.pagemap.ReadAt(m.entries, first*entryBytes); err != nil {
		return errors.Join(ErrBroken, err)
	}
	m.written = m.written[:0]
	for page := range len(m.entries) / entryBytes {
		if entry := binary.NativeEndian.Uint64(m.entries[page*entryBytes:]); entry&(pagePresent|pageSwapped) != 0 && entry&pageOfFile == 0 {
			m.written = append(m.written, page*pageBytes)
		}
	}
	return nil
}
