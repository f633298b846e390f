package sim

import (
	"bytes"
	"context"
	"fmt"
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

// A turnstile stops one of the requests that ledgers make of the store on callers' behalf.
type turnstile struct {
	// left counts down to the one that is stopped.
	left            atomic.Int64
	stopped, passed chan struct{}
}

func (s *turnstile) approach(h *host, a access) {
	ownWork := strings.HasPrefix(a.key, "marks/") || strings.HasPrefix(a.key, "register/") || strings.HasPrefix(a.key, "clusters/") && !strings.HasSuffix(a.key, "/owners")
	if strings.HasPrefix(h.name, "ledger") && !ownWork && s.left.Add(-1) == 0 {
		s.stopped <- struct{}{}
		<-s.passed
	}
}

// effects is all that the calls of these tests could change.
func (w *world) effects() string {
	var all strings.Builder
	for _, j := range must.Get(w.operator.Jobs(w.ctx)) {
		fmt.Fprintln(&all, j.ID, j.State.Ended(), j.Stored)
	}
	fmt.Fprint(&all, len(must.Get(w.operator.Accounts(w.ctx, client.Owner))), len(must.Get(w.operator.Merges(w.ctx))))
	return all.String()
}

var endings = []api.Standing{client.Suspended, client.Revoked, "reissued"}

func (w *world) endToken(role client.Role, name string, ending api.Standing) {
	if ending == "reissued" {
		must.Get(w.operator.Reissue(w.ctx, role, name))
	} else {
		w.demand(w.operator.SetStanding(w.ctx, client.StandingRequest{Role: role, Names: []string{name}, Standing: ending}), "ending a token")
	}
}

func TestNoCallTakesEffectAfterItsTokenHasEndedWhereverItWasStopped(t *testing.T) {
	play(t, 3, func(w *world) {
		gate := &turnstile{stopped: make(chan struct{}), passed: make(chan struct{})}
		w.bucket.approached = gate.approach
		w.open()
		dice := w.plan.dice(streamOperator)
		for _, kind := range []struct {
			name    string
			role    client.Role
			prepare func(*client.Client) (call func())
		}{
			{"submit", client.Customer, func(c *client.Client) func() { return func() { _, _ = w.submit(w.ctx, c) } }},
			{"delete", client.Customer, func(c *client.Client) func() {
				j := must.Get(w.submit(w.ctx, c))
				return func() { _ = c.Delete(w.ctx, j.ID()) }
			}},
			{"invite", client.Operator, func(c *client.Client) func() {
				names := make([]string, 500)
				for i := range names {
					names[i] = api.NewSecret().Hash().String()
				}
				return func() { _, _ = c.Invite(w.ctx, client.Owner, names...) }
			}},
		} {
			for step, stopped := int64(1), true; stopped; step++ {
				name := fmt.Sprint(kind.name, "-", step)
				_, caller := w.account(kind.role, name)
				call, done := kind.prepare(caller), make(chan struct{})
				time.Sleep(time.Second)
				gate.left.Store(step)
				go func() { call(); close(done) }()
				select {
				case <-gate.stopped:
				case <-done:
					if gate.left.Store(0); step == 1 {
						w.failf("%s has no step at the store", kind.name)
					}
					stopped = false
					continue
				}
				ending := pick(dice, endings...)
				w.say("%s is stopped, and its token %s", name, ending)
				w.endToken(kind.role, name, ending)
				before := w.effects()
				gate.passed <- struct{}{}
				<-done
				time.Sleep(time.Second)
				if after := w.effects(); after != before {
					w.failf("%s took effect after its token was %s: from\n%s\nto\n%s", name, ending, before, after)
				}
			}
		}
	})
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

func TestACancelOnItsWayToAShardDoesNothingAfterItsTokenHasEnded(t *testing.T) {
	play(t, 3, func(w *world) {
		var until atomic.Int64
		w.surround = lagging(func() (from, to *host) { return w.ledgers[0].host, w.ledgers[1].host }, &until)
		w.open()
		j := must.Get(w.submit(w.ctx, w.customer)) // on shard 1, which ledger 2 leads
		for _, ending := range endings {
			_, operator := w.account(client.Operator, string(ending))
			until.Store(time.Now().Add(3 * time.Second).UnixNano())
			var err error
			var cancelling sync.WaitGroup
			cancelling.Go(func() { _, err = operator.Cancel(w.ctx, j.ID()) })
			time.Sleep(200 * time.Millisecond)
			if w.endToken(client.Operator, string(ending), ending); time.Now().UnixNano() > until.Load() {
				w.failf("the cancel was not held for long enough")
			}
			cancelling.Wait()
			if status := must.Get(w.customer.Status(w.ctx, j.ID())); status.State.Ended() || err == nil {
				w.failf("after its caller was %s, a cancel gave %v and the job is %s", ending, err, status.State)
			}
		}
	})
}

func TestARevokedCustomersJobsEndThoughOneWaitsForTheRegisterAndTheCallerLeaves(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.volunteer(2)
		_, customer := w.account(client.Customer, "leaver")
		first := w.finish(customer)
		for _, machine := range fleet {
			machine.Pause()
		}
		time.Sleep(5 * time.Second)
		must.Get(w.submit(w.ctx, customer))
		mend := w.refuse(refusal{prefix: "register/"})
		go func() { _, _ = customer.Rerun(w.ctx, first, client.RerunOptions{Checks: 1, Weight: 2}) }()
		time.Sleep(time.Second)
		leaving, leave := context.WithTimeout(w.ctx, time.Second)
		defer leave()
		if w.operator.SetStanding(leaving, client.StandingRequest{Role: client.Customer, Names: []string{"leaver"}, Standing: client.Revoked}) == nil {
			w.failf("a revocation was acknowledged without the register")
		}
		for _, machine := range fleet {
			machine.Resume()
		}
		mend()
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
