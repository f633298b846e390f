package placer

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/placer/poll"
	"capline/internal/proto/wire"
)

const (
	// stallLimit is how long a machine may take none of its backlog, and stallLimitWhenTight
	// the same while slow readers together hold much of the placer's memory.
	stallLimit, stallLimitWhenTight = 30 * time.Second, time.Second
	// leastProgress is the bytes a second below which a reader counts as stalled while memory is tight.
	leastProgress = 8 << 10
	// mostBacklog is a backlog that an honest machine cannot cause: it asks again only after it has read.
	mostBacklog = wire.MaxReplyFrame + 48<<20
)

var errSlowReader = errors.New("the machine does not read what it is sent")

// A socket is a plain connection until unblock is called. From then on Write never waits: what the kernel
// will not take goes to a backlog, which a goroutine drains for as long as there is one.
type socket struct {
	net.Conn
	// accepted is the connection as the listener gave it, until unblock.
	accepted net.Conn
	door     *door
	standing atomic.Int32
	// handshaking is set while it has one of the door's turns.
	handshaking atomic.Bool
	backlogs    *capacity
	// A session hears of bytes as they come, since one TLS record can take seconds. received counts them.
	heard    func()
	received atomic.Int64

	mu sync.Mutex
	// polled is nil until unblock, and then the same as Conn.
	polled  poll.Conn
	corked  *buffer
	backlog net.Buffers
	// held counts the backlog's bytes, those being written too.
	held int
	// drained is nil unless there is a backlog, and is closed when it has gone.
	drained chan struct{}
	failed  bool
}

// unblock hands the connection to the poller. Nothing else may be using it.
func (s *socket) unblock(poller *poll.Poller) {
	wire.SilenceKeepAlive(s.accepted)
	s.polled = poller.Adopt(s.accepted)
	s.Conn, s.accepted = s.polled, nil
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if n > 0 && s.heard != nil {
		s.received.Add(int64(n))
		s.heard()
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	if s.polled == nil {
		s.mu.Unlock()
		s.door.endTurn(s)
		return s.Conn.Write(p)
	}
	defer s.mu.Unlock()
	if s.corked != nil {
		s.corked.bytes = append(s.corked.bytes, p...)
	} else if err := s.pass(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

// cork holds back writes until uncork, so that many TLS records cost one system call.
func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.corked == nil {
		s.corked = newBuffer()
	}
}

func (s *socket) uncork() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.corked != nil {
		err = s.pass(s.corked.bytes)
		s.corked.release()
		s.corked = nil
	}
	return err
}

// pass gives bytes to the kernel, or else to the backlog. The caller holds the lock.
func (s *socket) pass(rest []byte) error {
	if s.drained == nil && !s.failed {
		if rest = rest[s.polled.Offer(rest):]; len(rest) == 0 {
			return nil
		}
	}
	if s.failed || s.held > mostBacklog || !s.backlogs.take(len(rest)) {
		s.failed = true
		return errSlowReader
	}
	s.backlog, s.held = append(s.backlog, append([]byte(nil), rest...)), s.held+len(rest)
	if s.drained == nil {
		s.drained = make(chan struct{})
		go s.drain()
	}
	return nil
}

// flush waits until the backlog has gone, or the connection has failed.
func (s *socket) flush() {
	s.mu.Lock()
	drained := s.drained
	s.mu.Unlock()
	if drained != nil {
		<-drained
	}
}

func (s *socket) Close() error {
	defer s.door.leave(s)
	return s.Conn.Close()
}

// abort closes the connection without TLS's farewell, which its reader notices.
func (s *socket) abort() { _ = s.Close() }

func (s *socket) drain() {
	var stalled time.Duration
	for batch := s.nextBatch(nil, 0); len(batch) > 0; {
		_ = s.SetWriteDeadline(time.Now().Add(time.Second)) // the write reports a closed connection
		n, err := batch.WriteTo(s.Conn)
		stalled += time.Second
		if err == nil || n >= leastProgress || n > 0 && !s.backlogs.tight() {
			stalled = 0
		}
		tooSlow := stalled >= stallLimit || stalled >= stallLimitWhenTight && s.backlogs.tight()
		if tooSlow || err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			s.abort()
			s.mu.Lock()
			s.failed = true
			s.mu.Unlock()
		}
		batch = s.nextBatch(batch, int(n))
	}
}

// nextBatch accounts for the bytes written, and returns what is left to write. If that is nothing, the drain is over.
func (s *socket) nextBatch(unwritten net.Buffers, written int) net.Buffers {
	s.mu.Lock()
	defer s.mu.Unlock()
	batch := append(unwritten, s.backlog...)
	s.backlog = nil
	if s.failed {
		batch, written = nil, s.held
	}
	s.held -= written
	s.backlogs.give(written)
	if len(batch) == 0 {
		close(s.drained)
		s.drained = nil
	}
	return batch
}
