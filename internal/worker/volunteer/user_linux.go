package volunteer

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// unusedFor is how long ago somebody last typed at a terminal, or used the desktop.
func unusedFor() (time.Duration, error) {
	ctx, cancel := context.WithTimeout(context.Background(), restCheckEvery)
	defer cancel()
	seat, _ := exec.CommandContext(ctx, "loginctl", "show-seat", "seat0", "--property=IdleHint", "--property=IdleSinceHint").Output() // A server may have none.
	return min(terminalsUnusedFor("/dev"), seatUnusedFor(string(seat))), nil
}

// terminalsUnusedFor goes by when each was last read, as w(1) does.
func terminalsUnusedFor(devices string) time.Duration {
	least := time.Duration(math.MaxInt64)
	for _, pattern := range []string{"pts/[0-9]*", "tty[0-9]*"} {
		paths, _ := filepath.Glob(filepath.Join(devices, pattern)) // The patterns are well formed.
		for _, path := range paths {
			var stat unix.Stat_t
			if unix.Stat(path, &stat) == nil {
				least = min(least, time.Since(time.Unix(stat.Atim.Unix())).Abs())
			}
		}
	}
	return least
}

// seatUnusedFor reads what a desktop has told logind. One that tells it nothing counts as in use.
func seatUnusedFor(properties string) time.Duration {
	if strings.Contains(properties, "IdleHint=no") {
		return 0
	}
	var micros int64
	_, since, _ := strings.Cut(properties, "IdleSinceHint=")
	_, _ = fmt.Sscan(since, &micros) // With no seat, that is 1970.
	return time.Since(time.UnixMicro(micros))
}
