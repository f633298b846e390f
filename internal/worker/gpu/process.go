package gpu

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"sync/atomic"
	"time"

	"capline/internal/worker/gpu/cuda"
	"capline/internal/worker/gpu/relay"
)

// exitPatience is how long a process that is told to end has to free the GPU, before it is killed.
const exitPatience = 3 * time.Second

// errEnded is the error of a process that was told to end.
var errEnded = errors.New("the GPU's process was ended")

// A process is the parent's hold on one. One goroutine asks it at a time, and any may end it.
type process struct {
	command  *exec.Cmd
	in       io.Closer
	requests *gob.Encoder
	answers  *gob.Decoder
	ended    atomic.Bool
	// exited is closed once it has been waited for.
	exited chan struct{}
}

func startProcess() (*process, error) {
	if !relay.Supported {
		return nil, relay.ErrUnsupported
	}
	// This names the running program even after its file has been replaced.
	p := &process{command: &exec.Cmd{Path: "/proc/self/exe", Args: []string{processName}, Env: append([]string{}, cuda.Environment()...)}, exited: make(chan struct{})}
	in, err := p.command.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := p.command.StdoutPipe()
	if err != nil {
		return nil, err
	} else if err := p.command.Start(); err != nil {
		return nil, err
	}
	p.in, p.requests, p.answers = in, gob.NewEncoder(in), gob.NewDecoder(out)
	go func() {
		_ = p.command.Wait() // ProcessState has the outcome.
		close(p.exited)
	}()
	return p, nil
}

// end does not wait.
func (p *process) end() {
	if !p.ended.Swap(true) {
		_ = p.in.Close()                                                      // Nothing is lost with a pipe.
		time.AfterFunc(exitPatience, func() { _ = p.command.Process.Kill() }) // It fails if the process is gone.
	}
}

// ask ends the process if ctx ends first, or the request fails.
func (p *process) ask(ctx context.Context, r request) (a answer, _ error) {
	defer context.AfterFunc(ctx, p.end)()
	err := p.requests.Encode(r)
	if err == nil {
		err = p.answers.Decode(&a)
	}
	wasEnded := p.ended.Load()
	switch {
	case err == nil && a.Failure == nil:
		return a, nil
	case wasEnded && (err != nil || !a.Failure.Differs): // Ending the driver makes its calls fail.
		return a, errEnded
	}
	p.end()
	if err == nil {
		return a, a.Failure
	}
	<-p.exited
	return a, fmt.Errorf("the GPU's process ended by itself (%s)", p.command.ProcessState)
}
