package agent

import (
	"crypto/tls"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// questions are what a connection may still bring answers to.
type questions struct {
	letters map[ident.Shard]question
	bids    bidLog
}

type question struct {
	sealed []byte
	asked  time.Time
}

func (a *Agent) openQuestions() questions {
	a.loop.Lock()
	defer a.loop.Unlock()
	open := questions{map[ident.Shard]question{}, a.link.bids}
	for _, l := range a.lanes {
		if l.open {
			open.letters[l.shard] = question{l.letter.Sealed, l.askedAt}
		}
	}
	return open
}

// leftovers hangs up, and returns the work of showing Hooks.Unread the answers that the connection still yields.
func (a *Agent) leftovers(conn *tls.Conn, frames *wire.Reader, open questions) func() {
	_ = conn.NetConn().Close()
	return func() {
		_ = conn.SetReadDeadline(time.Time{}) // the read reports a connection that is really closed
		for batch, err := frames.Next(); err == nil; batch, err = frames.Next() {
			for kind, body := range batch.All() {
				if answer := new(wire.Answer); kind == wire.KindAnswer && answer.Decode(body) == nil {
					a.showUnread(answer, &open)
				}
			}
		}
	}
}

func (a *Agent) showUnread(answer *wire.Answer, open *questions) {
	a.loop.Lock()
	defer a.loop.Unlock()
	letter := open.letters[answer.Shard]
	if reply, err := a.openReply(letter.sealed, answer); err == nil {
		showGrants(a.config.Hooks.Unread, open.bids.askedAt(answer, &reply, letter.asked), &reply)
	}
}
