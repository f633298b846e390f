package volunteer

import (
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

var getLastInputInfo = windows.NewLazySystemDLL("user32.dll").NewProc("GetLastInputInfo")

// unusedFor is how long ago somebody last touched the keyboard or the mouse, in the worker's own session.
func unusedFor() (time.Duration, error) {
	var info struct{ size, ticks uint32 }
	info.size = uint32(unsafe.Sizeof(info))
	if answered, _, err := getLastInputInfo.Call(uintptr(unsafe.Pointer(&info))); answered == 0 {
		return 0, err
	}
	now := uint32(windows.DurationSinceBoot().Milliseconds()) // Both wrap around.
	return time.Duration(now-info.ticks) * time.Millisecond, nil
}
