package placer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"capline/internal/placer/lottery"
	"capline/internal/wire"
)

const (
	// sessionBuffer holds a request that reports a hand of a dozen small results.
	sessionBuffer = 2 << 10
	tlsRecordSize = 16 << 10
	// freeBytes of a request count against no budget, so that small requests pass however many large ones wait.
	freeBytes = 8 << 10
	// strangerLimit is how long a connection lasts unless the ledger vouches for it, and silenceLimit how long it may then say nothing.
	// A machine that is frozen for longer reconnects when it thaws, and loses nothing.
	strangerLimit, silenceLimit = 30 * time.Second, 3 * time.Minute
)

var (
	errOverloaded = errors.New("the placer holds too many large requests")
	pong          = wire.KindPong.Append(nil)
)

// A session is one machine's connection.
type session struct {
	placer *placer
	conn   *tls.Conn
	socket *socket
	// ctx ends with the connection, so that the store does no work for a machine that has gone.
	ctx context.Context
	// hello is set before the session is on the switchboard, and never changes.
	hello wire.Hello
	pacer pacer
	// transfers counts the goroutines that are sending it records or modules.
	transfers atomic.Int32
	// vouched is set once the ledger has answered a request under the numbers in hello.
	vouched atomic.Bool

	// The reader owns these. unframed counts the bytes read since the last whole frame, and charged their cost.
	greeted           bool
	unframed, charged int
	deadlineSetAt     lottery.Moment

	// The switchboard's lock guards these.
	ticket lottery.Ticket[*session]
	open   []*request
}

func (p *placer) serveMachine(conn *tls.Conn) {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	s := &session{placer: p, ctx: ctx, conn: conn, socket: conn.NetConn().(*socket)}
	s.ticket.Holder = s
	s.socket.unblock()
	err := s.read()
	s.socket.abort()
	p.board.leave(s)
	p.inbound.give(s.charged)
	s.logEnd(err)
}

// logEnd is apart from serveMachine to keep the logger's large frame off an idle connection's stack.
//
//go:noinline
func (s *session) logEnd(err error) {
	s.placer.log.Debug("a machine's connection ended", "machine", s.hello.Machine, "reason", err)
}

func (s *session) read() error {
	frames := wire.NewReader(s, sessionBuffer, wire.MaxRequestFrame)
	_ = s.conn.SetReadDeadline(time.Now().Add(strangerLimit)) // the read reports a closed connection
	for {
		batch, err := frames.Next()
		if err != nil {
			return err
		}
		if s.unframed = 0; s.charged > 0 {
			s.placer.inbound.give(s.charged)
			s.charged = 0
		}
		for kind, body := range batch.All() {
			if err := s.handle(kind, body); err != nil {
				s.placer.counters.dropped.Add(1)
				return err
			}
		}
	}
}

// Read charges the placer's budget for a large frame as it arrives.
func (s *session) Read(p []byte) (int, error) {
	n, err := s.conn.Read(p)
	if s.unframed += n; s.unframed > freeBytes {
		if !s.placer.inbound.take(n) {
			return 0, errOverloaded
		}
		s.charged += n
	}
	return n, err
}

func (s *session) handle(kind wire.Kind, body []byte) error {
	now := s.pace(frameCost)
	if (kind == wire.KindHello) == s.greeted {
		return errors.New("a connection must open with one hello")
	}
	if (s.deadlineSetAt == 0 || now-s.deadlineSetAt > silenceLimit/8) && s.vouched.Load() {
		s.deadlineSetAt = now
		_ = s.conn.SetReadDeadline(time.Now().Add(silenceLimit)) // the read reports a closed connection
	}
	switch kind {
	case wire.KindRequest:
		return s.request(body, now)
	case wire.KindHello:
		s.greeted = true
		if err := s.hello.Decode(body); err != nil {
			return err
		}
		return s.placer.board.enter(s)
	case wire.KindIdle:
		s.placer.board.park(s, now)
	case wire.KindPing:
		s.send(pong)
	case wire.KindWantModule:
		return s.wantModule(body)
	default:
		return fmt.Errorf("unknown frame %d", kind)
	}
	return nil
}

// pace charges for a frame, waits if the connection has run ahead of its allowance, and returns the time.
func (s *session) pace(cost time.Duration) lottery.Moment {
	now := s.placer.now()
	if wait := s.pacer.charge(cost, now); wait > 0 {
		s.placer.counters.slowed.Add(1)
		time.Sleep(wait)
		return s.placer.now()
	}
	return now
}

func (s *session) request(body []byte, now lottery.Moment) error {
	var asked wire.Request
	if err := asked.Decode(body); err != nil {
		return err
	}
	if len(body) > wire.MaxRequestFrame-forwardOverhead {
		return wire.ErrFrameSize
	}
	forward := wire.Forward{Shard: asked.Shard, Machine: s.hello.Machine, Enrollment: s.hello.Enrollment, Sealed: asked.Sealed}
	if asked.Shard == 0 {
		asked.Asks, now = false, s.pace(beatCost)
		forward.Address = []byte(host(s.conn.RemoteAddr().String()))
	}
	return s.placer.board.submit(s, &asked, &forward, now)
}

// forwardOverhead is more than a Forward adds to a Request. No machine may cause a frame that would close a link.
const forwardOverhead = 512

// send writes whole frames without waiting. It is safe for concurrent use.
func (s *session) send(frames []byte) bool {
	long := len(frames) > tlsRecordSize
	if long {
		s.socket.cork()
	}
	_, err := s.conn.Write(frames)
	if long {
		err = errors.Join(err, s.socket.uncork())
	}
	if err != nil {
		s.socket.abort()
	}
	return err == nil
}

func host(address string) string {
	name, _, _ := net.SplitHostPort(address) // an address without a port only loses a hint
	return name
}
