package jobdir

import (
	"bufio"
	"fmt"
	"os"
	"slices"
	"sync"

	"capline/internal/base/safefile"
)

// A reorder takes an entry for each group in one order, and gives them back in another. They lie in a scratch file
// meanwhile, since those of a large job fit in no laptop's memory. It is safe for concurrent use.
type reorder struct {
	file    *os.File
	Discard func()

	mu      sync.Mutex
	writer  *bufio.Writer
	end     int64
	starts  []int64
	lengths []uint32
}

func newReorder(dir string, groups uint32) (*reorder, error) {
	file, discard, err := safefile.Scratch(dir)
	if err != nil {
		return nil, scratchError(err)
	}
	return &reorder{
		file: file, Discard: discard, writer: bufio.NewWriterSize(file, 1<<20),
		starts: make([]int64, groups), lengths: make([]uint32, groups),
	}, nil
}

func scratchError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("putting the job's groups in order takes a scratch file: %w", err)
}

func (r *reorder) put(group uint32, entry []byte) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.starts[group], r.lengths[group] = r.end, uint32(len(entry))
	r.end += int64(len(entry))
	_, err := r.writer.Write(entry)
	return scratchError(err)
}

// turn comes after the last put and before the first get.
func (r *reorder) turn() error { return scratchError(r.writer.Flush()) }

// Get reads a group's entry over buffer. It is empty if none was put.
func (r *reorder) Get(buffer []byte, group uint32) ([]byte, error) {
	entry := slices.Grow(buffer[:0], int(r.lengths[group]))[:r.lengths[group]]
	_, err := r.file.ReadAt(entry, r.starts[group])
	return entry, scratchError(err)
}
