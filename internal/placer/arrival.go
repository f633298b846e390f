package placer

import (
	"errors"
	"time"

	"capline/internal/placer/bids"
	"capline/internal/proto/wire"
)

// roomEvery is how often a large request that waits looks for room.
const roomEvery = 100 * time.Millisecond

var errNoRoomYet = errors.New("a large request must wait to be read")

// An arrival is a frame on its way in. The zero value stands for none.
type arrival struct {
	since    bids.Moment
	admitted bool
	// toldAt is when its machine was last told that it moves.
	toldAt bids.Moment
}

// Read charges the placer's memory for a large frame once its length is known. While there is no room the frame is left unread, and TCP holds its sender back.
func (s *session) Read(p []byte) (int, error) {
	if size, a := s.frames.Expected(), &s.arrival; size > freeBytes && !a.admitted {
		if s.noteArriving() < holdLimit && s.mustWait(size) {
			return 0, errNoRoomYet
		}
		a.admitted = s.placer.inbound.take(&s.inbound, s.party(), size)
		if !a.admitted {
			return 0, errOverloaded
		}
	}
	return s.conn.Read(p)
}

// mustWait reports whether a request would find no room among those that wait for a ledger. An owner who has none there does not wait for one who has more than is fair.
func (s *session) mustWait(size int) bool {
	p := s.placer
	if p.inbound.total()+p.pending.total()+size <= pendingBytes {
		return false
	}
	own, most := p.inbound.shares(s.party())
	ownPending, mostPending := p.pending.shares(s.party())
	return own+ownPending > 0 || max(most, mostPending) <= pendingBytes/fairParts
}

// noteArriving returns for how long the frame has been.
func (s *session) noteArriving() time.Duration {
	a, now := &s.arrival, s.placer.now()
	if a.since == 0 {
		a.since, a.toldAt = now, now
	}
	if now-a.toldAt >= wire.MovingEvery {
		a.toldAt = now
		s.noteLife(now)
		s.send(wire.KindMoving.Append(nil))
	}
	return now - a.since
}
