package bids

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// What things cost a starved placer. Most is the machine's request and its answer, whatever they carry.
const requestCost, forwardCost, grantCost = 1200 * time.Microsecond, 150 * time.Microsecond, 150 * time.Microsecond

const crowdShards, stillEvery = 4, exchange.StillEvery * 9 / 10

// A crowd is a book whose placer does one thing at a time, and machines that gather results and hold work ahead as the agent does.
type crowd struct {
	*Book
	dice           *rand.Rand
	now, busyUntil Moment
	// due is indexed by tick.
	due        map[Moment][]func()
	volunteers []*volunteer
	// requests and results count what the placer has taken from machines.
	requests, results int
}

type volunteer struct {
	Bidder
	c              *crowd
	cores, running int
	queue          []ident.Shard
	held, finished [crowdShards + 1]int
	// timed is set once it has finished a task, and dealt once its bid has drawn.
	timed, dealt bool
	// asking is set while a request is open, and reportAt while it holds work. wanted is what is left of its bid's idle cores.
	asking   int
	reportAt Moment
	wanted   int
	seen     uint32

	stintsEnded int
}

func newCrowd(machines int, seed uint64) *crowd {
	c := &crowd{Book: New(), dice: rand.New(rand.NewPCG(seed, 0)), now: time.Hour, due: map[Moment][]func(){}}
	for i := range machines {
		v := &volunteer{c: c, cores: 2 + c.dice.IntN(7), wanted: 2}
		v.Holder, c.volunteers = v, append(c.volunteers, v)
		c.Join(&v.Bidder, ident.Enrollment(i+1))
		c.after(time.Duration(c.dice.Int64N(int64(exchange.BeatEvery))), v.beat)
		v.Place(&wire.Bid{Want: 2, Idle: 2, Cores: uint8(v.cores), Sealed: []byte("bid")})
	}
	for shard := range ident.Shard(crowdShards) {
		// A new shard lines machines up as a map yields them: in one order, from a random start. Here the seed decides that.
		c.Post(shard+1, wire.Offer{}, c.now)
		start := c.dice.IntN(machines)
		c.lineUp(shard+1, slices.Concat(c.volunteers[start:], c.volunteers[:start]))
		c.Post(shard+1, plenty, c.now)
	}
	return c
}

func (c *crowd) lineUp(shard ident.Shard, order []*volunteer) {
	at := c.table(shard)
	at.line = line{}
	for _, v := range order {
		v.place(shard).inLine = false
		at.enter(&v.Bidder, c.now)
	}
}

func (c *crowd) after(d time.Duration, do func()) {
	tick := (c.now+d)/TickEvery + 1
	c.due[tick] = append(c.due[tick], do)
}

func (c *crowd) serve(cost time.Duration, do func()) {
	c.busyUntil = max(c.busyUntil, c.now) + cost
	c.after(c.busyUntil-c.now, do)
}

// run returns the results a second. Now and then the placer stalls, as in a collection.
func (c *crowd) run(d time.Duration) int {
	c.requests, c.results = 0, 0
	for end := c.now + d; c.now < end; c.Tick(c.now) {
		if c.now += TickEvery; c.now%(10*time.Second) == 0 {
			c.serve(700*time.Millisecond, func() {})
		}
		for _, do := range c.due[c.now/TickEvery] {
			do()
		}
		delete(c.due, c.now/TickEvery)
	}
	return c.results / int(d.Seconds())
}

func (v *volunteer) BidAgain()       {}
func (v *volunteer) Forward(o Offer) { v.forward(o.Shard, o, 0) }

// beat costs nothing beside a request.
func (v *volunteer) beat() {
	if v.running == 0 {
		v.c.serve(requestCost, func() {})
	}
	v.c.after(exchange.BeatEvery, v.beat)
}

// forward passes results, an offer or both to a shard. The machine's last answer bears the cost of the write.
func (v *volunteer) forward(id ident.Shard, o Offer, results int) {
	c, n := v.c, 0
	if o.Made() {
		n = max(1, v.want-int(o.Taken))
		if !v.atWork {
			v.stintsEnded++
		}
	}
	v.asking++
	c.after(150*time.Millisecond, func() {
		c.serve(forwardCost+time.Duration(n)*grantCost, func() {
			c.results, v.held[id] = c.results+results, v.held[id]+n-results
			verdict := wire.Verdict{Grants: uint8(n), Used: uint8(n), Cores: uint16(v.held[id]), Sealed: []byte("reply")}
			c.Settle(&v.Bidder, id, &o, &verdict, c.now)
			if c.Serve(c.now); n > 0 {
				c.Delivered(&o, c.now)
			}
			if v.asking--; v.asking == 0 {
				c.serve(requestCost*2/3, func() {})
			}
			for range n {
				v.queue = append(v.queue, id)
			}
			v.seen, v.wanted, v.dealt = v.seen+uint32(n), max(0, v.wanted-n), v.dealt || n > 0
			if v.reportAt == 0 && slices.Max(v.held[:]) > 0 {
				v.reportAt = c.now + stillEvery
				c.after(stillEvery, v.advance)
			}
			v.advance()
		})
	})
}

