//go:build unix

package tensorhost

import (
	"testing"

	"golang.org/x/sys/unix"

	"capline/internal/worker/tensorhost/vector"
)

// guarded returns whole pages of numbers, on either side of which a read or a write ends the process.
func guarded(t testing.TB, count int) []float32 {
	const guard = 1 << 20
	space, err := unix.Mmap(-1, 0, 4*count+2*guard, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err == nil {
		err = unix.Mprotect(space[guard:][:4*count], unix.PROT_READ|unix.PROT_WRITE)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(space) })
	return vector.View[float32](space[guard:][:4*count])
}
