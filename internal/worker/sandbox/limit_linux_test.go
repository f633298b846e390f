package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"capline/internal/lab/functiontest"
	"capline/internal/proto/ident"
	"capline/internal/worker/brake"
)

// printsAndSpins prints to standard error, and then never returns.
const printsAndSpins = "\x41\x02\x41\x00\x41\x01\x41\x80\x10\x10\x00\x1a" + "\x41\x3f\x10\x02"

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
	m := open(t, functiontest.Tiny{Text: "a", Code: printsAndSpins}.Assemble(), options)
	stopped = m.pool.idleNow()[0].process
	_, err := m.Call(t.Context(), ident.Job{1}, limit, Run, nil)
	state := stopped.command.ProcessState
	if used := state.UserTime() + state.SystemTime(); !errors.Is(err, ErrTimeLimit) || used < limit {
		t.Errorf("it ended with %v after %v of processor time, and had been continued: %v", err, used, continued.Load())
	}
}

func TestABrakeStopsACallWhereItStands(t *testing.T) {
	t.Parallel()
	b, options := new(brake.Brake), usual
	options.Stderr = writerFunc(func(p []byte) (int, error) {
		b.Apply()
		return len(p), nil
	})
	m := open(t, functiontest.Tiny{Text: "a", Code: printsAndSpins}.Assemble(), options)
	m.pool.Memory = 4 << 30
	pid, ended := m.pool.idleNow()[0].command.Process.Pid, make(chan error, 1)
	ctx, abandon := context.WithCancel(brake.With(t.Context(), b))
	defer abandon()
	go func() {
		_, err := m.Call(ctx, ident.Job{1}, time.Hour, Run, nil)
		ended <- err
	}()
	isIn := func(state string) bool {
		m.pool.mu.Lock()
		defer m.pool.mu.Unlock()
		return strings.Contains(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))), state) && m.pool.watching != b.IsOn()
	}
	await := func(state string) {
		for deadline := time.Now().Add(patience); !isIn(state); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("its state never became %q, with its memory watched only while it runs", state)
			}
		}
	}
	await(") T ")
	b.Release()
	await(") R ")
	b.Apply()
	await(") T ")
	if abandon(); !errors.Is(<-ended, context.Canceled) {
		t.Error("the call did not last until it was abandoned")
	}
}
