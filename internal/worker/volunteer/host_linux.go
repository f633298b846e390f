package volunteer

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// lowerPriority goes thread by thread, as Linux does. New threads and processes take the priority of the thread
// that makes them, so it is done once a pass finds nothing to change.
func lowerPriority() error {
	for changed := true; changed; {
		threads, err := os.ReadDir("/proc/self/task")
		if changed = false; err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			raw, err := unix.Getpriority(unix.PRIO_PROCESS, id)
			if err == nil && 20-raw < niceness { // The kernel's figure is 20 less the niceness.
				changed, err = true, unix.Setpriority(unix.PRIO_PROCESS, id, niceness)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

func onBattery() bool { return discharging(os.DirFS("/sys/class/power_supply")) }

// discharging ignores the batteries of mice and the like, and one that runs down to a threshold on mains.
func discharging(supplies fs.FS) (found bool) {
	entries, _ := fs.ReadDir(supplies, ".") // A system that does not say is taken to be on mains.
	for _, entry := range entries {
		read := func(name string) string {
			value, _ := fs.ReadFile(supplies, path.Join(entry.Name(), name)) // Each supply has only some.
			return strings.TrimSpace(string(value))
		}
		switch kind := read("type"); {
		case read("scope") == "Device":
		case kind == "Battery" || kind == "UPS":
			found = found || read("status") == "Discharging"
		case read("online") == "1":
			return false
		}
	}
	return found
}
