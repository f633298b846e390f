package sandbox

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"capline/internal/proto/ident"
	"capline/internal/worker/brake"
	"capline/internal/worker/tensorop"
)

// A process is the parent's hold on one sandbox. One goroutine uses it at a time.
type process struct {
	command *exec.Cmd
	in      *bufio.Writer
	out     *bufio.Reader
	pipes   []io.Closer
	stderr  io.Writer
	// exited is closed once the process has been waited for.
	exited chan struct{}
	// job is the only one whose input it may see. It is zero until the process has been given to one.
	job ident.Job
	// model is set for a back end's process. answerer, if set, replies to a sandbox's questions.
	model    *tensorop.Model
	answerer answerer
	// spent is set once it can take no more calls.
	spent bool
	// lastUsed is the time that its last request took.
	lastUsed time.Duration

	// The pool's watch shares these. overhead is what the process may take beyond its module's limit.
	imageBytes, overhead          atomic.Int64
	crowdedOut, isStarted, frozen atomic.Bool
	// watcher is the pool that measures it, if any does.
	watcher *Pool
}

// checkProcessor reports why wazero has no compiler for it.
func checkProcessor() error {
	if runtime.GOARCH == "amd64" && !cpu.X86.HasSSE41 {
		return fmt.Errorf("%w: this processor has no SSE4.1, without which modules fail that pass on other machines", ErrBroken)
	} else if runtime.GOARCH != "amd64" && runtime.GOARCH != "arm64" {
		return fmt.Errorf("%w: modules run only on amd64 and arm64 processors, and this is %s", ErrBroken, runtime.GOARCH)
	}
	return nil
}

// startProcess returns a process that has accepted its settings.
func startProcess(ctx context.Context, s settings, stderr io.Writer) (*process, error) {
	unfit := checkProcessor()
	if unfit != nil && !s.MayInterpret {
		return nil, unfit
	}
	s.MustInterpret = s.MustInterpret || unfit != nil
	p, err := spawn(stderr, s.fewThreads)
	if err != nil {
		return nil, fmt.Errorf("%w: it cannot start: %w", ErrBroken, err)
	}
	s.WantStderr = stderr != nil
	_, err = p.ask(ctx, compileTime, func() error {
		for line := ""; line != greeting[1:]; {
			if line, err = p.out.ReadString('\n'); err != nil {
				return err
			}
		}
		body, _ := json.Marshal(s) // It has only strings, numbers and booleans.
		return writeFrame(p.in, kindSetup, body)
	})
	if ranOut(ctx, err) {
		err = fmt.Errorf("%w: it did not start within %s", ErrBroken, compileTime)
	}
	if err != nil {
		p.end()
		return nil, err
	}
	return p, nil
}

func spawn(stderr io.Writer, fewThreads bool) (*process, error) {
	path, err := ownExecutable()
	if err != nil {
		return nil, err
	}
	// Unlike a Cmd's own pipes, these stay open until the last answer of a process that has exited is read.
	theirIn, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer closeAll(theirIn)
	out, theirOut, err := os.Pipe()
	if err != nil {
		closeAll(in)
		return nil, err
	}
	defer closeAll(theirOut)
	// Standard error must be a pipe to this process: see endWithParent. A worker's environment may hold its invitation.
	command := &exec.Cmd{
		Path: path, Args: []string{processName}, Env: []string{},
		Stdin: theirIn, Stdout: theirOut, Stderr: io.Discard, SysProcAttr: processAttributes(),
	}
	if fewThreads {
		command.Env = []string{"GOMAXPROCS=2"}
	}
	started, exited := make(chan error), make(chan struct{})
	go func() {
		// To Linux the parent is the thread that started the process, so no other goroutine may take that and end it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // ProcessState has the outcome.
		}
		close(exited)
	}()
	if err := <-started; err != nil {
		closeAll(in, out)
		return nil, err
	}
	return &process{
		command: command, in: bufio.NewWriterSize(in, pipeBytes), out: bufio.NewReader(out), pipes: []io.Closer{in, out},
		stderr: stderr, exited: exited,
	}, nil
}

