package function

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"runtime/metrics"
	"time"
)

// Exit codes of a trial's process. Any other is a crash.
const (
	trialPassed     = 0
	trialOverMemory = 10
	trialOverTime   = 11
)

// memoryCheckEvery is short enough that little can be allocated between two checks.
const memoryCheckEvery = 5 * time.Millisecond

// A Trial compiles a module in a process of its own, before a machine compiles
// it for use. A few crafted bytes can make wazero's compiler take any amount of
// memory or time, and only a process can be stopped in the middle of that.
type Trial struct {
	// Command starts a process that calls Serve on the same limits.
	Command []string
	Memory  int64
	Time    time.Duration
}

// Vet fails if compiling wasm passes the trial's limits. It suits Loader.Vet.
func (t Trial) Vet(ctx context.Context, wasm []byte) error {
	child := exec.CommandContext(ctx, t.Command[0], t.Command[1:]...)
	child.Stdin = bytes.NewReader(wasm)
	err := child.Run()
	exit, started := errors.AsType[*exec.ExitError](err)
	switch {
	case err == nil || ctx.Err() != nil:
		return ctx.Err()
	case !started:
		return fmt.Errorf("cannot start the trial of a module: %w", err)
	case exit.ExitCode() == trialOverMemory:
		return fmt.Errorf("%w: compiling it takes more than %d MiB", ErrMemoryLimit, t.Memory>>20)
	case exit.ExitCode() == trialOverTime:
		return fmt.Errorf("%w: compiling it takes more than %s", ErrTimeLimit, t.Time)
	}
	return fmt.Errorf("%w: it crashed the compiler (%w)", ErrBadModule, err)
}

// Serve is the process's side of a trial. The caller must exit at once with
// the code that it returns, since the compiler may still be running. The process
// keeps to the limits by itself, and so also if its parent has died.
func (t Trial) Serve(module io.Reader) (exitCode int) {
	compiled := make(chan struct{})
	go func() {
		defer close(compiled)
		// A module that is merely invalid passes, and Load then says what is wrong with it.
		if wasm, err := io.ReadAll(module); err == nil {
			_, _ = translate(context.Background(), wasm)
		}
	}()
	held := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	deadline, checks := time.After(t.Time), time.Tick(memoryCheckEvery)
	for done := false; !done; {
		select {
		case <-deadline:
			return trialOverTime
		case <-compiled:
			done = true
		case <-checks:
		}
		// The total never falls, so the last check sees a peak that the others missed.
		if metrics.Read(held); held[0].Value.Uint64() > uint64(t.Memory) {
			return trialOverMemory
		}
	}
	return trialPassed
}
