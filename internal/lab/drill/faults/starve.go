package faults

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/lab/drill/scenario"
)

// starve has servers share one core, and stops them for a part of every period, until it is undone or ctx ends.
// A server that is restarted meanwhile is starved too.
func (in *Injector) starve(ctx context.Context, servers []*server, event scenario.Event) (undo func() error) {
	ctx, stop := context.WithCancel(ctx)
	running := time.Duration(*event.Share * float64(event.PeriodOrDefault()))
	stopped := event.PeriodOrDefault() - running

	var failure error
	each := func(act func(*server) error) {
		in.mu.Lock()
		defer in.mu.Unlock()
		for _, s := range servers {
			if err := act(s); failure == nil && !hasEnded(err) {
				failure = err
			}
		}
	}
	confined := map[int]bool{}
	confineOnce := func(s *server) error {
		pid := s.PID()
		if pid == 0 || confined[pid] {
			return nil
		}
		confined[pid] = true
		return confine(pid)
	}
	for _, s := range servers {
		s.starvations++
	}
	var starving sync.WaitGroup
	starving.Go(func() {
		for ctx.Err() == nil {
			if stopped > 0 {
				each((*server).pause)
				sleep.For(ctx, stopped)
				each((*server).resume)
			}
			each(confineOnce)
			sleep.For(ctx, running)
		}
		each(func(s *server) error {
			s.starvations--
			if s.starvations > 0 || s.PID() == 0 {
				return nil
			}
			return release(s.PID())
		})
	})
	return func() error {
		stop()
		starving.Wait()
		return failure
	}
}

// hasEnded reports whether err says that a process or one of its threads is no more.
func hasEnded(err error) bool {
	return errors.Is(err, os.ErrProcessDone) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH)
}
