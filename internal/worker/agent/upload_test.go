package agent

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/proto/exchange"
)

func TestSmallResultsLeaveInLettersThatFitTheLine(t *testing.T) {
	a := new(Agent)
	a.assemble()
	l := a.lane(1)
	for range exchange.MaxGrants {
		done := &task{lane: l}
		l.tasks = append(l.tasks, done)
		a.settle(done, exchange.Report{Sealed: make([]byte, 16<<10)}, 0)
	}
	a.uplink.noteAnswer(256<<10, 16*time.Second, true)
	var letter exchange.Request
	a.enclose(&letter, l, false, exchange.MaxGrants)
	if left := len(a.progress(l, 0)); len(letter.Reports) != 2 || left != exchange.MaxGrants-2 || !a.isBacklogged() {
		t.Errorf("at 128 kbit/s a letter has %d results, and tells of %d more", len(letter.Reports), left)
	}
}

func TestAWriteThatBlocksHoldsNoLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer func() { _ = far.Close() }()
		a := new(Agent)
		a.assemble()
		a.link = &link{conn: tls.Client(near, &tls.Config{ServerName: "placer"}), out: make([]byte, 1<<20)}
		a.loop.Change(func() { a.flush(never, 0) })
		synctest.Wait()
		if a.Stats(); a.loop.Now() > 0 {
			t.Errorf("an order waited for %v", a.loop.Now())
		}
	})
}
