package api

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"capline/internal/proto/layout"
)

// A restore that is rehearsed takes the real cluster's tokens, and may have an address that a caller still lists for the real one.
// So an added placer gets no call until it has shown that it leads to the cluster that named it, or to a later restore
// while none of the token's own placers serves the one that named it.

var errElsewhere = errors.New("this added placer serves another incarnation of the cluster than the one that named it")

// News comes sealed in the replies that begin a login, a change or an upload.
type News struct {
	// AddedPlacers are addresses that the operator has added to those in every token.
	AddedPlacers []string `json:"added_placers,omitempty"`
	// AddedAsOf is when that was so. Release 7781b03 and earlier do not say.
	AddedAsOf Moment `json:"added_as_of,omitzero"`
	// Unproved are the rest. They were added before a restore, and may serve another incarnation. Only a caller that has them already uses them.
	Unproved []string `json:"unproved_placers,omitempty"`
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
	news.AddedPlacers = layout.PlacersFor(r.known.AddedPlacers, slices.Concat(news.AddedPlacers, news.Unproved), news.Unproved)
	news.Unproved = nil
	changed, next := r.changed, Added{News: news}
	if via := r.addrs[r.turn%len(r.addrs)]; !slices.Contains(r.given, via) && !slices.Contains(news.AddedPlacers, via) {
		next.LastResort = via
	}
	if changed == nil || slices.Equal(next.AddedPlacers, r.known.AddedPlacers) &&
		next.AddedAsOf.Incarnation == r.known.AddedAsOf.Incarnation && next.LastResort == r.known.LastResort {
		r.mu.Unlock()
		return
	}
	r.add(next)
	r.mu.Unlock()
	changed(next)
}

func (r *route) add(known Added) {
	r.addrs, r.known, r.checked = slices.Clone(r.given), known, map[string]Moment{}
	for _, addr := range append(slices.Clip(known.AddedPlacers), known.LastResort) {
		if addr != "" && !slices.Contains(r.addrs, addr) && len(r.addrs) < MaxAddrs {
			r.addrs = append(r.addrs, addr)
		}
	}
	if len(r.given) > 0 && len(r.addrs) > len(r.given) && (known.LastResort != "" || known.AddedAsOf == Moment{}) {
		r.turn = rand.N(len(r.given)) // The token's own come before one that is withdrawn, or may lead anywhere.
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

// CheckPlacer returns nil if one of the Placers may be sent calls and uploads. It asks an added one once.
func (c *Caller) CheckPlacer(ctx context.Context, addr string) error {
	r := c.route
	r.mu.Lock()
	named, ackWait := r.known.AddedAsOf, r.ackWait
	sure := slices.Contains(r.given, addr) || r.checked[addr] == named // as is any that an earlier release named
	if r.mu.Unlock(); sure {
		return nil
	}
	now, err := c.momentAt(ctx, hop{addr: addr, ackWait: ackWait})
	if err != nil {
		return err
	}
	servesNamed := func(own string) bool {
		now, err := c.momentAt(ctx, hop{addr: own, ackWait: ackWait})
		return err == nil && now.Incarnation == named.Incarnation
	}
	if now.Incarnation != named.Incarnation && (now.Version <= named.Version || slices.ContainsFunc(r.given, servesNamed)) {
		return fmt.Errorf("%s: %w", addr, errElsewhere)
	}
	if err := ctx.Err(); err != nil { // The token's own placers may not have been heard out.
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checked[addr] = named
	return nil
}

// momentAt asks which incarnation answers through a placer.
func (c *Caller) momentAt(ctx context.Context, via hop) (Moment, error) {
	sealed, key, err := SealCall(c.token.Cluster.Envelope, Call{Method: WhoAmI.Name, Token: c.token.Secret, Body: []byte("{}")})
	if err != nil {
		return Moment{}, err
	}
	var who Who
	err = c.exchange(ctx, via, sealed, key, false, firstTimeout, &who)
	return who.Now, err
}
