package volunteer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// lowerPriority returns what restores it, which takes a privilege that few users have.
func lowerPriority() (restore func() error, _ error) {
	before, err := nicenessOf(os.Getpid())
	if err != nil || before >= niceness {
		return func() error { return nil }, err
	}
	return func() error { return setNiceness(os.Getpid(), before) }, setNiceness(os.Getpid(), niceness)
}

func nicenessOf(thread int) (int, error) {
	raw, err := unix.Getpriority(unix.PRIO_PROCESS, thread)
	return 20 - raw, err // The kernel's figure is 20 less the niceness.
}

// setNiceness covers a process and its children. It goes thread by thread, as Linux does. New threads and processes take
// the priority of the thread that makes them, so it is done once a pass finds nothing to change.
func setNiceness(pid, to int) error {
	var children []string
	for changed := true; changed; {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return err
		}
		changed, children = false, nil
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			now, err := nicenessOf(id)
			if err == nil && now != to {
				changed, err = true, unix.Setpriority(unix.PRIO_PROCESS, id, to)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			started, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, id)) // Not every kernel lists them.
			children = append(children, strings.Fields(string(started))...)
		}
	}
	for _, child := range children {
		id, _ := strconv.Atoi(child)
		_ = setNiceness(id, to) // It may have ended.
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
