package pdf

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"capline/internal/customer/intake/extract"
)

// A process reads one PDF at a time.
type process struct {
	in  *gob.Decoder
	out *gob.Encoder
	// end kills it, and idle does so once no PDF has come for a while.
	end  func()
	idle *time.Timer
}

var (
	// processes has a place for each core, which is nil until a PDF needs it.
	processes = sync.OnceValue(func() chan *process {
		places := make(chan *process, runtime.GOMAXPROCS(0))
		for range cap(places) {
			places <- nil
		}
		return places
	})
	// firstStart lets one process compile PDFium into the cache for all.
	firstStart sync.Once
)

func newProcess() (p *process, err error) {
	firstStart.Do(func() { p, err = startProcess() })
	if p == nil && err == nil {
		p, err = startProcess()
	}
	if err != nil {
		return nil, fmt.Errorf("the reader of PDFs cannot start: %w", err)
	}
	return p, nil
}

func startProcess() (*process, error) {
	cmd := &exec.Cmd{Args: []string{processName}}
	err := aimAtOwnProgram(cmd)
	to, toErr := cmd.StdinPipe()
	from, fromErr := cmd.StdoutPipe()
	if err = errors.Join(err, toErr, fromErr); err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	p := &process{in: gob.NewDecoder(from), out: gob.NewEncoder(to), end: sync.OnceFunc(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })}
	var ready reply
	if err = p.in.Decode(&ready); err == nil && ready.Failure != "" {
		err = errors.New(ready.Failure)
	}
	if err != nil {
		p.end()
		return nil, err
	}
	return p, nil
}

var (
	errLate = errors.New("it took too long")
	errDied = errors.New("its process ended")
)

// readApart has a process read a file. It kills that if isLate says so before done is closed.
func readApart(content []byte, isLate func(done <-chan struct{}) bool) (_ extract.Result, err error) {
	const mostIdle = 10 * time.Second
	p := <-processes()
	defer func() { processes() <- p }()
	if p == nil || !p.idle.Stop() {
		if p, err = newProcess(); err != nil {
			return extract.Result{}, err
		}
	}
	done, late := make(chan struct{}), make(chan bool)
	go func(end func()) {
		is := isLate(done)
		if is {
			end()
		}
		late <- is
	}(p.end)
	var answer reply
	if p.out.Encode(content) != nil || p.in.Decode(&answer) != nil || answer.Failure != "" {
		err = errDied
	}
	close(done)
	if <-late {
		err = errLate
	}
	if err != nil {
		p.end()
		p = nil
		return extract.Result{}, err
	}
	p.idle = time.AfterFunc(mostIdle, p.end)
	return answer.Result, nil
}
