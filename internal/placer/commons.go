package placer

import (
	"sync"
	"time"
)

const (
	// A party that holds over one part in fairParts of a commons that is full gives way to the others.
	fairParts = 16
	// holdLimit is how long anybody may keep a part of one that is full.
	holdLimit = 30 * time.Second
)

// A commons is memory that a party holds for as long as it likes, as by sending or reading slowly.
// When it is full, those who hold most or longest lose theirs, and not whoever asks next.
type commons[Party comparable] struct {
	limit int

	mu      sync.Mutex
	used    int
	parties map[Party]*holdings[Party]
}

type holdings[Party comparable] struct {
	bytes  int
	claims map[*claim[Party]]struct{}
}

// A claim is the part of a commons that one request or reply holds. The commons' lock guards it.
type claim[Party comparable] struct {
	// evict frees the memory soon. It runs under that lock, and so never after give has returned.
	evict func()

	party Party
	bytes int
	since time.Time
}

// take adds to a claim, which stays with the party that began it. If it fails, the claim has nothing left.
func (c *commons[Party]) take(own *claim[Party], party Party, n int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if own.bytes == 0 {
		own.party, own.since = party, time.Now()
	}
	if c.parties == nil {
		c.parties = map[Party]*holdings[Party]{}
	}
	held := c.parties[own.party]
	if held == nil {
		held = &holdings[Party]{claims: map[*claim[Party]]struct{}{}}
		c.parties[own.party] = held
	}
	held.claims[own] = struct{}{}
	c.used, held.bytes, own.bytes = c.used+n, held.bytes+n, own.bytes+n
	for c.used > c.limit {
		loser := c.loser()
		if loser == nil || loser == own {
			c.forget(own)
			return false
		}
		c.forget(loser)
		loser.evict()
	}
	return true
}

func (c *commons[Party]) total() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.used
}

// shares returns what a party holds, and the most that any does.
func (c *commons[Party]) shares(party Party) (own, most int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for other, held := range c.parties {
		if most = max(most, held.bytes); other == party {
			own = held.bytes
		}
	}
	return own, most
}

// loser returns the oldest claim of the party that holds most, if that is unfair, or else the oldest of all, if that is overdue.
func (c *commons[Party]) loser() *claim[Party] {
	var most *holdings[Party]
	var oldest *claim[Party]
	for _, held := range c.parties {
		if most == nil || held.bytes > most.bytes {
			most = held
		}
		oldest = held.oldest(oldest)
	}
	switch {
	case most.bytes > c.limit/fairParts:
		return most.oldest(nil)
	case time.Since(oldest.since) >= holdLimit:
		return oldest
	}
	return nil
}

func (h *holdings[Party]) oldest(soFar *claim[Party]) *claim[Party] {
	for other := range h.claims {
		if soFar == nil || other.since.Before(soFar.since) {
			soFar = other
		}
	}
	return soFar
}

// give returns all that a claim still has.
func (c *commons[Party]) give(own *claim[Party]) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget(own)
}

func (c *commons[Party]) forget(own *claim[Party]) {
	if own.bytes == 0 {
		return
	}
	held := c.parties[own.party]
	c.used, held.bytes, own.bytes = c.used-own.bytes, held.bytes-own.bytes, 0
	delete(held.claims, own)
	if len(held.claims) == 0 {
		delete(c.parties, own.party)
	}
}
