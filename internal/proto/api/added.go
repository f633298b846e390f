package api

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
)

// A restore that is rehearsed has the real cluster's tokens, and names the real cluster's added placers as its own.
// So an added placer gets no call until it has shown that it leads to the cluster that named it, or to a later restore.

var errElsewhere = errors.New("this added placer serves an earlier incarnation of the cluster than the one that named it")

// News comes sealed in the replies that begin a login, a change or an upload.
type News struct {
	// AddedPlacers are addresses that the operator has added to those in every token.
	AddedPlacers []string `json:"added_placers,omitempty"`
	// AddedAsOf is when that was so. Release 7781b03 and earlier do not say.
	AddedAsOf Moment `json:"added_as_of,omitzero"`
}

func (n News) news() News { return n }

// FollowPlacers has the caller use the placers that the operator adds, starting from those known. It tells changed of any other news.
func (c *Caller) FollowPlacers(known News, changed func(News)) {
	r := c.route
	r.mu.Lock()
	defer r.mu.Unlock()
	r.changed = changed
	if r.add(known); known.AddedAsOf == (Moment{}) && len(r.given) > 0 {
		r.turn = rand.N(len(r.given)) // Nothing tells where the others lead, so the token's own come first.
	}
}

func (r *route) learn(news News) {
	r.mu.Lock()
	changed := r.changed
	if changed == nil || slices.Equal(news.AddedPlacers, r.known.AddedPlacers) && news.AddedAsOf.Incarnation == r.known.AddedAsOf.Incarnation {
		r.mu.Unlock()
		return
	}
	r.add(news)
	r.mu.Unlock()
	changed(news)
}

func (r *route) add(news News) {
	r.addrs, r.known, r.checked = slices.Clone(r.given), news, map[string]Moment{}
	for _, addr := range news.AddedPlacers {
		if !slices.Contains(r.addrs, addr) && len(r.addrs) < MaxAddrs {
			r.addrs = append(r.addrs, addr)
		}
	}
}

// Placers returns the addresses that calls go through.
func (c *Caller) Placers() []string {
	c.route.mu.Lock()
	defer c.route.mu.Unlock()
	return slices.Clone(c.route.addrs)
}

// CheckPlacer returns nil if one of the Placers may be sent calls and uploads. It asks an added one once.
func (c *Caller) CheckPlacer(ctx context.Context, addr string) error {
	r := c.route
	r.mu.Lock()
	named, via := r.known.AddedAsOf, hop{addr: addr, ackWait: r.ackWait}
	sure := slices.Contains(r.given, addr) || r.checked[addr] == named // as is any that an earlier release named
	if r.mu.Unlock(); sure {
		return nil
	}
	sealed, key, err := SealCall(c.token.Cluster.Envelope, Call{Method: WhoAmI.Name, Token: c.token.Secret, Body: []byte("{}")})
	if err != nil {
		return err
	}
	var who Who
	if err := c.exchange(ctx, via, sealed, key, false, firstTimeout, &who); err != nil {
		return err
	}
	if who.Now.Incarnation != named.Incarnation && who.Now.Version <= named.Version {
		return fmt.Errorf("%s: %w", addr, errElsewhere)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checked[addr] = named
	return nil
}
