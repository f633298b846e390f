package sandbox

import (
	"bytes"
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

// Each of these lets a call write new memory with no page fault, or changes how the system keeps what it wrote.
func TestAnImageUndoesWritesHoweverTheSystemKeepsItsPages(t *testing.T) {
	const limit, size = 2 * hugePage, 2 * wasmPage
	for name, keep := range map[string]func(space []byte) error{
		"present": func(space []byte) error { clear(space[size:]); return nil },
		"huge": func(space []byte) error {
			clear(space[size:])
			return errors.Join(unix.Madvise(space, unix.MADV_HUGEPAGE), unix.Madvise(space[hugePage:], unix.MADV_COLLAPSE))
		},
		"locked":  unix.Mlock,
		"swapped": func(space []byte) error { return unix.Madvise(space, unix.MADV_PAGEOUT) },
	} {
		t.Run(name, func(t *testing.T) {
			space := must(reserve(limit))
			copy(space, "the module's own")
			want, kept := bytes.Clone(space), newImage(space, size, placedData{})
			if _, mapped := kept.(*mappedImage); !mapped {
				t.Skip("this system forbids files in memory")
			}
			for used := size; used <= limit; used += wasmPage {
				copy(space[1:], "a document")
				copy(space[size-4:], "a document")
				if err := keep(space); err != nil {
					t.Skip("this system refuses:", err)
				}
				copy(space[used-wasmPage:], "a document")
				if err := kept.restore(used, []bool{used/wasmPage%3 == 0, used/wasmPage%2 == 0}); err != nil || !bytes.Equal(space, want) {
					t.Fatalf("a call that used %d bytes left its document at %d (%v)", used, bytes.Index(space, []byte("a document")), err)
				}
			}
		})
	}
}
