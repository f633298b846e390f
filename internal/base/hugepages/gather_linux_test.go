package hugepages

import (
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"capline/internal/base/must"
)

func TestOnlyFullPartsAreGatheredAndEachOnce(t *testing.T) {
	if os.Getpagesize() != small {
		t.Skip("pages have another size here")
	}
	const parts = 6
	mapping := must.Get(unix.Mmap(-1, 0, (parts+1)*huge, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	defer func() { _ = unix.Munmap(mapping) }()
	_ = unix.Madvise(mapping, unix.MADV_NOHUGEPAGE) // it fails where there are none anyway
	space := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%huge:]
	start, tried := uintptr(unsafe.Pointer(&space[0])), map[uintptr]bool{}
	touch := func(part, pages int) {
		for page := range pages {
			space[part*huge+page*small] = 1
		}
	}
	expect := func(want ...uintptr) {
		t.Helper()
		var got []uintptr
		gatherAround(start+3*huge+5, tried, func(at uintptr) {
			if at-start < parts*huge {
				got = append(got, (at-start)/huge)
			}
		})
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("parts %v were gathered, and not %v", got, want)
		}
	}
	touch(0, fullPages)
	touch(2, fullPages-1)
	touch(5, huge/small)
	expect(0, 5)
	touch(2, fullPages)
	expect(2)
}
