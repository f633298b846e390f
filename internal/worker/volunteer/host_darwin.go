package volunteer

import (
	"bytes"
	"context"
	"os/exec"

	"golang.org/x/sys/unix"
)

// lowerPriority covers the processes that this one starts.
func lowerPriority() (restore func() error, _ error) {
	before, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil || before >= niceness {
		return func() error { return nil }, err
	}
	return func() error { return unix.Setpriority(unix.PRIO_PROCESS, 0, before) }, unix.Setpriority(unix.PRIO_PROCESS, 0, niceness)
}

func onBattery() bool {
	ctx, cancel := context.WithTimeout(context.Background(), restCheckEvery)
	defer cancel()
	report, _ := exec.CommandContext(ctx, "/usr/bin/pmset", "-g", "batt").Output() // A system that does not say is taken to be on mains.
	return bytes.Contains(report, []byte("'Battery Power'")) || bytes.Contains(report, []byte("'UPS Power'"))
}
