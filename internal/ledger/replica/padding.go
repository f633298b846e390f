package replica

import (
	"sync"
	"time"
)

const (
	// Padding is on its way for one part in paddingOneIn of the time, within these pauses.
	paddingOneIn                              = 10
	shortestPaddingPause, longestPaddingPause = time.Second, 20 * time.Second
)

// A padding shares one report's bulk among all the groups of a link, since one for each would fill a slow line.
// A connection keeps its order, so a small report that arrives shows that the large one before it has.
type padding struct {
	mu sync.Mutex
	// sentAt is zero unless one is on its way.
	sentAt, dueAt time.Time
}

// take reports whether the next report should carry the bulk.
func (p *padding) take(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.sentAt.IsZero() || now.Before(p.dueAt) {
		return false
	}
	p.sentAt = now
	return true
}

func (p *padding) arrived(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.sentAt.IsZero() {
		pause := min(max(paddingOneIn*now.Sub(p.sentAt), shortestPaddingPause), longestPaddingPause)
		p.sentAt, p.dueAt = time.Time{}, p.sentAt.Add(pause)
	}
}

// reset is for a new connection, which has shown nothing yet.
func (p *padding) reset() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sentAt, p.dueAt = time.Time{}, time.Time{}
}

func (h *Host) paddingArrived(at NodeID) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for _, l := range h.links {
		if l.to.Node == at {
			l.padding.arrived(time.Now())
		}
	}
}
