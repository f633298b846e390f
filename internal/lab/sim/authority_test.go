package sim

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

var endings = []api.Standing{client.Suspended, client.Revoked, "reissued"}

// endToken returns the new token, if there is one.
func (w *world) endToken(role client.Role, name string, ending api.Standing) string {
	if ending == "reissued" {
		return must.Get(w.operator.Reissue(w.ctx, role, name))
	}
	w.demand(w.operator.SetStanding(w.ctx, client.StandingRequest{Role: role, Names: []string{name}, Standing: ending}), "ending a token")
	return ""
}

// A laggard is a connection whose calls, but not its Raft messages, can be made to arrive late.
type laggard struct {
	*conn
	until *atomic.Int64
	once  sync.Once
	raft  bool
}

func (l *laggard) Write(p []byte) (int, error) {
	l.once.Do(func() { l.raft = bytes.Contains(p, []byte("capline-replica")) })
	written, err := l.conn.Write(p)
	n := l.process.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if inbox, until := l.peer.inbox, time.Unix(0, l.until.Load()); !l.raft && len(inbox) > 0 && inbox[len(inbox)-1].at.Before(until) {
		inbox[len(inbox)-1].at = until
	}
	return written, err
}

// lagging surrounds ledgers so that one's calls to another arrive no sooner than until.
func lagging(way func() (from, to *host), until *atomic.Int64) func(*host, *ledger.Surroundings) {
	return func(h *host, around *ledger.Surroundings) {
		dial := around.Dial
		around.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			c, err := dial(ctx, addr)
			if from, to := way(); err == nil && h == from && addr == to.addr.String() {
				c = &laggard{conn: c.(*conn), until: until}
			}
			return c, err
		}
	}
}

func TestARevokedCustomersJobsEndThoughTheyWaitForTheStoreAndTheCallerLeaves(t *testing.T) {
	play(t, 3, func(w *world) {
		mend := w.foundWithoutLogs()
		for range 2 {
			go func() { _, _ = w.submit(w.ctx, w.customer) }()
			time.Sleep(2 * time.Second)
		}
		leaving, leave := context.WithTimeout(w.ctx, time.Second)
		defer leave()
		if w.operator.SetStanding(leaving, client.StandingRequest{Role: client.Customer, Names: []string{"default"}, Standing: client.Revoked}) == nil {
			w.failf("a revocation was acknowledged before the store had the log")
		}
		mend()
		w.volunteer(2)
		time.Sleep(30 * time.Second)
		var ended []ident.Job
		for _, status := range must.Get(w.operator.Jobs(w.ctx)) {
			if status.State == client.Cancelled && status.Grants == 0 {
				ended = append(ended, status.ID)
			}
		}
		if len(ended) != 2 {
			w.failf("only %v ended unread: %s", ended, w.effects())
		}
	})
}

func TestASuspendedCustomersJobDealsNothingUnderAnyLeaderUntilItIsUnsuspended(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.volunteer(2)
		for _, machine := range fleet {
			machine.Pause()
		}
		_, customer := w.account(client.Customer, "doubtful")
		j := must.Get(w.submit(w.ctx, customer))
		time.Sleep(5 * time.Second)
		w.endToken(client.Customer, "doubtful", client.Suspended)
		for _, machine := range fleet {
			machine.Resume()
		}
		for _, p := range w.ledgers {
			revive := kill(p)
			time.Sleep(5 * time.Second)
			revive()
			time.Sleep(time.Minute)
		}
		w.finish(w.customer)
		if status := must.Get(w.operator.Status(w.ctx, j.ID())); status.Grants > 0 || !strings.Contains(status.Reason, "customer is suspended") {
			w.failf("the job has %d grants, and says %q", status.Grants, status.Reason)
		}
		w.endToken(client.Customer, "doubtful", client.Active)
		time.Sleep(5 * time.Second)
		if status := must.Get(customer.Status(w.ctx, j.ID())); status.State != client.Finished {
			w.failf("the job is then %s: %s", status.State, status.Reason)
		}
	})
}
