package sim

import (
	"time"

	"capline/internal/lab/drill/scenario"
)

// An overloaded host gets through overloadedRate bytes a second, which is a fraction of what the fleet asks of a placer.
const overloadedRate = 6 << 10

// backlog is how long a message of so many bytes waits behind the others of an overloaded host.
func (h *host) backlog(bytes int) time.Duration {
	if h.overloaded == 0 {
		return 0
	}
	h.busyUntil = time.Now().Add(max(0, time.Until(h.busyUntil)) + time.Duration(bytes)*time.Second/overloadedRate)
	return time.Until(h.busyUntil)
}

// onlyOverload makes a plan in which sound machines meet no fault but overloaded placers, so that any waste is the overload's.
func (p *plan) onlyOverload() {
	p.overload, p.storm, p.ending, p.clockOff = true, 30*time.Second, allReturn, 0
	sound := p.file.Fleet[0]
	sound.Replay, sound.Owners = 0, 24
	p.file.Fleet = []scenario.OwnerClass{sound}
	for i := range p.file.Jobs {
		p.file.Jobs[i].Cap = 1
	}
	p.file.Jobs[0].Groups = scenario.Exactly(300)
}

func (s *storm) overloadPlacers() {
	var undo []func()
	s.at(time.Second, func() {
		s.note("overloaded", namesOf(s.placers))
		for _, p := range s.placers {
			undo = append(undo, s.raise(func(h *host) []*int { return []*int{&h.overloaded} })(p))
		}
	})
	s.at(s.plan.storm, func() { inTurn(undo...)() })
}

// The counts of all keys and grants in runs that met only an overload.
const overloadKeys, overloadGrants = "keys in overloads", "grants in overloads"

// judgeWaste holds an overload to costing only time: few copies, and next to no key again for a machine that had it, or that keeps missing it.
func (w *world) judgeWaste() {
	var keys, grants, needless, dealt, needed int64
	for _, j := range w.jobs {
		quorum := int64(j.Terms.Quorum())
		cards := int64(j.Terms.Groups) * quorum
		if distinct := j.groupKeys.Load() - (j.keys.Load() - j.grants); distinct > cards+cards/20+quorum {
			w.failf("%s: overload: %d groups were dealt, where %d would do", j.Name, distinct, cards)
		}
		keys, grants, needed = keys+j.keys.Load(), grants+j.grants, needed+cards
		j.mu.Lock()
		for key, times := range j.taken {
			needless += times - 1
			if !key.task.IsCombine() {
				dealt += times
			}
		}
		for _, times := range j.missed {
			needless += times - 1
		}
		j.mu.Unlock()
	}
	w.count("runs that met only an overload", 1)
	w.count(overloadKeys, int(keys))
	w.count(overloadGrants, int(grants))
	if needless*100 > grants {
		w.failf("overload: in %d grants, machines got %d keys that they had, or missed a second time", grants, needless)
	}
	if keys*100 > grants*105 {
		w.failf("overload: %d grants took %d keys", grants, keys)
	}
	if dealt*100 > needed*105 {
		w.failf("overload: %d groups were dealt, where %d would do", dealt, needed)
	}
}
