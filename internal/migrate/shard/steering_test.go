package shard_test

import (
	"testing"
	"time"

	"capline/internal/kernel/deck"
	"capline/internal/migrate/job"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

func plainTerms(groups, capGroups uint32) job.Terms {
	terms := shardtest.Terms(groups, capGroups)
	terms.MergeMargin, terms.Combine = 1, false
	return terms
}

func judge(t *testing.T, s score, shouldGain bool) {
	t.Helper()
	t.Logf("%.0f wins in %.0f trials, and chance gives %.1f", s.wins, s.trials, s.expected)
	if s.beatsChance() != shouldGain {
		t.Errorf("beating chance should be %v", shouldGain)
	}
}

// A hunt is one owner's try for a chosen group of a job.
type hunt struct {
	*arena
	hunter *player
	job    *job.Job
	chosen ident.Task
}

// Asking more buys more groups, up to the limit. The claim is that the chosen one is among them only by chance.
func TestNoWayOfAskingFindsAChosenGroup(t *testing.T) {
	const owners, groups, limit, trials = 16, 40, 10, 500
	for name, tactic := range map[string]struct {
		prepare func(*hunt)
		gains   bool
	}{
		"polling at every tick": {prepare: func(h *hunt) { h.hunter.asks = func() bool { return true } }},
		"abandoning all else": {prepare: func(h *hunt) {
			h.hunter.asks = func() bool { return true }
			h.hunter.Misbehave = func(r *exchange.Report) bool { return r.Task == h.chosen }
		}},
		"asking first": {prepare: func(h *hunt) { h.hunter.asks = func() bool { return h.job.Cards() > groups } }},
		"asking last":  {prepare: func(h *hunt) { h.hunter.asks = func() bool { return h.job.Cards() < groups/2 } }},
		"asking right behind a neighbouring group": {prepare: func(h *hunt) {
			near := false
			h.onGrant = func(_ *player, _ ident.Job, task ident.Task) { near = max(task, h.chosen)-min(task, h.chosen) <= 8 }
			h.hunter.asks = func() bool { return near }
		}},
		"control: knowing the seed": {prepare: foresee, gains: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var s score
			for seed := range uint64(trials) {
				a := newArena(seed, owners)
				h := &hunt{a, a.players[0], a.Submit(plainTerms(groups, limit)), ident.GroupTask(a.Rand.Uint32N(groups))}
				tactic.prepare(h)
				watch, won := a.onGrant, false
				a.onGrant = func(p *player, id ident.Job, task ident.Task) {
					if won = won || p == h.hunter && task == h.chosen; watch != nil {
						watch(p, id, task)
					}
				}
				a.connect(a.players...)
				a.play(2*time.Second, h.job.Ended)
				s.add(won, float64(h.job.Exposure(h.hunter.Enrollment))/groups)
			}
			judge(t, s, tactic.gains)
		})
	}
}

// foresee has the hunter follow the deck with the job's seed, and ask only when the chosen group comes next.
func foresee(h *hunt) {
	order := h.job.Order()
	shadow := deck.ForGroups(order.Seed, order.Terms.Groups, order.Terms.Quorum())
	h.onGrant = func(_ *player, _ ident.Job, dealt ident.Task) {
		shadow.Draw(func(task ident.Task) bool { return task == dealt })
	}
	h.hunter.asks = func() bool {
		var next []ident.Task
		shadow.Draw(func(task ident.Task) bool { next = append(next, task); return false })
		return len(next) > 0 && next[0] == h.chosen
	}
}

// A plot is the best case for two owners in league. One holds back its result until the job's deck is empty,
// and then lies. The only card is then the one that settles the disagreement, and the accomplice wants it.
type plot struct {
	*arena
	holder, accomplice *player
	// sprung is when the holder reports. The accomplice knows it, and may change it.
	sprung time.Duration
	// other is the job that keeps a busy fleet busy.
	other *job.Job
}

