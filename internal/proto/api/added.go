package api

import (
	"math/rand/v2"
	"slices"
)

// News comes sealed in the replies that begin a login, a change or an upload.
type News struct {
	// AddedPlacers are addresses that the operator has added to those in every token.
	AddedPlacers []string `json:"added_placers,omitempty"`
}

func (n News) news() News { return n }

// Added is what a caller knows of the added placers.
type Added struct {
	News
	// LastResort is a placer that brought the news of its own withdrawal. It is kept until another brings news,
	// since a restore that lost the list withdraws the only one that is left.
	LastResort string `json:"last_resort,omitempty"`
}

// FollowPlacers has the caller use the placers that the operator adds, starting from those known. It tells changed of any change.
func (c *Caller) FollowPlacers(known Added, changed func(Added)) {
	r := c.route
	r.mu.Lock()
	defer r.mu.Unlock()
	r.changed = changed
	r.add(known)
}

func (r *route) learn(news News) {
	r.mu.Lock()
	changed, next := r.changed, Added{News: news}
	if via := r.addrs[r.turn%len(r.addrs)]; !slices.Contains(r.given, via) && !slices.Contains(news.AddedPlacers, via) {
		next.LastResort = via
	}
	if changed == nil || slices.Equal(next.AddedPlacers, r.known.AddedPlacers) && next.LastResort == r.known.LastResort {
		r.mu.Unlock()
		return
	}
	r.add(next)
	r.mu.Unlock()
	changed(next)
}

func (r *route) add(known Added) {
	r.addrs, r.known = slices.Clone(r.given), known
	for _, addr := range append(slices.Clip(known.AddedPlacers), known.LastResort) {
		if addr != "" && !slices.Contains(r.addrs, addr) && len(r.addrs) < MaxAddrs {
			r.addrs = append(r.addrs, addr)
		}
	}
	if len(r.given) > 0 && len(r.addrs) > len(r.given) && known.LastResort != "" {
		r.turn = rand.N(len(r.given)) // The token's own come before one that is withdrawn.
	}
}

// ListedPlacers are the addresses for a new token.
func (c *Caller) ListedPlacers() []string {
	c.route.mu.Lock()
	defer c.route.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.route.addrs), func(addr string) bool { return addr == c.route.known.LastResort })
}

// Placers returns the addresses that calls go through.
func (c *Caller) Placers() []string {
	c.route.mu.Lock()
	defer c.route.mu.Unlock()
	return slices.Clone(c.route.addrs)
}
