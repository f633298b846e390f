package policy_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/ident"
)

// away keeps machines from asking while a condition holds.
func away(f *fleet, machines []*machine, is bool) {
	for _, m := range machines {
		if m.awayUntil = 0; is {
			m.awayUntil = f.now + time.Hour
		}
	}
}

// The attacker knows the order of the groups and where the window is. It has far more cores than it can use, saves its
// allowance, and asks with all of them from the moment that a stretch of chosen groups enters the window.
func TestTimingTheWindowAtMostDoublesTheChanceOfAChosenGroup(t *testing.T) {
	t.Parallel()
	const groups, limit, chosen, attackers = 40_000, 400, 200, 20
	for name, lasts := range map[string]uint32{"a burst": 2 * chosen, "from then on": groups} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var hits, trials float64
			for seed := range uint64(4) {
				f := newFleet(t, seed)
				f.takes(time.Second, 4*time.Second)
				f.enroll(1000, 1)
				spies := haste(f.enroll(attackers, 8))
				f.vary(spies, [2]int{32, 32}, [2]float64{1, 1})
				away(f, spies, true)
				first := 10_000 + f.random.Uint32N(10_000)
				f.granted = func(m *machine, g *kernel.Grant) {
					if task := g.Held().Task; m.hasty && !task.IsCombine() && task.Index()-first < chosen {
						hits++
					}
				}
				j := f.submit(terms(groups, 2*limit))
				f.runUntil(time.Hour, func() bool {
					_, frontier := j.Window()
					away(f, spies, frontier < first+chosen/2 || frontier-first > lasts)
					for _, m := range spies {
						m.restUntil = 0
					}
					return j.Ended()
				})
				trials += attackers * chosen
			}
			fair := trials * limit / groups
			t.Logf("%.0f of the chosen groups, where a whole deck gives %.0f: %.2f times", hits, fair, hits/fair)
			if hits > 2*fair+2*math.Sqrt(2*fair) || hits < fair/2 {
				t.Errorf("the attackers got %.0f chosen groups, where a whole deck gives %.0f", hits, fair)
			}
		})
	}
}

// Two owners burst together, again and again, each time that their allowances are full.
func TestTwoOwnersWhoTimeTheWindowShareAtMostTwiceTheFairNumberOfGroups(t *testing.T) {
	t.Parallel()
	const groups, limit = 40_000, 2000
	var shared, jobs float64
	for seed := range uint64(4) {
		f := newFleet(t, seed)
		f.takes(time.Second, 4*time.Second)
		f.enroll(500, 1)
		pair := haste(f.enroll(2, 8))
		f.vary(pair, [2]int{32, 32}, [2]float64{1, 1})
		readers := map[ident.Task]int{}
		f.granted = func(m *machine, g *kernel.Grant) {
			if task := g.Held().Task; m.hasty && !task.IsCombine() {
				if readers[task]++; readers[task] == 2 {
					shared++
				}
			}
		}
		j := f.submit(terms(groups, 2*limit))
		f.runUntil(time.Hour, func() bool {
			cards, frontier := j.Window()
			away(f, pair, 2*frontier%max(1, cards) > cards/8)
			for _, m := range pair {
				m.restUntil = 0
			}
			return j.Ended()
		})
		jobs++
	}
	// With one deck, each of the first owner's groups has one other card, which is the second's with a chance of limit in 2 × groups.
	fair := jobs * limit * limit / (2 * groups)
	t.Logf("they shared %.0f groups, where a whole deck gives %.0f: %.2f times", shared, fair, shared/fair)
	if shared > 2*fair || shared < fair/4 {
		t.Errorf("they shared %.0f groups, where a whole deck gives %.0f", shared, fair)
	}
}

// The pair never draw a group, and ask at every moment, with many machines, whenever only combines are to be had.
func TestTwoOwnersWhoTimeTheirArrivalGetACombineOnlyByChance(t *testing.T) {
	t.Parallel()
	const owners = 200
	var cards, theirs, both float64
	for seed := range uint64(16) {
		f := newFleet(t, seed)
		f.enroll(owners-2, 1)
		pair := haste(f.enroll(2, 50))
		readers := map[ident.Task]int{}
		f.granted = func(m *machine, g *kernel.Grant) {
			if task := g.Held().Task; task.IsCombine() {
				if cards++; m.hasty {
					if theirs, readers[task] = theirs+1, readers[task]+1; readers[task] == 2 {
						both++
					}
				}
			}
		}
		j := f.submit(terms(3000, 600))
		f.runUntil(time.Hour, func() bool {
			away(f, pair, j.FreshLeft() > 0)
			for _, m := range pair {
				m.insistent = true
			}
			return j.Ended()
		})
	}
	t.Logf("they got %.0f of %.0f cards, and both of %.0f combines", theirs, cards, both)
	if chance := cards * 2 / owners; theirs > chance+3*math.Sqrt(chance) || both > 1 {
		t.Errorf("they got %.0f of %.0f cards, and both of %.0f combines", theirs, cards, both)
	}
}

func TestTimingWinsNoCombineOfJobsWhoseTasksTakeNoTime(t *testing.T) {
	t.Parallel()
	const owners = 2000
	var cards, theirs float64
	for seed := range uint64(4) {
		f := newFleet(t, seed)
		f.takes(time.Millisecond, time.Millisecond)
		f.enroll(owners-2, 1)
		pair := haste(f.enroll(2, 50))
		f.granted = func(m *machine, g *kernel.Grant) {
			if g.Held().Task.IsCombine() {
				if cards++; m.hasty {
					theirs++
				}
			}
		}
		var jobs []*kernel.Job
		for range 8 {
			jobs = append(jobs, f.submit(terms(4000, 60)))
		}
		f.runUntil(time.Hour, func() bool {
			away(f, pair, jobs[0].FreshLeft() > 0)
			for _, m := range pair {
				m.insistent = true
			}
			return !slices.ContainsFunc(jobs, func(j *kernel.Job) bool { return !j.Ended() })
		})
	}
	if chance := cards * 2 / owners; theirs > chance+3*math.Sqrt(chance) || cards == 0 {
		t.Errorf("the pair got %.0f of %.0f cards", theirs, cards)
	}
}