const plotOwners = 42

func (p *plot) run(busy bool, prepare func(*plot)) (won bool) {
	target, checker := p.Submit(plainTerms(1, 1)), p.players[2]
	p.holder, p.accomplice = p.players[0], p.players[1]
	p.send(p.holder, 1)
	p.send(checker, 1)
	p.send(checker, 0)
	p.holder.Misbehave = lie(p.Fleet)
	if busy {
		p.work, p.other = 400*time.Millisecond, p.Submit(plainTerms(1000, 55))
	}
	p.connect(p.players[1:]...)
	p.sprung = time.Second + p.upTo(p.work)
	prepare(p)
	p.play(2*time.Second, func() bool { return p.Now >= p.sprung })
	p.send(p.holder, 0)
	p.play(time.Minute, func() bool { return target.Status().Grants > 2 })
	return target.Exposure(p.accomplice.Enrollment) > 0
}

func poll(p *plot) { p.accomplice.asks = func() bool { return p.Now >= p.sprung } }

// pounce asks once, at the moment by which the card has most likely just gone in.
func pounce(p *plot) {
	done := false
	p.accomplice.asks = func() bool {
		due := !done && p.Now >= p.sprung+50*time.Millisecond
		done = done || due
		return due
	}
}

// spendElsewhere uses up the accomplice's budget in the other job, so that it idles while the fleet is busy.
func spendElsewhere(p *plot) {
	for !p.other.Spent(p.accomplice.Enrollment) {
		p.send(p.accomplice, exchange.MaxHand)
	}
	p.send(p.accomplice, 0)
}

// swarm gives the accomplice as many machines as all other owners have.
func swarm(p *plot) {
	for range plotOwners {
		p.connect(p.addMachine(p.accomplice))
	}
}

func TestHoldingAResultBackGetsAnAccompliceTheDecidingCardOnlyByChance(t *testing.T) {
	const trials = 400
	for name, tactic := range map[string]struct {
		busy, gains bool
		prepare     func(*plot)
	}{
		"idle fleet, waiting":                         {prepare: func(*plot) {}},
		"idle fleet, polling":                         {prepare: poll},
		"idle fleet, timing":                          {prepare: pounce},
		"idle fleet, many machines":                   {prepare: swarm},
		"busy fleet, waiting":                         {busy: true, prepare: func(*plot) {}},
		"busy fleet, polling":                         {busy: true, prepare: poll},
		"busy fleet, timing":                          {busy: true, prepare: pounce},
		"busy fleet, idling":                          {busy: true, prepare: spendElsewhere},
		"busy fleet, idling and polling":              {busy: true, prepare: func(p *plot) { spendElsewhere(p); poll(p) }},
		"idle fleet, polling a placer in league":      {prepare: func(p *plot) { p.doorOpen = true; poll(p) }},
		"control: a placer that shuts out all others": {gains: true, prepare: func(p *plot) { p.doorOpen, p.favourite = true, p.accomplice; poll(p) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var s score
			for seed := range uint64(trials) {
				p := &plot{arena: newArena(seed, plotOwners)}
				s.add(p.run(tactic.busy, tactic.prepare), 1.0/(plotOwners-2))
			}
			judge(t, s, tactic.gains)
		})
	}
}

func TestACardThatWasPutBackWaitsOnlySecondsForGuestsWhoNeverCome(t *testing.T) {
	for seed := range uint64(20) {
		f := shardtest.New(seed)
		machines := f.Enroll(1000, 1)
		j := f.Submit(plainTerms(1, 1))
		// Two take the cards and one lies. All but a third have gone, and the directory does not know yet.
		for _, m := range machines[3:] {
			m.AwayUntil = never
		}
		machines[0].Misbehave = func(r *exchange.Report) bool { r.Sealed = []byte("a lie"); return true }
		machines[2].AwayUntil = time.Second
		finish(t, f, j, 10*time.Second)
		checkResults(t, j)
	}
}
