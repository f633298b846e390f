package sim

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"runtime"
	"sync"
	"time"
)

// A story is all that happened in a run, told as it happens so that a panic loses nothing, with the servers' logs.
type story struct {
	began time.Time
	// ended gets the outcome. It is a channel from outside the bubble.
	ended chan<- Outcome

	mu     sync.Mutex
	out    io.Writer
	counts map[string]int
}

func (s *story) say(format string, args ...any) {
	line := fmt.Sprintf(format, args...)
	s.mu.Lock()
	defer s.mu.Unlock()
	_, _ = fmt.Fprintf(s.out, "%8.3f %s\n", time.Since(s.began).Seconds(), line)
}

func (s *story) count(what string, n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counts[what] += n
}

func (s *story) note(what, detail string) {
	s.say("%s: %s", what, detail)
	s.count(what, 1)
}

// end gives the run's outcome, and does not return.
func (s *story) end(failure string) {
	s.mu.Lock()
	outcome := Outcome{Failure: failure, Simulated: time.Since(s.began), Counts: maps.Clone(s.counts)}
	s.mu.Unlock()
	s.ended <- outcome
	runtime.Goexit()
}

func (s *story) failf(format string, args ...any) {
	s.say("FAILURE: "+format, args...)
	s.end(fmt.Sprintf(format, args...))
}

func (s *story) demand(err error, doing string) {
	if err != nil {
		s.failf("%s: %v", doing, err)
	}
}

// demandUnlessOver is for a call that a restore may cut off.
func (s *story) demandUnlessOver(ctx context.Context, err error, doing string) {
	if ctx.Err() == nil {
		s.demand(err, doing)
	}
}

// logger tells what a process logs, while it lives.
func (s *story) logger(p *process) *slog.Logger {
	return slog.New(slog.NewTextHandler(processLog{s, p}, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return a
	}}))
}

type processLog struct {
	story   *story
	process *process
}

func (l processLog) Write(line []byte) (int, error) {
	if !l.process.isDead() {
		l.story.say("  %s %s", l.process.host.name, bytes.TrimSpace(line))
	}
	return len(line), nil
}
