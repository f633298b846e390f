package logqueue

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A reader takes each line after its pause, once it is open, unless it is gone.
type reader struct {
	open  chan struct{}
	pause time.Duration
	gone  bool
	lines []string
}

func (r *reader) Write(line []byte) (int, error) {
	<-r.open
	if time.Sleep(r.pause); r.gone {
		return 0, io.ErrClosedPipe
	}
	r.lines = append(r.lines, string(line))
	return len(line), nil
}

func start() (*reader, *Queue) {
	r := &reader{open: make(chan struct{})}
	return r, New(r, func(lost uint64) []byte { return fmt.Append(nil, "lost ", lost) })
}

func write(t *testing.T, q *Queue, lines ...string) {
	for _, line := range lines {
		if _, err := io.WriteString(q, line); err != nil {
			t.Fatal(err)
		}
	}
	synctest.Wait()
}

func TestAStalledReaderCostsBoundedMemoryAndHearsWhatItMissed(t *testing.T) {
	for size, count := range map[int]int{10: 2 * mostLines, 1 << 20: 20} {
		synctest.Test(t, func(t *testing.T) {
			r, q := start()
			before := Lost()
			lines := slices.Repeat([]string{strings.Repeat("x", size)}, count)
			write(t, q, lines[0]) // The reader must have stalled. If it took this line later, that would free a place and make two gaps.
			write(t, q, lines[1:]...)
			close(r.open)
			q.Close(time.Second)
			kept := len(r.lines) - 1
			if kept > mostLines+1 || kept*size > mostBytes || r.lines[kept] != fmt.Sprint("lost ", count-kept) || Lost()-before != uint64(count-kept) {
				t.Errorf("%d of %d lines came, and then %.20q; %d are counted as lost", kept, count, r.lines[kept], Lost()-before)
			}
		})
	}
}

func TestAReaderThatComesBackHearsWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, q := start()
		close(r.open)
		write(t, q, "a")
		r.gone = true
		write(t, q, "b", "c")
		r.gone = false
		write(t, q, "d")
		if q.Close(time.Second); !slices.Equal(r.lines, []string{"a", "lost 2", "d"}) {
			t.Errorf("it got %q", r.lines)
		}
	})
}

func TestCloseWaitsForASlowReaderAndNotForAStalledOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, q := start()
		slow.pause = 900 * time.Millisecond
		close(slow.open)
		write(t, q, "a", "b", "c")
		if q.Close(time.Second); len(slow.lines) != 3 {
			t.Errorf("the slow one got %q", slow.lines)
		}
		stalled, q := start()
		write(t, q, "a")
		q.Close(time.Second)
		close(stalled.open)
	})
}
