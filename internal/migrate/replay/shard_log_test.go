package replay

import (
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// stormSeeds were picked from 700 as the few that notice the most planted changes.
var stormSeeds = []uint64{52, 162, 177, 213, 216, 312, 445, 501, 525, 629, 630, 647, 653, 681}

// storm has machines lie, fail, hoard, pause and reboot, and owners merge, under two jobs on random terms.
func storm(s stage) {
	s.pace(200*time.Millisecond, time.Duration(50+s.Rand.IntN(1500))*time.Millisecond)
	for i := range 2 {
		groups := 4 + s.Rand.Uint32N(1<<(3+s.Rand.IntN(4)))
		terms := shardtest.Terms(groups, max(1, groups/(1+s.Rand.Uint32N(6))))
		terms.Checks, terms.Combine, terms.Weight = 1+s.Rand.Uint32N(4)/3, s.Rand.IntN(4) > 0, 0.5+float64(s.Rand.IntN(3))
		terms.MergeMargin = min(s.Rand.Uint32N(3), terms.Cap)
		for n := terms.Plan(0).OwnersNeeded + s.Rand.IntN(4<<s.Rand.IntN(5)); i == 0 && n > 0; n-- {
			s.Enroll(1, 1+s.Rand.IntN(1<<s.Rand.IntN(3)))
		}
		s.Submit(terms)
	}
	for range s.Rand.IntN(12) {
		s.RunFor(time.Duration(s.Rand.IntN(3000)) * time.Millisecond)
		s.mishap(pick(s.Rand, s.Machines...), pick(s.Rand, s.Machines...))
	}
	s.Storm(10 * time.Second)
}

func (s stage) mishap(m, other *shardtest.Machine) {
	switch s.Rand.IntN(10) {
	case 0:
		s.Bar(m.Enrollment)
	case 1:
		s.tell(feed.Update{Machines: []feed.Machine{{ID: m.ID, Barred: true}}})
	case 2:
		m.AwayUntil = forever
		s.SetPresence(m.Enrollment, roster.Seen)
	case 3, 4:
		away(s.Machines[:m.ID], s.Now+time.Duration(s.Rand.IntN(15))*time.Second)
	case 5:
		s.misbehave(s.Machines[m.ID:], pick(s.Rand, s.lie, crash, disown), 2)
	case 6:
		s.misbehave(s.Machines, func(r *exchange.Report) bool { return r.Task > 2 || crash(r) }, 1)
	default:
		s.Merge(m.Enrollment, other.Enrollment, pick(s.Rand, s.Machines...).Enrollment)
	}
}

// scenes reach the rules that a short storm seldom does.
var scenes = map[string]func(stage){
	"a large deck of tiny tasks, with slips": func(s stage) {
		s.pace(20*time.Millisecond, time.Millisecond)
		s.misbehave(s.Enroll(40, 1), func(r *exchange.Report) bool {
			return pick(s.Rand, s.lie, crash, hoard)(r)
		}, 30)
		s.run(s.Submit(shardtest.Terms(540, 300)), time.Minute)
	},
	"slow machines at the end of long tasks": func(s stage) {
		s.pace(200*time.Millisecond, time.Second)
		for _, m := range s.Enroll(16, 1) {
			m.Speed = 0.3 + 2*s.Rand.Float64()
		}
		s.run(s.Submit(shardtest.Terms(180, 180)), time.Hour)
	},
	"a pause in a tight fleet": func(s stage) {
		s.pace(500*time.Millisecond, 2*time.Second)
		s.Enroll(19, 2)
		j := s.Submit(shardtest.Terms(60, 15))
		s.RunFor(6 * time.Second)
		for _, m := range s.Machines[:11] {
			m.AwayUntil = s.Now + pick(s.Rand, 20*time.Second, 90*time.Second, 200*time.Second)
		}
		s.run(j, time.Hour)
	},
	"owners who go away and come back": func(s stage) {
		s.pace(500*time.Millisecond, time.Second)
		j := s.Submit(shardtest.Terms(40, 20))
		s.RunFor(time.Second)
		s.Enroll(22, 1)
		for _, presence := range []roster.Presence{roster.Seen, roster.Absent, roster.Reachable} {
			s.RunFor(2 * time.Second)
			for _, m := range s.Machines[4:] {
				if s.SetPresence(m.Enrollment, presence); presence != roster.Reachable {
					m.AwayUntil = s.Now + 40*time.Second
				}
			}
			s.RunFor(15 * time.Second)
		}
		s.run(j, time.Hour)
	},
	"a lift when owners fall silent": func(s stage) {
		s.Enroll(20, 1)
		j := s.Submit(shardtest.Terms(20, 10))
		for _, m := range s.Machines[12:] {
			m.AwayUntil = forever
			s.SetPresence(m.Enrollment, roster.Seen)
		}
		s.run(j, time.Minute)
	},
	"a function that always fails":      func(s stage) { s.broken(20, 30, crash) },
	"a function that never agrees":      func(s stage) { s.broken(14, 60, s.lie) },
	"a failing job in a tiny fleet":     func(s stage) { s.broken(4, 12, crash) },
	"a poison task":                     func(s stage) { s.broken(40, 10, func(r *exchange.Report) bool { return r.Task != 6 || crash(r) }) },
	"a task that everybody gives back":  func(s stage) { s.broken(30, 4, func(r *exchange.Report) bool { return r.Task != 2 }) },
	"combines that fail until split":    failingCombines,
	"a poison task in a proven fleet":   provenFleet,
	"a persistent liar, and its return": persistentLiar,
	"an overrun, and later merges":      overrun,
	"a plot that a merge uncovers":      plot,
	"merges over late reports":          lateMerges,
	"combines that nobody may take":     func(s stage) { stuckCombines(s, 0) },
	"combines that one owner may take":  func(s stage) { stuckCombines(s, 1) },
	"cards that lie for minutes": func(s stage) {
		s.Step = 2 * time.Second
		away(s.Enroll(4, 1), 200*time.Second)
		s.run(s.Submit(shardtest.Terms(2, 2)), time.Hour)
	},
	"a liar at the last task": func(s stage) {
		s.pace(250*time.Millisecond, time.Second)
		s.misbehave(s.Enroll(30, 1), s.lie, 2)
		away(s.Machines[12:], forever)
		s.run(s.Submit(shardtest.Terms(6, 6)), time.Minute)
	},
	"a liar at the last of quick tasks": func(s stage) {
		s.misbehave(s.Enroll(40, 1), s.lie, 2)
		away(s.Machines[9:], forever)
		s.run(s.Submit(shardtest.Terms(4, 4)), 20*time.Second)
	},
	"a job that everybody gives back": func(s stage) {
		s.Step = 4 * time.Second
		s.misbehave(s.Enroll(26, 2), disown, 1)
		s.run(s.Submit(shardtest.Terms(10, 10)), 20*time.Minute)
	},
	"more hands than a job's times are averaged over": func(s stage) {
		s.Step, s.Work = time.Second, func(id ident.Task) time.Duration { return time.Duration(3+id%3) * time.Second }
		s.Enroll(24, 1)
		s.run(s.Submit(shardtest.Terms(140, 140)), time.Hour)
	},
	"large results": func(s stage) {
		s.misbehave(s.Enroll(4, 1), func(r *exchange.Report) bool { r.Sealed = append(r.Sealed, make([]byte, 4000)...); return true }, 1)
		s.run(s.Submit(shardtest.Terms(24, 24)), time.Minute)
	},
	"owners who come one at a time":    oneAtATime,
	"lost attempts, reported late":     lostAttempts,
	"a first hand that takes minutes":  slowStart,
	"cores, repeats, bars and outages": unruly,
}

func (s stage) broken(owners int, groups uint32, how func(*exchange.Report) bool) {
	s.Step = 250 * time.Millisecond
	s.misbehave(s.Enroll(owners, 1), how, 1)
	s.run(s.Submit(shardtest.Terms(groups, groups)), 90*time.Second)
}

func failingCombines(s stage) {
	s.Step = 200 * time.Millisecond
	s.Enroll(50, 1)
	j := s.Submit(shardtest.Terms(24, 24))
	s.misbehave(s.Machines, func(r *exchange.Report) bool {
		return !r.Task.IsCombine() || j.FanIn(r.Task) == 1 || pick(s.Rand, crash, crash, s.lie, hoard)(r)
	}, 1)
	s.run(j, time.Minute)
}

func provenFleet(s stage) {
	s.pace(250*time.Millisecond, 500*time.Millisecond)
	s.Enroll(20, 1)
	s.run(s.Submit(shardtest.Terms(20, 20)), time.Minute)
	s.misbehave(s.Machines, func(r *exchange.Report) bool { return r.Task != 6 || crash(r) }, 1)
	s.misbehave(s.Enroll(4, 2), crash, 1)
	s.run(s.Submit(shardtest.Terms(12, 12)), 3*time.Minute)
}

func persistentLiar(s stage) {
	s.pace(time.Second, 3*time.Second)
	s.Enroll(7, 1)
	for i, vice := range []func(*exchange.Report) bool{s.lie, crash, hoard} {
		s.misbehave(s.Machines[i:i+1], vice, 1)
	}
	terms := shardtest.Terms(400, 400)
	terms.Combine = false
	j := s.Submit(terms)
	s.run(j, 200*time.Second)
	for _, m := range s.Machines {
		m.Misbehave = nil
	}
	s.run(j, time.Hour)
}

func overrun(s stage) {
	s.Enroll(3, 8)
	s.Enroll(34, 1)
	terms := shardtest.Terms(60, 12)
	terms.MergeMargin = 1
	j := s.Submit(terms)
	s.RunUntil(time.Minute, func() bool { return j.Spent(1) && j.Spent(2) })
	s.Merge(1, 2)
	s.Apply(shard.AppendResume(nil, j.Order().ID, j.Status().Notice+1))
	s.RunFor(time.Second)
	s.run(j, time.Second)
	s.Merge(2, s.Enroll(1, 1)[0].Enrollment)
	s.Merge(2, 3)
	s.run(j, time.Minute)
	s.Merge(4, 5, 6, 7, 8, 9, 10, 11, 12)
}

func plot(s stage) {
	s.Enroll(14, 1)
	s.misbehave(s.Machines[:6], func(r *exchange.Report) bool { r.Sealed = []byte("plot"); return true }, 1)
	j := s.Submit(shardtest.Terms(30, 30))
	s.RunUntil(time.Minute, func() bool { return j.Status().Accepted > 20 })
	s.Merge(1, 2, 3, 4, 5, 6)
	s.run(j, time.Minute)
}

// lateMerges finds results in doubt while attempts at them are still out, and then too few owners to confirm them.
func lateMerges(s stage) {
	s.Step = 500 * time.Millisecond
	s.Enroll(1, 1)
	s.Merge(1, s.Enroll(1, 1)[0].Enrollment)
	s.Enroll(7, 1)
	j := s.Submit(shardtest.Terms(24, 24))
	s.RunFor(2 * time.Second)
	for _, m := range s.Machines[:4] {
		m.AwayUntil = s.Now + pick(s.Rand, 9*time.Second, 14*time.Second)
	}
	s.RunFor(12 * time.Second)
	s.Merge(3, 5, 6)
	s.Merge(4, 7)
	s.misbehave(s.Machines, crash, 1)
	s.run(j, time.Minute)
}

// stuckCombines leaves wide combines to owners who have little room, or have read one of their inputs.
func stuckCombines(s stage, newcomers int) {
	s.Step = 200 * time.Millisecond
	s.Enroll(64, 1)
	away(s.Machines[8:], forever)
	j := s.Submit(shardtest.Terms(40, 40))
	s.RunFor(1600 * time.Millisecond)
	s.Merge(1, 2)
	s.Enroll(newcomers, 1)
	s.run(j, time.Minute)
}

// oneAtATime leaves an owner a large deck of which it has read nearly all, and the next ones whole hands of combines.
func oneAtATime(s stage) {
	s.pace(200*time.Millisecond, time.Millisecond)
	away(s.Enroll(160, 1), forever)
	terms := shardtest.Terms(1200, 1200)
	terms.MergeMargin = 1
	s.Submit(terms)
	for _, m := range s.Machines[:4] {
		m.AwayUntil = 0
		s.RunFor(12 * time.Second)
	}
}

// lostAttempts has cards put back in a deck that is still large, and then withdrawn.
func lostAttempts(s stage) {
	s.pace(time.Second, 10*time.Second)
	s.Enroll(14, 1)
	j := s.Submit(shardtest.Terms(130, 130))
	s.RunFor(2 * time.Second)
	for i, m := range s.Machines[2:] {
		m.AwayUntil = time.Duration(155+4*i) * time.Second
	}
	s.run(j, 230*time.Second)
}

// slowStart has deadlines pass before any hand is back, and then one task whose readers all fall silent.
func slowStart(s stage) {
	s.Step = time.Second
	s.Work = func(id ident.Task) time.Duration {
		if s.Now < 10*time.Second {
			return 170 * time.Second
		} else if id == 2 {
			return forever
		}
		return time.Second
	}
	s.Enroll(6, 1)
	j := s.Submit(shardtest.Terms(3, 3))
	s.RunFor(165 * time.Second)
	s.Enroll(12, 1)
	s.run(j, 150*time.Second)
}
