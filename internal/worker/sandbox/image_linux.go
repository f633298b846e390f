package sandbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// imagesAreCopies tells that an image takes as much memory again as the module has, whatever its calls write.
const imagesAreCopies = false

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

// pagemap is nil in the containers that have none.
var pagemap *os.File

// prepareImages opens what images need, while the process still may.
func prepareImages() { pagemap, _ = os.Open("/proc/self/pagemap") }

// A mappedImage is a file in memory, of which the module has a copy-on-write mapping. The pages that it has written
// are those that are no longer the file's, so a call costs what it writes and not the size of its model.
type mappedImage struct {
	space []byte
	data  placedData
	// file holds the first size bytes of the space. Those that are not zero take filled bytes of memory.
	file, size, filled int
	// written lists the offsets of the pages that were the module's own when the process had taken so many faults.
	// No other page can be written without another fault.
	written []int
	faults  int64
	// originals has what those of them that lie in the file held, one after another.
	originals []byte
	// reach is the most bytes that the module has had since its pages were last dropped.
	reach   int
	entries []byte
}

// newImage maps the image if it can. Some containers have no page map, or forbid files in memory.
func newImage(space []byte, size int, data placedData) image {
	m := &mappedImage{space: space, data: data, size: size, faults: -1}
	if size == 0 || pagemap == nil || m.open() != nil {
		return newCopiedImage(space, size, data)
	}
	return m
}

// open moves the space into the file a little at a time, so that it is never in memory twice. No step changes what it holds.
func (m *mappedImage) open() (err error) {
	if m.file, err = unix.MemfdCreate(processName, unix.MFD_CLOEXEC); err != nil {
		return err
	}
	if err = unix.Ftruncate(m.file, int64(m.size)); err != nil {
		return err
	}
	window, err := reserve(hugePage)
	for _, span := range [][2]int{{0, m.data.start}, {m.data.end, m.size}} {
		for start, end := span[0], 0; start < span[1] && err == nil; start = end {
			end = min(start/hugePage*hugePage+hugePage, span[1])
			err = m.move(start, window[:end-start])
		}
	}
	// Past the file, the kernel would merge pages into huge ones by itself, which makes their neighbours writable with
	// no fault. One that refuses the advice has no huge pages.
	_ = unix.Madvise(m.space[m.size:], unix.MADV_NOHUGEPAGE)
	return err
}

// move takes part of the space into the file, through a window as long. Zeros take no room, and what is mostly full asks
// for a huge page: a model's weights are read at random, and would otherwise miss the processor's cache of addresses nearly every time.
func (m *mappedImage) move(start int, window []byte) error {
	if err := mapOver(window, m.file, start, unix.MAP_SHARED); err != nil {
		return err
	}
	part, zeros, filled := m.space[start:][:len(window)], make([]byte, pageBytes), 0
	for at := 0; at < len(part); at += pageBytes {
		if page := part[at : at+pageBytes]; !bytes.Equal(page, zeros) {
			filled += copy(window[at:], page)
		}
	}
	// Linux before 6.1 refuses, and is only slower.
	if filled > hugePage/2 && unix.Madvise(window, unix.MADV_COLLAPSE) == nil {
		filled = len(window)
	}
	m.filled += filled
	return mapOver(part, m.file, start, unix.MAP_PRIVATE)
}

func (m *mappedImage) sharedBytes() int { return m.filled }

func (m *mappedImage) restore(used int) error {
	m.reach = max(m.reach, used)
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		return err
	}
	if faults := int64(usage.Minflt + usage.Majflt); faults != m.faults { //nolint:unconvert // They are 32 bits on some systems.
		written, err := m.findWritten()
		if err != nil {
			return err
		}
		if m.faults = faults; len(written)*pageBytes > maxKeptBytes || slices.ContainsFunc(written, m.data.covers) {
			reach := m.reach
			m.written, m.reach = nil, 0
			return unix.Madvise(m.space[:reach], unix.MADV_DONTNEED)
		}
		if err := m.readOriginals(written); err != nil {
			return err
		}
	}
	for i, at := range m.written {
		if page := m.space[at : at+pageBytes]; at < m.size {
			copy(page, m.originals[i*pageBytes:])
		} else if at < used {
			clear(page)
		}
	}
	return nil
}

func (m *mappedImage) findWritten() (written []int, _ error) {
	size := m.reach / pageBytes * entryBytes
	m.entries = slices.Grow(m.entries[:0], size)[:size]
	first := int64(address(m.space)) / int64(pageBytes)
	if _, err := pagemap.ReadAt(m.entries, first*entryBytes); err != nil {
		return nil, errors.Join(ErrBroken, err)
	}
	for page := range len(m.entries) / entryBytes {
		if entry := binary.NativeEndian.Uint64(m.entries[page*entryBytes:]); entry&(pagePresent|pageSwapped) != 0 && entry&pageOfFile == 0 {
			written = append(written, page*pageBytes)
		}
	}
	return written, nil
}

// readOriginals copies from the file. A second mapping of it would show as twice the memory in the system's figures.
func (m *mappedImage) readOriginals(written []int) error {
	inFile, _ := slices.BinarySearch(written, m.size)
	m.originals = slices.Grow(m.originals, max(0, inFile*pageBytes-len(m.originals)))[:inFile*pageBytes]
	for i, at := range written[:inFile] {
		if i < len(m.written) && m.written[i] == at {
			continue
		}
		if _, err := unix.Pread(m.file, m.originals[i*pageBytes:][:pageBytes], int64(at)); err != nil {
			return err
		}
	}
	m.written = written
	return nil
}
