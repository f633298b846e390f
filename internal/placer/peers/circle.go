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
	"math/bits"
	"net/netip"
	"slices"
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
	rollEvery, rollPatience = time.Second, 2 * time.Second
	// forgetAfter outlasts a change of ledger, whose roll starts empty.
	forgetAfter = time.Minute
	// A circle that has just started looks every formEvery for its first roll and links, and for at most formWithin.
	formEvery, formWithin = 50 * time.Millisecond, 5 * time.Second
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
	rounds *rounds
	roster atomic.Pointer[roster]
	formed chan struct{}

	// Run owns these.
	known     map[netip.AddrPort]*peer
	following sync.WaitGroup
}

// A roster is the placers that the ledgers have named. It is replaced, never changed.
type roster struct {
	self   uint64
	others []*peer
	// called is set once there has been a roll.
	called bool
}

// New returns a Circle of one, which grows once it runs.
func New(config Config) *Circle {
	c := &Circle{config: config, rounds: newRounds(), formed: make(chan struct{}), known: map[netip.AddrPort]*peer{}}
	c.roster.Store(new(roster))
	return c
}

// Run follows the other placers until ctx ends.
func (c *Circle) Run(ctx context.Context) {
	c.following.Go(func() { c.rounds.run(ctx) })
	c.following.Go(func() { c.form(ctx) })
	for gap := formEvery; sleep.For(ctx, gap); gap = min(2*gap, rollEvery) {
		if c.callRoll(ctx) {
			gap = rollEvery
		}
	}
	c.following.Wait()
}

// Formed is closed once a Circle that runs has linked to the placers on its first roll, or has waited long enough.
// Until then it would take their packs for its own.
func (c *Circle) Formed() <-chan struct{} { return c.formed }

func (c *Circle) form(ctx context.Context) {
	defer close(c.formed)
	ctx, cancel := context.WithTimeout(ctx, formWithin)
	defer cancel()
	for sleep.For(ctx, formEvery) {
		if r := c.roster.Load(); r.called && c.Others() == len(r.others) {
			return
		}
	}
}

func (c *Circle) callRoll(ctx context.Context) (answered bool) {
	calling, cancel := context.WithTimeout(ctx, rollPatience)
	defer cancel()
	roll, err := c.config.Roll(calling)
	if err != nil {
		c.config.Log.Debug("cannot learn of other placers", "error", err)
		return false
	}
	for _, address := range roll.Placers {
		if c.known[address] == nil && address != roll.Caller {
			known, forget := context.WithCancel(ctx)
			p := &peer{address: address, seed: seedOf(address), config: &c.config, forget: forget}
			c.known[address] = p
			c.following.Go(func() { p.follow(known, c.rounds) })
		}
		if p := c.known[address]; p != nil {
			p.namedAt = time.Now()
		}
	}
	maps.DeleteFunc(c.known, func(_ netip.AddrPort, p *peer) bool {
		gone := time.Since(p.namedAt) > forgetAfter && !p.isOut()
		if gone {
			p.forget()
		}
		return gone
	})
	c.roster.Store(&roster{seedOf(roll.Caller), slices.Collect(maps.Values(c.known)), true})
	return true
}

// Others counts the other placers that keep packs.
func (c *Circle) Others() (count int) {
	for _, p := range c.roster.Load().others {
		if p.link.Load() != nil {
			count++
		}
	}
	return count
}

// All lists the other placers.
func (c *Circle) All() (all []supply.Keeper) {
	for _, p := range c.roster.Load().others {
		all = append(all, p)
	}
	return all
}

// Of returns the keeper of a pack, or nil if that is this placer.
func (c *Circle) Of(job ident.Job, number int) (keeper supply.Keeper) {
	var key [len(job) + 8]byte
	binary.LittleEndian.PutUint64(key[copy(key[:], job[:]):], uint64(number))
	roster, pack := c.roster.Load(), xxhash.Sum64(key[:])
	best := score(pack, roster.self)
	for _, p := range roster.others {
		if its := score(pack, p.seed); its > best && p.link.Load() != nil {
			keeper, best = p, its
		}
	}
	return keeper
}

// score mixes two hashes with one multiplication, since every record that is borrowed takes a score for each placer.
func score(pack, placer uint64) uint64 {
	high, low := bits.Mul64(pack, placer)
	return high ^ low
}

func seedOf(address netip.AddrPort) uint64 { return xxhash.Sum64String(address.String()) }
