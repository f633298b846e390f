package sandbox

import (
	"bytes"
	"fmt"

	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
)

const wasmPage = 64 << 10

// linearMemory is a module's memory, which can go back to an image of itself. It enforces the memory limit:
// wazero's own limit would do so too, but does not tell that it was hit.
type linearMemory struct {
	// space is as large as the limit. The module has the first size bytes, and the rest are zero.
	space           []byte
	size, imageSize int
	image           image
	refused         bool
	shrinking       bool
	// warm has the pages of the image that this call's tensor operations used, as the next call's will.
	warm []bool
}

// An image is what a memory held at some moment.
type image interface {
	// restore undoes every write to the memory, none of which was beyond its first used bytes.
	// The pages that warm marks will be written again. That is a hint, which changes only the time.
	restore(used int, warm []bool) error
	// sharedBytes is the memory that it takes outside the process's own.
	sharedBytes() int
}

// refusal is a fault of the machine, which would meet it in one task after another.
func refusal(size uint64, err error) error {
	return fmt.Errorf("%w: the system refuses it %d MiB of addresses, as under ulimit -v: %w", ErrBroken, size>>20, err)
}

func newLinearMemory(size, limit uint64, data []segment) (*linearMemory, error) {
	space, err := reserve(int(limit))
	if err != nil {
		return nil, refusal(limit, err)
	}
	for _, s := range data {
		if s.offset+uint64(len(s.bytes)) > size {
			return nil, fmt.Errorf("%w: its data lies outside its memory", ErrBadModule)
		}
		copy(space[s.offset:], s.bytes)
	}
	return &linearMemory{space: space, size: int(size)}, nil
}

func memoryError(limit uint64) error { return fmt.Errorf("%w of %d MiB", ErrMemoryLimit, limit>>20) }

func (m *linearMemory) Allocate(_, _ uint64) experimental.LinearMemory { return m }

func (m *linearMemory) Reallocate(size uint64) []byte {
	switch {
	case m.shrinking:
	case size > uint64(len(m.space)):
		m.refused = true
		return nil
	default:
		m.size = int(size)
	}
	return m.space[:m.size:m.size]
}

func (m *linearMemory) Free() {}

// keep makes the present content the image.
func (m *linearMemory) keep(data placedData) {
	m.image, m.imageSize = newImage(m.space, m.size, data), m.size
	m.warm = make([]bool, m.size/wasmPage)
}

func (m *linearMemory) markWarm(start, end uint64) {
	for page := start / wasmPage; page < min((end+wasmPage-1)/wasmPage, uint64(len(m.warm))); page++ {
		m.warm[page] = true
	}
}

func (m *linearMemory) rewind() error {
	used := m.size
	m.size, m.refused = m.imageSize, false
	defer clear(m.warm)
	return m.image.restore(used, m.warm)
}

// shrink tells an instance that outlives a rewind its size. wazero has no call for that, but takes whatever buffer
// it is given when it grows. That fails for a memory that has reached the maximum which its module declares.
func (m *linearMemory) shrink(instance api.Memory) bool {
	if int(instance.Size()) != m.size {
		m.shrinking = true
		instance.Grow(1)
		m.shrinking = false
	}
	return int(instance.Size()) == m.size
}

// A copiedImage works on any system, and copies all of itself after each call.
type copiedImage struct {
	space []byte
	data  placedData
	// before and after lie on either side of the data.
	before, after []byte
}

func newCopiedImage(space []byte, size int, data placedData) image {
	return copiedImage{space, data, bytes.Clone(space[:data.start]), bytes.Clone(space[data.end:size])}
}

func (c copiedImage) sharedBytes() int { return 0 }

func (c copiedImage) restore(used int, _ []bool) error {
	copy(c.space, c.before)
	clear(c.space[c.data.end+copy(c.space[c.data.end:], c.after) : used])
	return c.data.renew(c.space)
}
