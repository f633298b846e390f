package volunteer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// autogroup has the weight of this process's session. Linux may share a core between sessions first, and count a
// thread's niceness only within its own: see sched(7).
const autogroup = "/proc/self/autogroup"

// sessionNiceness has a third of the weight of niceness. A session's weight is spread over the cores that it uses,
// and the volunteer's often uses several times as many as the worker.
const sessionNiceness = niceness + 5

// lowerSession lowers the weight of a session that is the worker's, and returns what restores it.
// In any other session that would slow the very programs that the worker is to give way to.
func lowerSession() (restore func() error, _ error) {
	restore = func() error { return nil }
	text, err := os.ReadFile(autogroup)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(text) == 0 { // The kernel has no such groups, or the process is in none.
		return restore, nil
	} else if err != nil {
		return restore, err
	}
	var group, before int
	if _, err := fmt.Sscanf(string(text), "/autogroup-%d nice %d", &group, &before); err != nil || before >= sessionNiceness {
		return restore, err
	}
	if owns, err := ownsSession(os.Getpid()); !owns {
		return restore, err
	}
	stopKeeper, unkept := startKeeper(before)
	if unkept != nil {
		unkept = fmt.Errorf("it is lowered, but would stay so if the worker were killed: %w", unkept)
	}
	if err := setSessionNiceness(sessionNiceness); err != nil {
		stopKeeper()
		return restore, err
	}
	return func() error {
		stopKeeper()
		return setSessionNiceness(before)
	}, unkept
}

// ownsSession reports whether the worker leads its session, or is the command that a terminal's shell is waiting for.
func ownsSession(worker int) (bool, error) {
	process, err := procfs.NewProc(worker)
	if err != nil {
		return false, err
	}
	stat, err := process.Stat()
	return err == nil && (stat.Session == stat.PID || stat.TPGID == stat.PID), err
}

// setSessionNiceness tries for a few seconds, since the kernel takes one such change in a tenth of a second from all users together.
func setSessionNiceness(to int) (err error) {
	for range 30 {
		if err = os.WriteFile(autogroup, []byte(strconv.Itoa(to)), 0); !errors.Is(err, syscall.EAGAIN) {
			break
		}
		time.Sleep(time.Second / 10)
	}
	return err
}
