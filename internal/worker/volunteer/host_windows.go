package volunteer

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

// lowerPriority picks a class that the processes which this one starts inherit.
func lowerPriority() (restore func() error, _ error) {
	self := windows.CurrentProcess()
	before, err := windows.GetPriorityClass(self)
	if err != nil || before == windows.IDLE_PRIORITY_CLASS {
		return func() error { return nil }, err
	}
	return func() error { return windows.SetPriorityClass(self, before) }, windows.SetPriorityClass(self, windows.BELOW_NORMAL_PRIORITY_CLASS)
}

var getSystemPowerStatus = windows.NewLazySystemDLL("kernel32.dll").NewProc("GetSystemPowerStatus")

func onBattery() bool {
	const offline = 0
	var status struct {
		acLine, _, _, _ byte
		_, _            uint32
	}
	answered, _, _ := getSystemPowerStatus.Call(uintptr(unsafe.Pointer(&status)))
	return answered != 0 && status.acLine == offline
}
