package replica

import (
	"net"
	"testing"
	"time"

	"capline/internal/ledger/replica/internal/wire"
)

func TestGroupsShareOnePaddingOnEachConnection(t *testing.T) {
	report := func() *wire.Message { return &wire.Message{Report: &wire.Report{Padded: true}} }
	one := len(report().Append(nil))
	l := &link{linkKey: linkKey{channel: entriesChannel}, queue: newQueue[*wire.Message]()}
	for range 2 {
		for range 7 {
			l.queue.add(report(), 0)
		}
		near, far := net.Pipe()
		sent := make(chan int, 1)
		go func() {
			n, _ := far.Read(make([]byte, writeSize))
			sent <- n
			_ = far.Close()
		}()
		l.feed(near)
		if n := <-sent; n < one || n >= 2*one {
			t.Fatalf("seven reports took %d bytes, and one takes %d", n, one)
		}
	}
}

func TestPaddingWaitsForItsAnswerAndIsRarerOnASlowLine(t *testing.T) {
	for took, pause := range map[time.Duration]time.Duration{time.Millisecond: time.Second, time.Second: 10 * time.Second, 5 * time.Second: 20 * time.Second} {
		var p padding
		start := time.Now()
		if !p.take(start) || p.take(start.Add(took)) {
			t.Fatal("not exactly one is on its way")
		}
		p.arrived(start.Add(took))
		if p.take(start.Add(pause-1)) || !p.take(start.Add(pause)) {
			t.Errorf("after one that took %v, the next is not due at %v", took, pause)
		}
	}
}
