package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"capline/internal/ledger/replica/replicasim"
)

// A storm is a timeline of faults and their undoing. All of it is drawn before any happens, so the seed alone fixes it.
type storm struct {
	*world
	dice  *rand.Rand
	steps []step
}

type step struct {
	at time.Duration
	do func()
}

// A fault befalls one program, and returns its undoing.
type fault func(*program) (undo func())

func (s *storm) at(at time.Duration, do func()) { s.steps = append(s.steps, step{at, do}) }

// run returns once every fault has been undone.
func (s *storm) run() {
	slices.SortStableFunc(s.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	began := time.Now()
	for _, step := range s.steps {
		time.Sleep(time.Until(began.Add(step.at)))
		step.do()
	}
	time.Sleep(time.Until(began.Add(s.plan.storm)))
}

func (w *world) newStorm() *storm {
	s := &storm{world: w, dice: w.plan.dice(streamFaults)}
	if w.plan.overload {
		s.overloadPlacers()
		return s
	}
	if w.plan.witnessed {
		go w.vouchWhenAsked()
	}
	// Each run leaves out some kinds, so that the others are not always masked by them.
	kinds := slices.DeleteFunc(s.kinds(), func(func(time.Duration)) bool { return s.dice.IntN(3) == 0 })
	gap := pick(s.dice, time.Second, 2*time.Second, 4*time.Second)
	for at := between(s.dice, 0, gap); at < w.plan.storm && len(kinds) > 0; at += between(s.dice, 0, gap) {
		pick(s.dice, kinds...)(at)
	}
	switch at := between(s.dice, 0, w.plan.storm); w.plan.ending {
	case someGone:
		s.inflict(at, "power lost", s.ledgers, s.cutPower)
		s.at(at, func() {
			for _, p := range s.ledgers[:w.plan.frail] {
				s.note("gone for good", p.name)
				s.cutPower(p)
			}
		})
	case allRolledBack:
		s.at(at, w.copyAllDisks)
	case allRestored:
		s.at(at, func() { w.backingUp.Go(w.backUp) })
	case allReturn:
	}
	return s
}

func (s *storm) kinds() []func(at time.Duration) {
	one := func(among []*program) []*program { return []*program{pick(s.dice, among...)} }
	some := func(among []*program) (chosen []*program) {
		for _, i := range s.dice.Perm(len(among))[:1+s.dice.IntN(len(among))] {
			chosen = append(chosen, among[i])
		}
		return chosen
	}
	kind := func(name string, choose func([]*program) []*program, among []*program, f fault) func(time.Duration) {
		return func(at time.Duration) { s.inflict(at, name, choose(among), f) }
	}
	var machines []*program
	for _, m := range s.machines {
		if !m.reserve {
			machines = append(machines, m.program)
		}
	}
	servers, frail := s.servers(), s.ledgers[:s.plan.frail]
	isolate := s.raise(func(h *host) []*int { return []*int{&h.isolated} })
	kinds := []func(time.Duration){
		kind("killed", one, servers, kill), kind("killed", some, servers, kill), kind("stopped", one, servers, stop),
		kind("power lost", one, s.ledgers, s.cutPower), kind("power lost", some, servers, s.cutPower),
		kind("isolated", one, servers, isolate), kind("cut from the other ledgers", one, s.ledgers, s.cutFromLedgers), s.partition,
		kind("paused", one, servers, s.raise(func(h *host) []*int { return []*int{&h.isolated, &h.storeHangs, &h.stalledDisk} })),
		kind("disk stalled", some, s.ledgers, s.raise(func(h *host) []*int { return []*int{&h.stalledDisk} })),
		kind("congested", some, servers, s.raise(func(h *host) []*int { return []*int{&h.congested} })),
		kind("connections reset", some, servers, s.resetConnections),
		kind("store fails", some, servers, s.raise(func(h *host) []*int { return []*int{&h.storeFails} })),
		kind("store hangs", some, servers, s.raise(func(h *host) []*int { return []*int{&h.storeHangs} })),
		kind("store loses messages", some, servers, s.raise(func(h *host) []*int { return []*int{&h.storeFlaky} })),
		s.refusePrefix,
		func(at time.Duration) {
			s.inflict(at, "clock wrong", []*program{s.dreamer()}, s.setClock(pick(s.dice, clockErrors...)))
		},
		kind("wiped", one, frail, s.wipe), func(at time.Duration) { s.rollBack(at, pick(s.dice, frail...)) },
		kind("machine rebooted", some, machines, stop), kind("machine cut off", some, machines, isolate),
	}
	if s.plan.witnessed {
		kinds = append(kinds, s.witnessKinds()...)
	}
	return kinds
}

// during schedules a fault that is over by the storm's end.
func (s *storm) during(at time.Duration, name, whom string, do func() (undo func())) {
	until := min(at+between(s.dice, 0, pick(s.dice, 100*time.Millisecond, time.Second, 5*time.Second)), s.plan.storm)
	var undo func()
	s.at(at, func() {
		s.note(name, fmt.Sprintf("%s, for %v", whom, (until-at).Round(time.Millisecond)))
		undo = do()
	})
	s.at(until, func() { undo() })
}

func (s *storm) inflict(at time.Duration, name string, victims []*program, f fault) {
	s.during(at, name, namesOf(victims), func() func() {
		var undos []func()
		for _, p := range victims {
			undos = append(undos, f(p))
		}
		return inTurn(undos...)
	})
}

func inTurn(calls ...func()) func() {
	return func() {
		for _, call := range calls {
			call()
		}
	}
}

func namesOf(programs []*program) string {
	names := make([]string, len(programs))
	for i, p := range programs {
		names[i] = p.name
	}
	return strings.Join(names, " ")
}

func kill(p *program) func() {
	p.kill()
	return p.keepDown()
}

// stop lets a ledger hand over what it leads, for as long as the fault lasts.
func stop(p *program) func() {
	p.stop()
	return p.keepDown()
}

// raise returns the fault of adding one to some of a host's counts.
func (w *world) raise(counts func(*host) []*int) fault {
	return func(p *program) func() {
		return w.network.impose(func(n int) {
			for _, count := range counts(p.host) {
				*count += n
			}
		})
	}
}

// cutPower loses what is on its way, and leaves peers to hear nothing until the host is back.
func (w *world) cutPower(p *program) func() {
	w.network.reset(p.host, 1)
	undo := inTurn(w.raise(func(h *host) []*int { return []*int{&h.isolated} })(p), kill(p))
	if p.volume != nil {
		p.volume.disk.LosePower()
	}
	return undo
}

func (w *world) resetConnections(p *program) func() {
	reset := func() { w.network.reset(p.host, 0.5) }
	reset()
	return reset
}

func (w *world) swapVolume(p *program, v *volume) func() {
	undo := kill(p)
	p.volume = v
	return undo
}

func (w *world) wipe(p *program) func() {
	return w.swapVolume(p, &volume{replicasim.NewDisk(w.plan.seed), w.newFolder()})
}

func (s *storm) rollBack(at time.Duration, p *program) {
	var old *volume
	s.at(between(s.dice, 0, at), func() { old = s.copyVolume(p.volume) })
	s.inflict(at, "rolled back", []*program{p}, func(p *program) func() { return s.swapVolume(p, old) })
}

func (s *storm) refusePrefix(at time.Duration) {
	r := refusal{pick(s.dice, prefixes...), s.dice.IntN(3) == 0}
	s.during(at, "store refuses a prefix", fmt.Sprintf("%+v", r), func() func() { return s.refuse(r) })
}

// partition cuts a third of the ways between servers, or all between two sides.
func (s *storm) partition(at time.Duration) {
	var cuts [][2]*host
	var names []string
	servers, sides, bySide := s.servers(), s.dice.Uint64(), s.dice.IntN(2) == 0
	for i, from := range servers {
		for j, to := range servers {
			if bySide && sides>>i&1 != sides>>j&1 || !bySide && i != j && s.dice.IntN(3) == 0 {
				cuts, names = append(cuts, [2]*host{from.host, to.host}), append(names, from.name+">"+to.name)
			}
		}
	}
	s.during(at, "partition", strings.Join(names, " "), func() func() { return s.network.cut(cuts) })
}

// cutFromLedgers leaves a leader with its placers and the store, so that it is still asked for keys.
func (w *world) cutFromLedgers(p *program) func() {
	var cuts [][2]*host
	for _, other := range w.ledgers {
		if other != p {
			cuts = append(cuts, [2]*host{p.host, other.host}, [2]*host{other.host, p.host})
		}
	}
	return w.network.cut(cuts)
}
