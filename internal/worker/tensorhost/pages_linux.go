package tensorhost

import "golang.org/x/sys/unix"

// preferHugePages spares a product most of its misses in the processor's cache of addresses, since each of its rows
// lies in another page. A kernel that refuses is only slower.
func preferHugePages(mapped []byte) { _ = unix.Madvise(mapped, unix.MADV_HUGEPAGE) }