func closeAll(pipes ...io.Closer) {
	for _, pipe := range pipes {
		_ = pipe.Close() // Nothing is lost with a pipe.
	}
}

func (p *process) kill() { _ = p.command.Process.Kill() } // It fails only if the process is gone.

// end returns once the process's memory is free.
func (p *process) end() {
	p.kill()
	<-p.exited
	closeAll(p.pipes...)
}

func (p *process) isUsable() bool {
	select {
	case <-p.exited:
		return false
	default:
		return !p.spent && !p.crowdedOut.Load()
	}
}

func (p *process) askCall(ctx context.Context, limit time.Duration, operation Operation, items [][]byte) ([]byte, error) {
	send := func() error { return writeCall(p.in, operation, items) }
	if p.stderr == nil {
		return p.ask(ctx, limit, send)
	}
	// The module may fill the other pipe with messages before it reads its input.
	sent := make(chan struct{})
	defer func() { <-sent }()
	return p.ask(ctx, limit, func() error {
		go func() {
			defer close(sent)
			_ = send() // It fails only if the process has gone, and then there is no answer.
		}()
		return nil
	})
}

// ask sends a request and returns the answer. It ends the process if ctx ends or the limit passes first.
func (p *process) ask(ctx context.Context, limit time.Duration, send func() error) ([]byte, error) {
	halt := brake.Of(ctx)
	_ = halt.Wait(ctx) // If ctx has ended, the process is ended below.
	meter, unwatch := startMeter(p, limit, halt), context.AfterFunc(ctx, p.kill)
	sendErr := send()
	// A process that stopped reading may have said why.
	kind, body, refusal, err := p.readAnswer(meter)
	var late error
	p.lastUsed, late = meter.stop()
	abandoned := !unwatch()
	p.spent = p.spent || late != nil || abandoned || err != nil || sendErr != nil
	switch {
	case err == nil && refusal != nil:
		return nil, refusal
	case err == nil && kind == kindDone:
		return body, nil
	case err == nil:
		return nil, readFailure(body)
	}
	p.kill()
	<-p.exited
	switch {
	case abandoned:
		return nil, context.Cause(ctx)
	case late != nil:
		return nil, late
	case p.crowdedOut.Load():
		return nil, errCrowdedOut
	}
	return nil, fmt.Errorf("%w: its process ended (%s)", ErrBroken, strings.TrimPrefix(p.command.ProcessState.String(), "signal: "))
}

// ranOut reports whether an ask passed its own limit. A context may end with a time limit too, which is its caller's.
func ranOut(ctx context.Context, err error) bool {
	return ctx.Err() == nil && errors.Is(err, ErrTimeLimit)
}

// readAnswer also returns why it refused a question, if it did. The module has then been stopped.
func (p *process) readAnswer(m *meter) (kind byte, body []byte, refusal, err error) {
	for {
		switch kind, body, err = readFrame(p.out, RunLongest.MostOutput()); {
		case err == nil && kind == kindStderr && p.stderr != nil:
			_, _ = p.stderr.Write(body) // The result must not depend on who listens.
		case err == nil && kind == kindSpent:
			p.spent = true
		case err == nil && kind >= kindShape && p.answerer != nil:
			var reply []byte
			if refusal == nil {
				reply, refusal = p.answerer(m, kind, body)
			}
			// A write fails only if the process has gone, which the next read finds.
			if refusal != nil {
				_ = writeFrame(p.in, kindFailed, nil)
			} else {
				_ = writeFrame(p.in, kindDone, reply)
			}
		default:
			return kind, body, refusal, err
		}
	}
}

// diedOfItself reports whether Go's runtime gave the process up, as it does when the system refuses it memory.
func (p *process) diedOfItself() bool {
	const fatalError = 2
	select {
	case <-p.exited:
		return p.command.ProcessState.ExitCode() == fatalError
	default:
		return false
	}
}
