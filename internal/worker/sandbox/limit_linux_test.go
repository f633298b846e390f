package sandbox

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"capline/internal/lab/functiontest"
	"capline/internal/proto/ident"
)

func TestTimeInWhichACallIsStoppedDoesNotCount(t *testing.T) {
	t.Parallel()
	const limit = 300 * time.Millisecond
	var stopped *process
	var continued atomic.Bool
	options := usual
	options.Stderr = writerFunc(func(p []byte) (int, error) {
		err := stopped.command.Process.Signal(syscall.SIGSTOP)
		time.Sleep(3 * limit)
		continued.Store(stopped.command.Process.Signal(syscall.SIGCONT) == nil)
		return len(p), err
	})
	// It prints to standard error, and then never returns.
	const code = "\x41\x02\x41\x00\x41\x01\x41\x80\x10\x10\x00\x1a" + "\x41\x3f\x10\x02"
	m := open(t, functiontest.Tiny{Text: "a", Code: code}.Assemble(), options)
	stopped = m.pool.idleNow()[0].process
	_, err := m.Call(t.Context(), ident.Job{1}, limit, Run, nil)
	state := stopped.command.ProcessState
	if used := state.UserTime() + state.SystemTime(); !errors.Is(err, ErrTimeLimit) || used < limit {
		t.Errorf("it ended with %v after %v of processor time, and had been continued: %v", err, used, continued.Load())
	}
}
