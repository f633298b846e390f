// Package logqueue keeps a program running whatever becomes of its log. A reader that stalls or goes away costs only lines.
package logqueue

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	// mostLines and mostBytes bound what waits for a slow reader.
	mostLines = 16384
	mostBytes = 4 << 20
)

var lostInProcess atomic.Uint64

// Lost counts the lines that this process has had to drop.
func Lost() uint64 { return lostInProcess.Load() }

// A Queue passes each write on, whole and in order, from a goroutine of its own. A write never waits and never fails.
type Queue struct {
	out       io.Writer
	notice    func(lost uint64) []byte
	entries   chan entry
	bytes     atomic.Int64
	dropped   atomic.Uint64
	attempted atomic.Uint64
	closing   chan struct{}
	closed    chan struct{}
}

type entry struct {
	line []byte
	// gap counts the lines that were dropped just before this one.
	gap uint64
}

// New starts a queue. Once out takes lines again after some were lost, it first gets what notice makes of their count.
func New(out io.Writer, notice func(lost uint64) []byte) *Queue {
	q := &Queue{out: out, notice: notice, entries: make(chan entry, mostLines), closing: make(chan struct{}), closed: make(chan struct{})}
	go q.drain()
	return q
}

func (q *Queue) Write(line []byte) (int, error) {
	gap := q.dropped.Swap(0)
	if q.bytes.Add(int64(len(line))) <= mostBytes {
		select {
		case q.entries <- entry{bytes.Clone(line), gap}:
			return len(line), nil
		default:
		}
	}
	q.bytes.Add(-int64(len(line)))
	q.dropped.Add(gap + 1)
	lostInProcess.Add(1)
	return len(line), nil
}

func (q *Queue) drain() {
	defer close(q.closed)
	for untold := uint64(0); ; {
		select {
		case e := <-q.entries:
			untold = q.tell(untold + e.gap)
			if _, err := q.out.Write(e.line); err != nil {
				untold++
				lostInProcess.Add(1)
			}
			q.bytes.Add(-int64(len(e.line)))
			q.attempted.Add(1)
			if len(q.entries) == 0 {
				untold = q.tell(untold + q.dropped.Swap(0))
			}
		case <-q.closing:
			if len(q.entries) == 0 {
				return
			}
		}
	}
}

// tell gives the reader notice of lost lines, and returns how many it has still not heard of.
func (q *Queue) tell(lost uint64) (untold uint64) {
	if lost == 0 {
		return 0
	}
	if _, err := q.out.Write(q.notice(lost)); err != nil {
		return lost
	}
	return 0
}

// Close returns once the queue is empty, or once the reader has taken nothing for as long as patience.
func (q *Queue) Close(patience time.Duration) {
	close(q.closing)
	for {
		before := q.attempted.Load()
		select {
		case <-q.closed:
			return
		case <-time.After(patience):
		}
		if q.attempted.Load() == before {
			return
		}
	}
}
