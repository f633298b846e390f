package agent

import (
	"crypto/tls"
	"time"

	"capline/internal/proto/wire"
)

// A question is a request that has had no answer.
type question struct {
	wire.Request
	asked time.Time
}

func (a *Agent) openQuestions() (open []question) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, l := range a.lanes {
		if l.open {
			open = append(open, question{l.request, l.askedAt})
		}
	}
	return open
}

// leftovers hangs up, and returns the work of showing Hooks.Unread the answers that the connection still yields.
func (a *Agent) leftovers(conn *tls.Conn, frames *wire.Reader, open []question) func() {
	_ = conn.NetConn().Close()
	return func() {
		_ = conn.SetReadDeadline(time.Time{}) // the read reports a connection that is really closed
		for batch, err := frames.Next(); err == nil; batch, err = frames.Next() {
			for kind, body := range batch.All() {
				if answer := new(wire.Answer); kind == wire.KindAnswer && answer.Decode(body) == nil {
					a.showUnread(answer, open)
				}
			}
		}
	}
}

func (a *Agent) showUnread(answer *wire.Answer, open []question) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, q := range open {
		if reply, err := a.openReply(q.Sealed, answer.Sealed); err == nil {
			showGrants(a.config.Hooks.Unread, q.asked, &reply)
		}
	}
}
