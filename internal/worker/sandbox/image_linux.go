package sandbox

import (
	"bytes"
	"os"

	"golang.org/x/sys/unix"
)

// imagesAreCopies tells that an image takes as much memory again as the module has, whatever its calls write.
const imagesAreCopies = false

var pageBytes = os.Getpagesize()

// A mappedImage is a file in memory, of which the module has a copy-on-write mapping. So a call costs the pages that it
// touches, and not the size of its model.
type mappedImage struct {
	space []byte
	data  placedData
	// file holds the first size bytes of the space. Those that are not zero take filled bytes of memory.
	file, size, filled int
	// written marks the module's pages of which the file holds more than zeros.
	written []bool
}

// newImage maps the image if it can. Some containers forbid files in memory.
func newImage(space []byte, size int, data placedData) image {
	m := &mappedImage{space: space, data: data, size: size, written: make([]bool, (size+wasmPage-1)/wasmPage)}
	if size == 0 || m.open() != nil {
		return newCopiedImage(space, size, data)
	}
	return m
}

// open moves the space into the file a little at a time, so that it is never in memory twice. No step changes what it holds.
func (m *mappedImage) open() (err error) {
	m.file, err = unix.MemfdCreate(processName, unix.MFD_CLOEXEC)
	if err != nil {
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
			m.written[(start+at)/wasmPage] = true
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

// restore replaces every mapping, and asks nothing about which pages were written. The system's word on that, and its
// advice to drop pages, depend on whether they are huge, locked or swapped. A new mapping's content depends on nothing.
//
// A warm page is instead cleared or read from the file again, whole, which depends on as little. That spares the next call a fault.
func (m *mappedImage) restore(_ int, warm []bool) error {
	wayAt := func(at int) way {
		if page := at / wasmPage; page >= len(warm) || !warm[page] {
			return byMapping
		} else if m.written[page] {
			return byReading
		}
		return byClearing
	}
	for start, end := 0, 0; start < m.size; start = end {
		for end < m.size && wayAt(end) == wayAt(start) {
			end = min(end+wasmPage, m.size)
		}
		if err := m.restorePart(m.space[start:end], start, wayAt(start)); err != nil {
			return err
		}
	}
	if err := m.data.renew(m.space); err != nil {
		return err
	}
	return mapZeros(m.space[m.size:])
}

// A way is how a page is restored.
type way int

const (
	byMapping way = iota
	byReading
	byClearing
)

func (m *mappedImage) restorePart(part []byte, offset int, how way) error {
	if how == byClearing {
		clear(part)
		return nil
	}
	if how == byReading {
		if n, _ := unix.Pread(m.file, part, int64(offset)); n == len(part) {
			return nil
		}
	}
	return mapOver(part, m.file, offset, unix.MAP_PRIVATE)
}

func mapZeros(space []byte) error {
	if len(space) == 0 {
		return nil
	}
	if err := mapOver(space, -1, 0, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE); err != nil {
		return err
	}
	// A call that wrote one byte would otherwise have 2 MiB cleared for it. A kernel that refuses has no huge pages.
	_ = unix.Madvise(space, unix.MADV_NOHUGEPAGE)
	return nil
}
