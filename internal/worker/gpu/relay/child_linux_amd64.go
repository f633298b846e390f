package relay

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Supported is false where Start always fails.
const Supported = true

const processName = "capline-relay"

// A process is a child, which is read and written through its socket.
type process struct {
	*os.File
	command *exec.Cmd
	said    lastLine
	// exited is closed once the process has been waited for.
	exited chan struct{}
}

func startChild(library string, functions []string, sharedBytes int, env []string) (child, []byte, error) {
	program, err := memoryFile(executable(library, functions, sharedBytes), 0)
	if err != nil {
		return nil, nil, err
	}
	defer program.Close()
	shared, err := memoryFile(nil, sharedBytes)
	if err != nil {
		return nil, nil, err
	}
	defer shared.Close()
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	theirs := os.NewFile(uintptr(ends[1]), "socket")
	defer theirs.Close()

	p := &process{File: os.NewFile(uintptr(ends[0]), "socket"), exited: make(chan struct{})}
	p.command = &exec.Cmd{
		Path: "/proc/self/fd/5", Args: []string{processName}, Env: append([]string{}, env...), Stderr: &p.said,
		ExtraFiles: []*os.File{shared, theirs, program},
		// In a group of its own it gets no signal from a terminal, where a worker that is told to stop finishes its work.
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true},
	}
	if err := p.start(); errors.Is(err, fs.ErrNotExist) {
		return nil, nil, errors.Join(fmt.Errorf("this system has no %s to load it", loader), p.Close())
	} else if err != nil {
		return nil, nil, errors.Join(err, p.Close())
	}
	memory, err := unix.Mmap(int(shared.Fd()), 0, sharedBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, errors.Join(err, p.end())
	}
	// The memory outlasts the process, since Close may come while another goroutine uses it.
	runtime.AddCleanup(p, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return p, memory, nil
}

// memoryFile returns a file that lies on no disk, and has these contents or else so many zeros.
func memoryFile(contents []byte, size int) (*os.File, error) {
	fd, err := unix.MemfdCreate(processName, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), processName)
	_, err = file.Write(contents)
	if err = errors.Join(err, file.Truncate(int64(max(size, len(contents))))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (p *process) start() error {
	started := make(chan error)
	go func() {
		// To Linux the parent is the thread that started the process, so that must last as long.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(p.exited)
		err := p.command.Start()
		started <- err
		if err == nil {
			_ = p.command.Wait() // ProcessState has the outcome.
		}
	}()
	return <-started
}

func (p *process) pid() int { return p.command.Process.Pid }

func (p *process) end() error {
	_ = p.command.Process.Kill() // It fails only if the process is gone.
	<-p.exited
	_ = p.Close() // Nothing is lost with a socket.
	if p.said != "" {
		return errors.New(strings.TrimPrefix(string(p.said), processName+": "))
	}
	return fmt.Errorf("the library's process ended (%s)", p.command.ProcessState)
}

// A lastLine keeps the last that was written, in which the loader says what it cannot find.
type lastLine string

func (l *lastLine) Write(p []byte) (int, error) {
	text := strings.TrimSpace(string(p))
	*l = lastLine(text[strings.LastIndexByte(text, '\n')+1:])
	return len(p), nil
}
