package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"capline/internal/lab/long"
	"capline/internal/worker/brake"
)

func TestABrakeStopsABackEndAndACancelEndsIt(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, b, ended := openWriter(t), new(brake.Brake), make(chan error, 1)
	ctx, abandon := context.WithCancel(brake.With(t.Context(), b))
	defer abandon()
	go func() {
		_, errs := together(ctx, m, time.Hour, "endless")
		ended <- errs[0]
	}()
	// await returns the back end once a condition holds for it, and the pool's watch is as the brake allows.
	await := func(what string, holds func(p *process) bool) *process {
		for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			m.pool.mu.Lock()
			for p := range m.pool.busy {
				if p.model != nil && holds(p) && m.pool.watching != b.IsOn() {
					m.pool.mu.Unlock()
					return p
				}
			}
			m.pool.mu.Unlock()
		}
		t.Fatal("the back end never " + what)
		return nil
	}
	isStopped := func(p *process) bool {
		return strings.Contains(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.command.Process.Pid)))), ") T ")
	}
	await("came to its endless operation", func(p *process) bool {
		used, _ := p.processorTime()
		return used > time.Second
	})
	b.Apply()
	await("stopped", isStopped)
	b.Release()
	backend := await("went on", func(p *process) bool { return !isStopped(p) })
	if status := string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", backend.command.Process.Pid)))); !strings.Contains(status, "Seccomp:\t2") {
		t.Error("the back end is not confined")
	}
	if abandon(); !errors.Is(<-ended, context.Canceled) || backend.isUsable() {
		t.Error("the call did not last until it was abandoned, or its back end outlasts it")
	}
}
