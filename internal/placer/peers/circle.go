// Package peers joins placers' caches, so that the blob store delivers a job once and not once to each placer.
//
// Every pack of a job has one keeper, chosen by rendezvous hashing among the placers that answer. Placers need
// not agree on who those are: a difference costs one more copy of a pack. A placer that reaches no other keeps everything.
package peers

import (
	"context"
	"encoding/binary"
	"log/slog"
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"capline/internal/base/sleep"
	"capline/internal/placer/supply"
	"capline/internal/proto/ident"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
)

const (
	checkEvery, checkPatience = time.Second, 2 * time.Second
	// forgetAfter outlasts a change of ledger, whose roll starts empty.
	forgetAfter = time.Minute
)

// Config is what a Circle needs.
type Config struct {
	// Client shows this placer's certificate.
	Client pki.Client
	// Roll asks a ledger which placers there are.
	Roll func(context.Context) (rollcall.Roll, error)
	Log  *slog.Logger
}

// A Circle is one placer's view of the others. It implements supply.Keepers.
type Circle struct {
	config Config
	seated atomic.Pointer[seating]

	// Run owns these.
	self  netip.AddrPort
	known map[netip.AddrPort]*peer
}

// A seating is the placers that keep packs. It is replaced, never changed.
type seating struct {
	self   uint64
	others []*peer
}

// New returns a Circle of one, which grows once it runs.
func New(config Config) *Circle {
	c := &Circle{config: config, known: map[netip.AddrPort]*peer{}}
	c.seated.Store(new(seating))
	return c
}

// Run follows the other placers until ctx ends.
func (c *Circle) Run(ctx context.Context) {
	for sleep.For(ctx, checkEvery) {
		c.callRoll(ctx)
		var checks sync.WaitGroup
		for _, p := range c.known {
			checks.Go(func() { p.check(ctx) })
		}
		checks.Wait()
		next := &seating{self: seedOf(c.self)}
		for _, p := range c.known {
			if p.openLink() != nil {
				next.others = append(next.others, p)
			}
		}
		c.seated.Store(next)
	}
	for _, p := range c.known {
		p.hangUp()
	}
}

func (c *Circle) callRoll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	roll, err := c.config.Roll(ctx)
	if err != nil {
		c.config.Log.Debug("cannot learn of other placers", "error", err)
		return
	}
	c.self = roll.Caller
	for _, address := range roll.Placers {
		if c.known[address] == nil && address != c.self {
			c.known[address] = newPeer(address, &c.config)
		}
		if p := c.known[address]; p != nil {
			p.namedAt = time.Now()
		}
	}
	maps.DeleteFunc(c.known, func(_ netip.AddrPort, p *peer) bool {
		gone := time.Since(p.namedAt) > forgetAfter && !p.shunned()
		if gone {
			p.hangUp()
		}
		return gone
	})
}

// Others counts the other placers that keep packs.
func (c *Circle) Others() int { return len(c.seated.Load().others) }

// Of returns the keeper of a pack, or nil if that is this placer.
func (c *Circle) Of(job ident.Job, number int) (keeper supply.Keeper) {
	seated := c.seated.Load()
	var key [len(job) + 16]byte
	binary.LittleEndian.PutUint64(key[copy(key[:], job[:]):], uint64(number))
	score := func(seed uint64) uint64 {
		binary.LittleEndian.PutUint64(key[len(key)-8:], seed)
		return xxhash.Sum64(key[:])
	}
	best := score(seated.self)
	for _, p := range seated.others {
		if its := score(p.seed); its > best && p.openLink() != nil {
			keeper, best = p, its
		}
	}
	return keeper
}

func seedOf(address netip.AddrPort) uint64 { return xxhash.Sum64String(address.String()) }