func (v *volunteer) advance() {
	c := v.c
	for ; v.running < v.cores && len(v.queue) > 0; v.queue = v.queue[1:] {
		id := v.queue[0]
		v.running++
		c.after(3*time.Second+time.Duration(c.dice.Int64N(int64(9*time.Second))), func() {
			v.running, v.finished[id], v.timed = v.running-1, v.finished[id]+1, true
			v.advance()
		})
	}
	if v.asking == 0 && (v.reportAt != 0 && (c.now >= v.reportAt || v.running == 0) || v.wanted == 0 && v.dealt && 2*v.running <= v.cores) {
		v.request()
	}
}

func (v *volunteer) request() {
	c, finished, idle := v.c, v.finished, v.cores-v.running
	bid := wire.Bid{Want: uint8(idle + v.cores - len(v.queue)), Idle: uint8(idle), Cores: uint8(v.cores), Seen: v.seen, Sealed: []byte("bid")}
	if !v.timed {
		bid.Want = bid.Idle
	}
	v.finished, v.reportAt, v.wanted, v.asking, v.dealt = [crowdShards + 1]int{}, 0, idle, 1, false
	c.serve(requestCost/3, func() {
		c.requests++
		v.asking--
		v.Place(&bid)
		for i := range ident.Shard(len(finished)) {
			if id := (v.Last() + i) % ident.Shard(len(finished)); finished[id] > 0 {
				o := c.Accompany(&v.Bidder, id, c.now)
				v.Occupy(id)
				v.forward(id, o, finished[id])
			}
		}
		c.Stand(&v.Bidder, c.now)
	})
}

// The placer can carry about carried machines.
const carried = 3000

func TestFourTimesTheMachinesGetNearlyAsMuchDone(t *testing.T) {
	rate := func(machines int, seed uint64) (results int, perRequest float64) {
		c := newCrowd(machines, seed)
		c.run(25 * time.Second)
		return c.run(3 * time.Minute), float64(c.results) / float64(c.requests)
	}
	const seeds = 6
	best, full := rate(2*carried, 1) // which is more than that of a fleet with no machine to spare
	sum := 0
	for seed := range uint64(seeds) {
		got, perRequest := rate(4*carried, seed+1)
		if t.Logf("%d results a second of %d, and %.2f a request of %.2f", got, best, perRequest, full); got < best*80/100 {
			t.Error("the crowd costs more than a fifth")
		}
		sum += got
	}
	if sum < seeds*best*90/100 {
		t.Error("the crowd costs more than a tenth on average")
	}
}

func hasHadNoWork(v *volunteer) bool { return v.seen == 0 && v.asking == 0 }

func TestEveryMachineOfACrowdHasItsStint(t *testing.T) {
	c := newCrowd(4*carried, 2)
	c.run(10 * time.Minute)
	for i, v := range c.volunteers {
		if v.seen == 0 {
			t.Fatalf("machine %d has had no work", i)
		}
	}
}

// The first minutes swing, which lets machines in by chance.
func TestTurnsGoOnComingRoundInALongOverload(t *testing.T) {
	if testing.Short() {
		t.Skip("it models twenty minutes")
	}
	c := newCrowd(4*carried, 1)
	c.run(10 * time.Minute)
	waiting := map[*volunteer]uint32{}
	for _, v := range c.volunteers {
		if v.fresh() > 0 {
			waiting[v] = v.seen
		}
	}
	all := len(waiting)
	c.run(10 * time.Minute)
	maps.DeleteFunc(waiting, func(v *volunteer, seen uint32) bool { return v.seen > seen })
	if len(waiting) > 0 || all < 2*carried {
		t.Errorf("of %d machines in line, %d waited for ten minutes", all, len(waiting))
	}
}

func TestEveryMachineHasItsStintInTurnThoughTheLinesDifferInOrder(t *testing.T) {
	c := newCrowd(4*carried, 2)
	for shard := range ident.Shard(crowdShards) {
		order := slices.Clone(c.volunteers)
		c.dice.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		c.lineUp(shard+1, order)
	}
	ended := 0
	for minute := range 10 {
		c.run(time.Minute)
		largestUnserved := 0
		for _, v := range c.volunteers {
			if hasHadNoWork(v) {
				largestUnserved = max(largestUnserved, v.cores)
			}
		}
		ended = 0
		for i, v := range c.volunteers {
			ended += min(v.stintsEnded, 1)
			if again := v.stintsEnded > 1 || v.stintsEnded == 1 && v.atWork; again && v.cores <= largestUnserved {
				t.Fatalf("in minute %d, machine %d came again out of turn", minute, i)
			}
		}
	}
	if slices.ContainsFunc(c.volunteers, func(v *volunteer) bool { return v.seen == 0 }) || ended < carried/2 {
		t.Errorf("%d stints have ended, which is too few or has left a machine with no work", ended)
	}
}

func TestShardsShareACrowdByWeight(t *testing.T) {
	c := newCrowd(4*carried, 3)
	c.run(time.Minute)
	c.Post(1, wire.Offer{Cards: 1 << 20, Weight: 3}, c.now)
	c.run(30 * time.Second)
	if heavy, light := c.table(1).seats, c.table(2).seats; heavy < 2*light {
		t.Errorf("weights of 3 and 1 have %.0f and %.0f cores", heavy, light)
	}
}
