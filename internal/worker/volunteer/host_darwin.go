package volunteer

import (
	"bytes"
	"context"
	"os/exec"

	"golang.org/x/sys/unix"
)

// lowerPriority covers the processes that this one starts.
func lowerPriority() error {
	if now, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err != nil || now >= niceness {
		return err
	}
	return unix.Setpriority(unix.PRIO_PROCESS, 0, niceness)
}

func onBattery() bool {
	ctx, cancel := context.WithTimeout(context.Background(), restCheckEvery)
	defer cancel()
	report, _ := exec.CommandContext(ctx, "/usr/bin/pmset", "-g", "batt").Output() // A system that does not say is taken to be on mains.
	return bytes.Contains(report, []byte("'Battery Power'")) || bytes.Contains(report, []byte("'UPS Power'"))
}
