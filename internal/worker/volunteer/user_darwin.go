package volunteer

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"time"
)

// unusedFor is how long ago somebody last touched the keyboard or the mouse.
func unusedFor() (unused time.Duration, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), restCheckEvery)
	defer cancel()
	report, err := exec.CommandContext(ctx, "/usr/sbin/ioreg", "-r", "-d", "1", "-c", "IOHIDSystem").Output()
	if err != nil {
		return 0, err
	}
	_, nanoseconds, _ := strings.Cut(string(report), `"HIDIdleTime" =`)
	_, err = fmt.Sscan(nanoseconds, &unused)
	return unused, err
}
