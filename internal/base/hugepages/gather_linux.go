package hugepages

import (
	"bytes"
	"context"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"capline/internal/base/sleep"
)

const (
	lookEvery   = 2 * time.Second
	small, huge = 4 << 10, 2 << 20
	// restPerWork keeps it to a fiftieth of a core, since the kernel may take milliseconds to find a huge page.
	restPerWork = 50
	// fullPages of a huge page's small ones must be resident already, which bounds the memory that this adds to a fifteenth.
	fullPages = huge / small * 15 / 16
)

// Gather runs until ctx ends. It does nothing on a host that gives huge pages always, or never.
func Gather(ctx context.Context) {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled") // without it there are none
	if !bytes.Contains(setting, []byte("[madvise]")) || os.Getpagesize() != small {
		return
	}
	inHeap, tried := uintptr(unsafe.Pointer(&setting[0])), map[uintptr]bool{}
	for sleep.For(ctx, lookEvery) {
		gatherAround(inHeap, tried, func(at uintptr) {
			began := time.Now()
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, huge, unix.MADV_COLLAPSE) // a failure leaves the small pages
			sleep.For(ctx, restPerWork*time.Since(began))
		})
	}
}

// gatherAround goes both ways for as far as memory is mapped. It tries each part once, until that has been given back and filled again.
func gatherAround(address uintptr, tried map[uintptr]bool, collapse func(at uintptr)) {
	resident := make([]byte, huge/small)
	visit := func(at uintptr) (mapped bool) {
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, at, huge, uintptr(unsafe.Pointer(&resident[0]))); errno != 0 {
			return false
		}
		full := bytes.Count(resident, []byte{1}) >= fullPages
		if full && !tried[at] {
			collapse(at)
		}
		tried[at] = full
		return true
	}
	start := address / huge * huge
	for at := start; visit(at); at += huge {
	}
	for at := start - huge; visit(at); at -= huge {
	}
}
