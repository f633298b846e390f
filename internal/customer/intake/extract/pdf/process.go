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
	// end kills it, and reports whether it had exited by itself. idle does so once no PDF has come for a while.
	end  func() (hadExited bool)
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
	p := &process{in: gob.NewDecoder(from), out: gob.NewEncoder(to), end: sync.OnceValue(func() bool {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		return cmd.ProcessState != nil && cmd.ProcessState.Exited()
	})}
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
	errLate    = errors.New("it took too long")
	errCrashed = errors.New("its process crashed")
	// A file cannot make anyone kill its reader, whose memory is bounded.
	errKilled = errors.New("its reader, " + processName + ", was killed twice, perhaps for want of memory")
)

// readApart has a process read a file. It kills that if isLate says so before done is closed.
func readApart(content []byte, isLate func(done <-chan struct{}) bool) (result extract.Result, err error) {
	const mostIdle, tries = 10 * time.Second, 2
	p := <-processes()
	defer func() { processes() <- p }()
	if p != nil && !p.idle.Stop() {
		p = nil
	}
	// The second try has a new process, since whatever ended one may have ended those that are idle too.
	for range tries {
		if p == nil {
			if p, err = newProcess(); err != nil {
				continue
			}
		}
		if result, err = p.read(content, isLate); err == nil {
			end := p.end
			p.idle = time.AfterFunc(mostIdle, func() { end() })
			break
		} else if p = nil; errors.Is(err, errLate) {
			break
		}
	}
	return result, err
}

// read has ended the process if it fails.
func (p *process) read(content []byte, isLate func(done <-chan struct{}) bool) (extract.Result, error) {
	done, late := make(chan struct{}), make(chan bool)
	go func() {
		is := isLate(done)
		if is {
			p.end()
		}
		late <- is
	}()
	var answer reply
	isAnswered := p.out.Encode(content) == nil && p.in.Decode(&answer) == nil
	close(done)
	switch {
	case <-late:
		return extract.Result{}, errLate
	case isAnswered && answer.Failure == "":
		return answer.Result, nil
	case p.end(), isAnswered:
		return extract.Result{}, errCrashed
	}
	return extract.Result{}, errKilled
}
