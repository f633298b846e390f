package localcluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"capline/internal/proto/layout"
)

const stopTimeout = 5 * time.Second

// A Process is one server, through all its restarts. It is safe for concurrent use.
type Process struct {
	// Zone is empty in a cluster without zones.
	Zone string
	// Role is "ledger" or "placer", and Name is like "ledger-1".
	Role, Name        string
	Addr, MetricsAddr string
	Config, LogPath   string
	// Node and DataDir are a ledger's.
	Node    layout.NodeID
	DataDir string

	options *Options
	env     []string

	mu        sync.Mutex
	run       *run
	endedCPU  time.Duration
	lastError error
}

// A run is one life of a process.
type run struct {
	process *os.Process
	// stdin is the lifeline: the server shuts down when it closes, as it does when this process dies.
	stdin  io.Closer
	ended  chan struct{}
	wanted bool // the end was asked for
}

// Start starts the server, unless it is running. It does not wait until the server is ready.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run != nil {
		return nil
	}
	log, err := os.OpenFile(p.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	cmd := exec.Command(p.options.Binary, p.Role, "--config", p.Config, "--supervised")
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, childAttributes()
	cmd.Env = append(os.Environ(), p.env...)
	if p.options.Env != nil {
		cmd.Env = append(cmd.Env, p.options.Env(p.Name)...)
	}
	r := &run{ended: make(chan struct{})}
	r.stdin, err = cmd.StdinPipe()
	if err != nil {
		return err
	}
	started := make(chan error)
	go p.watch(cmd, r, started)
	if err := <-started; err != nil {
		return fmt.Errorf("cannot start %s: %w", p.Name, err)
	}
	r.process, p.run, p.lastError = cmd.Process, r, nil
	return nil
}

func (p *Process) watch(cmd *exec.Cmd, r *run, started chan<- error) {
	// Linux kills the child when the thread that started it ends, so keep that thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := cmd.Start()
	started <- err
	if err != nil {
		return
	}
	err = cmd.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	if state := cmd.ProcessState; state != nil {
		p.endedCPU += state.UserTime() + state.SystemTime()
	}
	if err != nil && !r.wanted {
		p.lastError = fmt.Errorf("%s ended (%w), and %s ends with:\n%s", p.Name, err, p.LogPath, tail(p.LogPath))
	}
	p.run = nil
	close(r.ended)
}

// PID returns the ID of the running process, or zero.
func (p *Process) PID() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run == nil {
		return 0
	}
	return p.run.process.Pid
}

// Signal sends a signal to the running process.
func (p *Process) Signal(signal os.Signal) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run == nil {
		return fmt.Errorf("%s: %w", p.Name, os.ErrProcessDone)
	}
	return p.run.process.Signal(signal)
}

// EndedCPU is the CPU time of all the lives that have ended. The running one is not in it.
func (p *Process) EndedCPU() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.endedCPU
}

// Failure describes how the server failed, if its last life ended without Kill or Stop.
func (p *Process) Failure() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lastError
}

// Kill ends the server as a crash would, and waits until it is gone.
func (p *Process) Kill() {
	if r := p.condemn(); r != nil {
		_ = r.process.Kill()
		<-r.ended
	}
}

// Stop shuts the server down cleanly, or kills it if that takes too long.
func (p *Process) Stop() {
	if r := p.condemn(); r != nil {
		_ = r.stdin.Close()
		defer time.AfterFunc(stopTimeout, func() { _ = r.process.Kill() }).Stop()
		<-r.ended
	}
}

func (p *Process) condemn() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run != nil {
		p.run.wanted = true
	}
	return p.run
}

func tail(path string) []byte {
	log, _ := os.ReadFile(path)
	return bytes.TrimSpace(log[max(0, len(log)-2000):])
}
