package wire

import (
	"context"
	"net"
	"sync"
	"time"

	"capline/internal/base/sleep"
)

const (
	// A Sender with fullBacklog unwritten bytes is full. What was under way by then may add much, so it refuses more only at sendBacklog.
	fullBacklog, sendBacklog = 4 << 20, 2 * MaxReplyFrame
	// keptBuffer is the largest buffer that a Sender keeps after a burst.
	keptBuffer = 1 << 20
	// A link is closed if its peer does not take sendPiece bytes within sendTimeout.
	sendPiece, sendTimeout = 32 << 10, 10 * time.Second
)

// A Sender writes frames to a link for many goroutines, and never blocks them.
// Frames that arrive during one write leave together in the next, so batches grow with the load
// and a lone frame waits for nothing.
type Sender struct {
	conn net.Conn
	// open ends when the Sender is closed.
	open context.Context
	end  context.CancelFunc

	mu             sync.Mutex
	queued         sync.Cond
	buf            []byte
	corked, closed bool
	// writing is what is left of the batch that is being written.
	writing int
	// gap is the least time from the start of one write, at wroteAt, to the next.
	gap     time.Duration
	wroteAt time.Time
}

// NewSender starts a Sender that owns the writing side of conn. It closes conn when a write fails.
func NewSender(conn net.Conn) *Sender {
	s := &Sender{conn: conn}
	s.open, s.end = context.WithCancel(context.Background())
	s.queued.L = &s.mu
	go s.run()
	return s
}

// Send queues a copy of one or more whole frames. If the peer is too far behind, Send closes the link,
// so that the peer never waits for a frame that was dropped. It reports whether the link is still open.
func (s *Sender) Send(frames []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed && len(s.buf) > sendBacklog {
		s.closeLocked()
	}
	if !s.closed {
		s.buf = append(s.buf, frames...)
		if !s.corked {
			s.queued.Signal()
		}
	}
	return !s.closed
}

// IsFull reports whether those who can wait should send nothing large for now.
func (s *Sender) IsFull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.closed && len(s.buf)+s.writing >= fullBacklog
}

// Cork stops Send from waking the writer until Uncork, so that frames leave together.
// A writer that is awake carries on, or one cork after another could starve it.
func (s *Sender) Cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = true
}

// Uncork undoes Cork.
func (s *Sender) Uncork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = false
	if len(s.buf) > 0 {
		s.queued.Signal()
	}
}

// Space keeps writes so far apart. Each costs both ends a system call and a wake-up, which is waste if the peer acts only now and then.
func (s *Sender) Space(gap time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gap = gap
}

// Close drops what is queued, and closes the connection soon after.
func (s *Sender) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked()
}

func (s *Sender) closeLocked() {
	s.closed, s.buf = true, nil
	s.end()
	_ = s.conn.SetWriteDeadline(time.Now()) // ends a blocked write; fails only if already closed
	s.queued.Signal()
}

func (s *Sender) run() {
	defer func() { _ = s.conn.Close() }()
	var batch []byte
	for {
		if batch = s.swap(batch); batch == nil {
			return
		}
		if err := s.write(batch); err != nil {
			s.Close()
			return
		}
		if cap(batch) > keptBuffer {
			batch = nil
		}
	}
}

func (s *Sender) write(batch []byte) error {
	for s.allowTimeFor(len(batch)) {
		n, err := s.conn.Write(batch[:min(len(batch), sendPiece)])
		if batch = batch[n:]; err != nil {
			return err
		}
	}
	return nil
}

// allowTimeFor reports whether there is another piece to write, of so many bytes that are left.
func (s *Sender) allowTimeFor(left int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writing = left
	if left == 0 || s.closed {
		return false
	}
	_ = s.conn.SetWriteDeadline(time.Now().Add(sendTimeout)) // the write reports a closed connection
	return true
}

// swap waits for frames and trades them for an empty buffer. It returns nil once the Sender is closed.
func (s *Sender) swap(spare []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.buf) == 0 && !s.closed {
		s.queued.Wait()
	}
	if early := s.gap - time.Since(s.wroteAt); early > 0 {
		s.mu.Unlock()
		sleep.For(s.open, early)
		s.mu.Lock()
	}
	if s.closed {
		return nil
	}
	s.wroteAt = time.Now()
	batch := s.buf
	s.buf, s.writing = spare[:0], len(batch)
	return batch
}
