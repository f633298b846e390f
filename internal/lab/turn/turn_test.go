package turn

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A gauge fails a test if more are within it than it allows.
type gauge struct {
	within, allowed atomic.Int32
}

func (g *gauge) pass(t *testing.T) {
	if n := g.within.Add(1); n > g.allowed.Load() {
		t.Errorf("%d ran at once", n)
	}
	time.Sleep(10 * time.Millisecond)
	g.within.Add(-1)
}

func TestProcessesShareTheTurns(t *testing.T) {
	dir := t.TempDir()
	var g gauge
	g.allowed.Store(2)
	var all sync.WaitGroup
	for range 4 {
		q := newQueue(dir, 2)
		for range 3 {
			all.Go(func() {
				defer q.wait(nil)()
				g.pass(t)
			})
		}
	}
	all.Wait()
}

func TestSubtestsBorrowTheOnlyTurnOneAtATime(t *testing.T) {
	q := newQueue(t.TempDir(), 1)
	var g gauge
	g.allowed.Store(1)
	q.take(t)
	q.take(t)
	for n := range 5 {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			q.take(t)
			t.Run("inner", func(t *testing.T) {
				q.take(t)
				g.pass(t)
			})
		})
	}
}
