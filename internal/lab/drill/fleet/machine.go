package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/latch"
	"capline/internal/lab/drill/link"
	"capline/internal/lab/drill/scenario"
	"capline/internal/worker/agent"
)

const (
	// enrollPatience outlasts a fault of the servers that begins as a class joins.
	enrollPatience = 5 * time.Minute
	// enrollTrips are the round trips of TCP, TLS and the call, which does not cross the machine's link.
	enrollTrips = 3
)

// A machine is one volunteer's computer, across its restarts.
type machine struct {
	subfleet *subfleet
	scenario.Machine
	conduct *conduct

	frozen, gone latch.Latch
	link         *link.Link
	cores        cores
	// running is its agent, while it is online.
	running atomic.Pointer[agent.Agent]
	// downloads has a *download for each spec.Data.
	downloads sync.Map
	disk      Disk

	// mu guards the dice and all below.
	mu     sync.Mutex
	vanish context.CancelFunc
	// rolledBack is set until its next spell.
	rolledBack bool
	reply      history.Reply
	// unanswered holds reports until they are acknowledged.
	unanswered []sentReport
}

func (m *machine) suffer(fault Fault, undo bool) {
	switch {
	case fault == Paused && undo:
		m.cores.pause(-1)
		m.frozen.Release()
	case fault == Paused:
		m.cores.pause(+1)
		m.frozen.Hold()
	case undo:
		m.gone.Release()
	default:
		m.mu.Lock()
		defer m.mu.Unlock()
		m.rolledBack = m.rolledBack || fault == RolledBack
		if m.gone.Hold(); m.vanish != nil {
			m.vanish()
		}
	}
}

// live enrolls the machine, and then runs its agent whenever it is online.
func (m *machine) live(ctx context.Context, invitation string) error {
	if !m.gone.Wait(ctx) || !m.frozen.Spend(ctx, enrollTrips*m.Link.RTT) {
		return nil
	}
	arrived := func() {}
	if !m.conduct.AtOnce {
		select {
		case m.subfleet.arriving <- struct{}{}:
		case <-ctx.Done():
			return nil
		}
		arrived = sync.OnceFunc(func() { <-m.subfleet.arriving })
	}
	defer arrived()
	identity, err := enroll(ctx, invitation)
	if err != nil {
		return fmt.Errorf("machine %d could not enroll: %w", m.Index, err)
	}
	// A machine that is paused or dropped as it connects must not keep others from arriving.
	defer time.AfterFunc(time.Second, arrived).Stop()
	online := sync.OnceFunc(func() {
		arrived()
		m.subfleet.ready.Add(1)
	})
	for fresh, enrolled := true, identity; m.gone.Wait(ctx) && ctx.Err() == nil; fresh = false {
		if m.takeRollback() {
			identity = enrolled
			m.disk.empty()
		}
		if err := m.run(ctx, &identity, fresh, online); err != nil {
			return fmt.Errorf("the agent of machine %d stopped: %w", m.Index, err)
		}
		if m.conduct.Off > 0 && !m.gone.Held() {
			m.frozen.Spend(ctx, m.exponential(m.conduct.Off))
		}
	}
	return nil
}

func (m *machine) takeRollback() (due bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	due, m.rolledBack = m.rolledBack, false
	return due
}

func enroll(ctx context.Context, invitation string) (agent.Identity, error) {
	identity, err := agent.NewIdentity(invitation)
	if err != nil {
		return identity, err
	}
	ctx, cancel := context.WithTimeout(ctx, enrollPatience)
	defer cancel()
	for {
		enrolled, err := agent.Enroll(ctx, identity)
		if err == nil || !sleep.For(ctx, 200*time.Millisecond) {
			return enrolled, err
		}
	}
}

// run is one spell online. It ends as a crash would: the identity, the data and the saved work are left.
func (m *machine) run(ctx context.Context, identity *agent.Identity, fresh bool, online func()) error {
	ctx, vanish := context.WithCancel(ctx)
	s := &spell{machine: m, ctx: ctx}
	defer func() {
		vanish()
		s.helpers.Wait()
		m.cores.occupy(0)
		m.recordUnanswered()
	}()
	m.mu.Lock()
	if m.vanish = vanish; m.gone.Held() {
		vanish()
	}
	m.mu.Unlock()
	m.cores.waited(time.Now()) // an earlier spell's wait is over

	toMirror := s.mirrorTransport()
	defer toMirror.CloseIdleConnections()
	var err error
	connected := make(chan struct{})
	s.agent, err = agent.New(*identity, agent.Config{Cores: m.Cores, Loader: &m.subfleet.loader, Data: m, Saved: &m.disk, Fresh: fresh, MirrorTransport: toMirror, Hooks: agent.Hooks{
		WrapConn: func(conn net.Conn) net.Conn { return &freezable{m.link.Carry(conn), s} },
		Online: func() {
			if !s.wasOnline {
				s.wasOnline = true
				m.cores.ask()
				close(connected)
				online()
			}
		},
		Granted: s.recordRead, Unread: m.recordUnread, Reporting: m.noteReports, Acknowledged: m.recordReports,
		Busy: m.cores.occupy, Attempt: m.attempt, Each: m.each, Piece: m.piece, Sent: s.sent, Fetched: m.subfleet.noteFetched,
		Messages: func(count int) { m.subfleet.messages.Add(int64(count)) },
	}})
	if err != nil {
		return err
	}
	defer func() { *identity = s.agent.Identity() }()
	m.running.Store(s.agent)
	defer m.running.Store(nil)
	if m.conduct.On > 0 {
		s.helpers.Go(func() {
			// The drill starts once every machine has connected, so one that left before that would hold it up for a whole absence.
			if fresh {
				select {
				case <-connected:
				case <-ctx.Done():
				}
			}
			m.frozen.Spend(ctx, m.exponential(m.conduct.On))
			vanish()
		})
	}
	if err := s.agent.Run(ctx); ctx.Err() == nil {
		return cmp.Or(err, errors.New("it ended unasked"))
	}
	return nil
}

func (m *machine) exponential(mean time.Duration) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Duration(-math.Log1p(-m.Dice.Float()) * float64(mean))
}

// A freezable connection does nothing while its machine is paused, as if the process were stopped.
type freezable struct {
	net.Conn
	spell *spell
}

func (c *freezable) thawed() bool { return c.spell.frozen.Wait(c.spell.ctx) }

func (c *freezable) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.thawed() // if the machine vanishes instead, the keys in these bytes must still be recorded
	c.spell.subfleet.bytes.Add(int64(n))
	return n, err
}

func (c *freezable) Write(p []byte) (int, error) {
	if !c.thawed() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

func (c *freezable) Close() error {
	c.thawed()
	return c.Conn.Close()
}
