package vector

import (
	"sync"

	"golang.org/x/sys/unix"
)

// mayUseAMX asks Linux to save the matrix unit's registers for this process. A sandbox must ask before it is confined.
var mayUseAMX = sync.OnceValue(func() bool {
	const requestPermission, tileData = 0x1023, 18
	_, _, errno := unix.RawSyscall(unix.SYS_ARCH_PRCTL, requestPermission, tileData, 0)
	return errno == 0
})
