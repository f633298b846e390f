package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"capline/internal/base/must"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/replica"
	"capline/internal/migrate/shard"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
)

// Entries are sparser than the real gate's, which keeps a run short and makes batches of a small fleet's turns.
const (
	batchWindow = 60 * time.Millisecond
	gateTick    = 250 * time.Millisecond
)

// A gate stands in for gate.Shard, on one boot of one node.
type gate struct {
	*world
	shard *shardGroup
	node  replica.NodeID
	state *shard.State

	next     *batch
	proposed time.Duration
	// open is true once one of its own entries has applied in this spell as leader.
	open     bool
	follower follower
}

// A batch is the steps of one entry, and those who wait for it. They hear nothing if it fails, and try again.
type batch struct {
	steps []byte
	turns []turn
	reads []func(*shard.State)
}

type turn struct {
	receipt keys.Receipt
	reply   func(sealed []byte, dry shard.Dry, rest time.Duration)
}

func newGate(w *world, s *shardGroup, node replica.NodeID) *gate {
	g := &gate{world: w, shard: s, node: node, state: shard.New()}
	w.OnNode(node, w.upTo(gateTick), g.tick)
	return g
}

func (g *gate) tick() {
	g.OnNode(g.node, gateTick, g.tick)
	if !g.shard.IsLeader(g.node) {
		g.open = false
		return
	}
	// The first rules last a while, as in a cluster that is being upgraded.
	if g.state.Rules() < shard.LatestRules && g.chance(0.1) {
		b := g.batch()
		b.steps = shard.AppendAdopt(b.steps, g.state.Rules()+1)
	}
	if !g.open || g.state.Busy() && g.Now()-g.proposed >= gateTick {
		g.batch()
	}
	g.keepFollowing()
}

// batch returns the entry that is being filled.
func (g *gate) batch() *batch {
	if g.next == nil {
		g.next = new(batch)
		g.OnNode(g.node, g.upTo(batchWindow), g.propose)
	}
	return g.next
}

// do is gate.Shard.Do.
func (g *gate) do(steps []byte, read func(*shard.State)) {
	b := g.batch()
	b.steps, b.reads = append(b.steps, steps...), append(b.reads, read)
}

// forward takes a machine's sealed request.
func (g *gate) forward(machine ident.Machine, enrollment ident.Enrollment, sealed []byte, reply func([]byte, shard.Dry, time.Duration)) {
	if !g.open {
		return
	}
	var request exchange.Request
	check(request.Decode(must.Get(g.vault.OpenRequest(nil, machine, enrollment, g.shard.id, sealed))))
	g.vault.Sift(&request)
	b := g.batch()
	b.steps = shard.AppendTurn(b.steps, machine, enrollment, &request)
	b.turns = append(b.turns, turn{keys.ReceiptOf(sealed), reply})
}

func (g *gate) propose() {
	b := g.next
	if g.next = nil; g.stopped {
		return
	}
	// The blob store is down now and then.
	serving := g.calm || !g.chance(0.02)
	var elapsed time.Duration
	if g.open && serving {
		elapsed = min(g.Now()-g.proposed, time.Second) * g.haste
	}
	g.proposed = g.Now()
	// Each node's wall clock is off by days.
	wall := time.Unix(1_800_000_000, 0).AddDate(0, 0, int(g.node)).Add(g.Now())
	command := append(shard.NewCommand(nil, wall, elapsed, serving), b.steps...)
	g.shard.Propose(g.node, command, func(applied replica.Applied[[]shard.Outcome], err error) {
		if err == nil {
			g.observe()
			g.release(b, applied)
			for _, read := range b.reads {
				read(g.state)
			}
		}
	})
}

// observe keeps the vault, which all nodes share here, and the placers up to date.
func (g *gate) observe() {
	g.open = g.shard.IsLeader(g.node)
	for _, j := range g.state.Jobs() {
		if j.Ended() {
			g.vault.Forget(j.Order().ID)
		} else {
			check(g.vault.Admit(context.Background(), j.Order()))
		}
	}
	g.shard.bulletin = g.state.Bulletin()
	g.shard.bulletin.Called = slices.Clone(g.shard.bulletin.Called)
}

// release seals the replies a little later, as the real gate does, so that later entries may apply meanwhile.
func (g *gate) release(b *batch, applied replica.Applied[[]shard.Outcome]) {
	turns := b.turns
	g.OnNode(g.node, g.upTo(2*time.Millisecond), func() {
		releaser := g.vault.Releaser()
		for i, t := range turns {
			sealed, err := releaser.Release(nil, applied, i, t.receipt)
			if errors.Is(err, custody.ErrNotAdmitted) {
				continue
			} else if err != nil {
				g.Failf("custody: it had to withhold a reply: %v", err)
				return
			}
			t.reply(sealed, applied.Outcome()[i].Dry, applied.Outcome()[i].Rest)
		}
	})
}
