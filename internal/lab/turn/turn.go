// Package turn limits the costly tests that run at once on a host, across all packages and all runs of `go test`.
//
// go test limits each package by itself, and runs many packages at once. Tests of real clusters then starve each other, and fail on time-outs.
package turn

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"capline/internal/base/must"
)

// A host has a turn for each core, since a cluster mostly waits. Each turn is the lock of a file, which ends with its process.
var host = newQueue(filepath.Join(os.TempDir(), fmt.Sprint("capline-test-turns-", os.Getuid())), max(4, runtime.NumCPU()))

// Take waits for a turn, which the test keeps until its cleanup. A test that has one already gets no other. Call it after t.Parallel.
func Take(t testing.TB) { host.take(t) }

// Wait waits for a turn that belongs to no test, such as that of a process which needs one core. Do not call it in a test that has one.
func Wait() (done func()) { return host.wait(nil) }

type queue struct {
	dir  string
	size int
	// front is held by the one waiter of this process that polls the files.
	front chan struct{}

	mu sync.Mutex
	// holders has a loan for each test that has a turn.
	holders map[string]loan
}

// A loan is full while a test's turn is lent to one of its subtests. Without loans, subtests could wait for ever for turns that only their parents have.
type loan chan struct{}

func newQueue(dir string, size int) *queue {
	return &queue{dir: dir, size: size, front: make(chan struct{}, 1), holders: map[string]loan{}}
}

func (q *queue) take(t testing.TB) {
	name := t.Name()
	q.mu.Lock()
	held, parent := q.holders[name] != nil, q.nearestHolder(name)
	if !held {
		q.holders[name] = make(loan, 1)
	}
	q.mu.Unlock()
	if held {
		return
	}
	done := q.wait(parent)
	t.Cleanup(func() {
		done()
		q.mu.Lock()
		defer q.mu.Unlock()
		delete(q.holders, name)
	})
}

// nearestHolder returns the loan of the closest test above this one that has a turn, or nil.
func (q *queue) nearestHolder(name string) loan {
	for end := strings.LastIndex(name, "/"); end >= 0; end = strings.LastIndex(name[:end], "/") {
		if parent := q.holders[name[:end]]; parent != nil {
			return parent
		}
	}
	return nil
}

// wait takes the parent's turn or a free one, whichever comes first.
func (q *queue) wait(parent loan) (done func()) {
	giveBack := func() { <-parent }
	select {
	case parent <- struct{}{}:
		return giveBack
	case q.front <- struct{}{}:
		defer func() { <-q.front }()
	}
	must.Get(0, os.MkdirAll(q.dir, 0o700))
	for {
		for n := range q.size {
			file := flock.New(filepath.Join(q.dir, fmt.Sprint(n)))
			if must.Get(file.TryLock()) {
				return func() { _ = file.Unlock() } // A lock that stays ends with the process.
			}
		}
		select {
		case parent <- struct{}{}:
			return giveBack
		case <-time.After(50 * time.Millisecond):
		}
	}
}
