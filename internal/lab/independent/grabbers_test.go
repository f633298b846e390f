//go:build unix

package independent

import (
	"math/rand/v2"
	"sync"

	"capline/internal/lab/bidtest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
)

// grab makes machines that want keys and do no work. They are in league with a placer, so they skip the line
// and put each number to every ledger, deposed and isolated ones too. They ignore being barred.
func (f *fleet) grab(owners []owner, links []*link) []owner {
	f.unsteady(owners...)
	for _, o := range owners {
		for _, machine := range o.machines {
			numbers := &numbers{spent: map[ident.Shard]uint64{}}
			for i, l := range links {
				dice := f.dice(uint64(2+i)<<32 + uint64(machine.Machine))
				f.running.Go(func() {
					for sleep(f.ctx, between(dice, 20, 200)) {
						f.grabOnce(machine, l, ident.Shard(1+dice.IntN(2*len(links))), numbers, dice)
					}
				})
			}
		}
	}
	return owners
}

type numbers struct {
	sync.Mutex
	spent map[ident.Shard]uint64
}

func (f *fleet) grabOnce(machine agent.Identity, l *link, shard ident.Shard, n *numbers, dice *rand.Rand) {
	n.Lock()
	request := exchange.Request{Seq: n.spent[shard] + 1, Want: exchange.MaxGrants, Idle: exchange.MaxGrants, Drained: true, Cores: exchange.MaxGrants}
	n.Unlock()
	for range 3 {
		reply, answered := f.take(machine, l, bidtest.Forward(channelOf(machine), machine.Machine, machine.Enrollment, shard, request))
		if answered && dice.IntN(2) == 0 { // or else it acts as if the reply was lost
			n.Lock()
			n.spent[shard] = max(n.spent[shard], reply.Seq)
			n.Unlock()
		}
		if len(reply.Parts) == 0 {
			return
		}
		if dice.IntN(4) == 0 {
			list := exchange.Request{Cores: exchange.MaxGrants, Missed: claimToMiss(reply, dice)}
			f.take(machine, l, bidtest.Forward(channelOf(machine), machine.Machine, machine.Enrollment, shard, list))
		}
	}
}

// claimToMiss names some of a reply's tasks, and in place of the rest their neighbours, which were most likely never dealt to the machine.
func claimToMiss(reply exchange.Reply, dice *rand.Rand) (names []exchange.Name) {
	for _, part := range reply.Parts {
		for _, grant := range part.Grants {
			if dice.IntN(2) == 0 {
				grant.Task = ident.GroupTask(grant.Task.Index() + 1)
			}
			names = append(names, exchange.Name{Job: part.Job, Task: grant.Task})
		}
	}
	return names
}

// hawk makes machines that do no work, and whose placer keeps their small bids. It shows each to every shard at every ledger,
// however old it is, with any claim of what is used up, and with any of the machine's letters.
func (f *fleet) hawk(owners []owner, links []*link) []owner {
	f.unsteady(owners...)
	for _, o := range owners {
		for _, machine := range o.machines {
			dice := f.dice(20<<32 + uint64(machine.Machine))
			f.running.Go(func() {
				var requests []exchange.Request
				for number := uint64(1); sleep(f.ctx, between(dice, 100, 500)); number += uint64(last(requests).Want) + exchange.UrgentRoom + 1 {
					want := uint8(dice.IntN(4))
					requests = append(requests, exchange.Request{Seq: number, Want: want, Idle: want, Drained: true, Cores: 4})
					f.hawkOnce(machine, links, requests[max(0, len(requests)-4):], dice)
				}
			})
		}
	}
	return owners
}

func (f *fleet) hawkOnce(machine agent.Identity, links []*link, requests []exchange.Request, dice *rand.Rand) {
	seal := func(shard ident.Shard) []byte { // mostly the newest
		return channelOf(machine).SealRequest(nil, shard, requests[len(requests)-1-dice.IntN(1+dice.IntN(len(requests)))].Append(nil))
	}
	var offers sync.WaitGroup
	for shard := range ident.Shard(2 * len(links)) {
		var forwards [3]wire.Forward
		for i := range forwards {
			forwards[i] = wire.Forward{Shard: shard + 1, Machine: machine.Machine, Enrollment: machine.Enrollment, Bid: seal(wire.AnyShard), Taken: anyTaken(dice)}
			if dice.IntN(4) == 0 {
				forwards[i].Letter = seal(shard + 1)
			}
		}
		for _, l := range links {
			offers.Go(func() {
				for _, forward := range forwards {
					f.take(machine, l, forward)
				}
			})
		}
	}
	offers.Wait()
}

// take forwards a request, and records the keys that come back.
func (f *fleet) take(machine agent.Identity, l *link, forward wire.Forward) (reply exchange.Reply, answered bool) {
	sent := f.now()
	verdict := l.ask(forward)
	if len(verdict.Sealed) == 0 {
		return reply, false
	}
	turn, reply := f.noteTurn(machine, f.since(sent), forward, verdict)
	before := turn.Bid + uint64(turn.Taken)
	if turn.HasLetter {
		before = turn.Letter - 1
	}
	grants := map[ident.Job][]exchange.Grant{}
	for _, part := range reply.Parts {
		grants[part.Job] = append(grants[part.Job], part.Grants...)
	}
	for id := range grants {
		f.noteDeal(machine, id, Deal{Span: turn.Span, Seq: reply.Seq, Before: before, Again: reply.Again, Grants: grants[id]})
	}
	return reply, true
}
