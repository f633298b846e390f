package processors

import (
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is under the millisecond to which Go rounds its timers anyway. Linux's default is 50 µs.
const timerSlack = 300 * time.Microsecond

// RelaxTimers lets the sleeps of this thread, and of any program that it executes, end a little late.
// While a write to a disk is under way the scheduler's monitor thread naps for 20 µs at a time, which costs more than the write.
func RelaxTimers() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // a refusal costs only processor time
}
