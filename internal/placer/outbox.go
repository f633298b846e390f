package placer

import (
	"errors"
	"slices"
	"sync"
	"time"

	"capline/internal/placer/bids"
	"capline/internal/proto/wire"
)

// lingerFor is the longest that an answer waits to share a write with the machine's other answers, or with its input.
// It is well under the time after which a machine would wonder. That is longer at a crowded placer, where answers and input come far apart,
// and a write for each would double the cost of a request just when there is no time for it.
func lingerFor(notice wire.Notice) time.Duration {
	if notice.Crowded {
		return notice.Quiet / wire.WaitsPerQuiet / 2
	}
	return 500 * time.Millisecond
}

// An outbox holds the frames that go before anything else in a machine's next write. They are added under the
// switchboard's lock, so they keep their order whichever goroutine comes to write them.
type outbox struct {
	mu     sync.Mutex
	frames *buffer
	since  bids.Moment
}

// Thousands of outboxes wait at once, with a few hundred bytes each. They have a pool of their own, so that the large buffers
// which carry records stay few, and in the processor's cache.
var outboxBuffers = sync.Pool{New: func() any { return new(buffer) }}

// add reports whether the outbox was empty.
func (o *outbox) add(message wire.Message, now bids.Moment) (first bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if first = o.frames == nil; first {
		o.frames, o.since = outboxBuffers.Get().(*buffer), now
	}
	o.frames.bytes = message.Append(o.frames.bytes)
	return first
}

func (o *outbox) waitsSince(then bids.Moment) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.frames != nil && o.since == then
}

// join adds frames only behind others, for which a write is due.
func (o *outbox) join(frames []byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.frames == nil || len(o.frames.bytes)+len(frames) > tlsRecordSize {
		return false
	}
	o.frames.bytes = append(o.frames.bytes, frames...)
	return true
}

// writeDue follows an answer, under the switchboard's lock. A write is most of what a request costs, so all that comes of one shares a write:
// an answer waits for the others and for input. Input waits only at a crowded placer, and never for a bid.
func (s *session) writeDue() bool {
	due := s.dealsOnTheWay == 0 && (len(s.open) == 0 || s.dealWaits && !s.hasOpenLetter())
	s.dealWaits = s.dealWaits && !due
	return due
}

func (s *session) hasOpenLetter() bool {
	return slices.ContainsFunc(s.open, func(r *request) bool { return r.letter })
}

// sendWithOutbox has small frames share the outbox's write, if there is to be one.
func (s *session) sendWithOutbox(frames []byte) {
	if !s.outbox.join(frames) {
		s.send(frames)
	}
}

// send writes the outbox and then whole frames, without waiting. It is safe for concurrent use.
func (s *session) send(frames []byte) bool {
	o := &s.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if first := o.frames; first != nil {
		all := newBuffer()
		defer all.release()
		all.bytes = append(append(all.bytes, first.bytes...), frames...)
		o.frames, frames = nil, all.bytes
		first.releaseTo(&outboxBuffers)
	}
	if len(frames) == 0 {
		return true
	}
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
