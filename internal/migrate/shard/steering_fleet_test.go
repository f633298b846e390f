package shard_test

import (
	"math"
	"reflect"
	"time"

	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/placer/lottery"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

const (
	theShard ident.Shard = 1
	never                = time.Duration(math.MaxInt64)
)

// An arena is a real shard behind a real placer's lottery, in simulated time.
type arena struct {
	*shardtest.Fleet
	lottery *lottery.Lottery[*player]
	players []*player
	offer   shard.Bulletin
	// work is the mean time of a task.
	work time.Duration
	// doorOpen takes away the placer's rule that a walk-in may not draw while others are parked.
	doorOpen bool
	// favourite, if set, is the only player whose requests the placer lets draw.
	favourite *player
	// onGrant, if set, sees every task that is dealt.
	onGrant func(*player, ident.Job, ident.Task)
}

// A player is a machine. Left alone it is honest.
type player struct {
	*shardtest.Machine
	ticket lottery.Ticket[*player]
	seq    uint64
	job    ident.Job
	hand   []exchange.Grant
	// next is when it asks, and turn when it was last told to.
	next, turn time.Duration
	// asks, if set, decides at every tick whether it asks, and so replaces next.
	asks func() bool
}

// newArena enrolls owners with one machine each. They are not connected yet.
func newArena(seed uint64, owners int) *arena {
	a := &arena{Fleet: shardtest.New(seed), work: 100 * time.Millisecond}
	a.Step = lottery.TickEvery
	a.lottery = lottery.New(a.Rand, func(p *player, _ ident.Shard) { a.summon(p) })
	for _, m := range a.Enroll(owners, 1) {
		a.players = append(a.players, &player{Machine: m, next: never, turn: never})
	}
	a.Machines = nil // so that the fleet's Tick only lets time pass
	return a
}

func (a *arena) upTo(d time.Duration) time.Duration { return time.Duration(a.Rand.Int64N(int64(d))) }

func (a *arena) summon(p *player) {
	const roundTrip = 20 * time.Millisecond
	p.turn, p.next = a.Now, a.Now+roundTrip/2+a.upTo(roundTrip)
}

// addMachine gives a player's owner one more.
func (a *arena) addMachine(of *player) *player {
	p := &player{Machine: &shardtest.Machine{ID: ident.Machine(len(a.players) + 1), Enrollment: of.Enrollment}, next: never, turn: never}
	a.players = append(a.players, p)
	return p
}

func (a *arena) connect(players ...*player) {
	for _, p := range players {
		p.ticket.Holder = p
		a.lottery.Join(&p.ticket, p.ID, p.Enrollment, a.Now)
		p.next = a.Now + a.upTo(a.work)
	}
}

// send reports the player's hand to the shard, and asks for so many tasks.
func (a *arena) send(p *player, want uint8) shard.Outcome {
	p.seq++
	request := exchange.Request{Seq: p.seq, Want: want, Cores: 1, Job: p.job}
	for _, grant := range p.hand {
		report := exchange.Report{Task: grant.Task, Sealed: shardtest.Answer(grant.Task)}
		if p.Misbehave == nil || p.Misbehave(&report) {
			request.Reports = append(request.Reports, report)
		}
	}
	outcome := a.Turn(p.Machine, request)
	p.hand = outcome.Grants
	for _, grant := range p.hand {
		if p.job = outcome.Order.ID; a.onGrant != nil {
			a.onGrant(p, p.job, grant.Task)
		}
	}
	return outcome
}

// ask sends a request through the placer.
func (a *arena) ask(p *player) {
	p.next, p.turn = never, never
	var want uint8
	if mayDraw, _ := a.lottery.Ask(&p.ticket, theShard, a.Now); (mayDraw || a.doorOpen) && (a.favourite == nil || a.favourite == p) {
		want = 1
	}
	outcome := a.send(p, want)
	if len(p.hand) > 0 {
		p.next = a.Now + a.work/2 + a.upTo(a.work)
	}
	if a.lottery.Settle(&p.ticket, theShard, lottery.Outcome{Grants: len(p.hand), Dry: outcome.Dry, Rest: outcome.Rest}, a.Now) != 0 {
		a.summon(p)
	}
}

// play ticks until the condition holds, for at most so long.
func (a *arena) play(limit time.Duration, done func() bool) {
	for end := a.Now + limit; a.Now < end && !done(); {
		a.Tick()
		if offer := a.Shard.Bulletin(); !reflect.DeepEqual(offer, a.offer) || a.offer.Epoch == 0 {
			a.offer = offer
			a.lottery.Offer(theShard, offer, a.Now)
		}
		a.lottery.Tick(a.Now)
		var due []*player
		for _, p := range a.players {
			if p.asks != nil || p.next <= a.Now {
				due = append(due, p)
			}
		}
		a.Rand.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
		for _, p := range due {
			if p.asks == nil || p.asks() {
				a.ask(p)
			}
		}
	}
}

// A score compares an attacker's wins with those that chance would give it.
type score struct{ trials, wins, expected, variance float64 }

func (s *score) add(won bool, chance float64) {
	if s.trials++; won {
		s.wins++
	}
	s.expected += chance
	s.variance += chance * (1 - chance)
}

// beatsChance is true of pure luck about once in a thousand.
func (s *score) beatsChance() bool { return s.wins > s.expected+3.3*math.Sqrt(s.variance) }
