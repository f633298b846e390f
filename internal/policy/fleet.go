package policy

import (
	"math/rand/v2"
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

const (
	// A machine is compared with the score, and the pace, that one in bestOneIn of the fleet beat.
	// Those are found in a sample of sampleSize, in which each machine counts once, since bad machines ask most.
	bestOneIn  = 4
	sampleSize = 256
)

// A fleet is what the shard knows of owners and their machines, and the time by which they are judged.
type fleet struct {
	census
	now    Moment
	random *rand.Rand

	machines []machine
	// enrolled lists, by enrollment, the machines that have come to this shard.
	enrolled [][]ident.Machine

	// Until crowdedUntil some placer has lately said that input waits, so silence and time prove nothing. That holds for all machines,
	// since the word of the placer that is worst off waits in the same queue as their letters.
	crowdedUntil Moment
	// expectedUntil is the latest of any holding's.
	expectedUntil Moment
	// mostUnheard is the answer of areMostUnheard until heardUntil.
	mostUnheard bool
	heardUntil  Moment
	// unsureAt is when the directory last could not have told of an outage: it was silent, or its leader was new.
	unsureAt Moment

	sampledAt             Moment
	usualScore, quickPace float32
}

func (f *fleet) isCrowded() bool { return f.now < f.crowdedUntil }

func (f *fleet) meet(id ident.Machine, e ident.Enrollment) *machine {
	f.machines = roster.Grow(f.machines, id)
	m := &f.machines[id]
	if m.enrollment != e {
		m.enrollment, m.cores, m.pace, m.heardAt = e, 1, 1, f.now
		f.enrolled = roster.Grow(f.enrolled, e)
		f.enrolled[e] = append(f.enrolled[e], id)
	}
	return m
}

// anyMachine reports whether one of an owner's machines passes a test. If none has come to this shard, a plain one stands in.
func (f *fleet) anyMachine(owner ident.Enrollment, test func(*machine) bool) bool {
	met := false
	return f.anyMet(owner, func(id ident.Machine) bool {
		met = true
		return test(&f.machines[id])
	}) || !met && test(&stranger)
}

// isKeptAway reports whether an owner is unreachable for a suspension: its own, or that of a machine that has come to this shard.
func (f *fleet) isKeptAway(owner ident.Enrollment) bool {
	return f.isSuspended(owner) || !f.isThere(owner) && f.anyMet(owner, func(id ident.Machine) bool { return f.suspendedMachines[id] })
}

// anyMet reports whether one of an owner's machines that have come to this shard passes a test.
func (f *fleet) anyMet(owner ident.Enrollment, test func(ident.Machine) bool) bool {
	return f.anyEnrollment(owner, func(e ident.Enrollment) bool {
		return int(e) < len(f.enrolled) && slices.ContainsFunc(f.enrolled[e], test)
	})
}

func (f *fleet) someMachine(e ident.Enrollment) *machine {
	if int(e) >= len(f.enrolled) || len(f.enrolled[e]) == 0 {
		return &stranger
	}
	return &f.machines[f.enrolled[e][f.random.IntN(len(f.enrolled[e]))]]
}

var stranger = machine{cores: 1, pace: 1}

// excess is how much worse a machine scores than the better part of the fleet.
// A broken function, or a fleet that all slips, moves that part too, and so counts against nobody.
func (f *fleet) excess(m *machine) float32 { return max(0, m.score.at(f.now)-f.usualScore) }

func (f *fleet) restLeft(m *machine) Moment { return max(0, m.score.restsUntil(f.usualScore)-f.now) }

// isSilent reports whether a machine that holds work has stopped saying so.
func (f *fleet) isSilent(m *machine) bool { return m.gone || f.now-m.heardAt > silentAfter }

func (f *fleet) hasLatelyBid(m *machine) bool { return m.bidUntil > 0 && f.now < m.bidUntil+LostAfter }

// isUnheard reports whether the shard has no sign of an owner. That shows something only if it has been called.
func (f *fleet) isUnheard(e ident.Enrollment) bool {
	return !f.anyMachine(e, func(m *machine) bool { return f.hasLatelyBid(m) || f.restLeft(m) > 0 || m.isAwaited() })
}

// areMostUnheard reports whether it would be an outage if those who are unheard were unreachable, as they are when they reach only the directory.
// Whoever waits for that to end must call the roll.
func (f *fleet) areMostUnheard() bool {
	if f.now >= f.heardUntil {
		heard := 0
		for _, e := range f.reachable {
			if !f.isUnheard(e) {
				heard++
			}
		}
		f.mostUnheard, f.heardUntil = heard < len(f.reachable) && 2*heard <= len(f.known), f.now+f.passEvery()
	}
	return f.mostUnheard
}

// isReady reports whether, for all that the shard knows, a machine would take up a task of a job now.
func (f *fleet) isReady(m *machine, j *liveJob) bool {
	return m.fits(j) && !m.gone && f.restLeft(m) == 0 && m.doubtful() < m.cores && !m.hasDisowned() && !f.isStuck(m)
}

// isStuck reports whether a further task might wait long on a machine, because each of its cores has one that it should have reported on.
// A report is due when the machine runs out of work, or a result has waited its longest.
func (f *fleet) isStuck(m *machine) bool {
	gathering := min(m.waitForCore(m.load()), exchange.ResultsWait)
	return m.cores <= m.count(func(h *holding) bool {
		due := h.startedAt() + h.inputDelay + h.queuedFor + h.job.longTask(m.pace) + gathering
		return h.stage != writtenOff && !h.neglected && h.job.timed() && f.now > due+beat
	})
}

func (f *fleet) sample() {
	if f.now < f.sampledAt+beat {
		return
	}
	f.sampledAt = f.now
	var scores, paces []float32
	for i := range min(sampleSize, len(f.machines)) {
		if len(f.machines) > sampleSize {
			i = f.random.IntN(len(f.machines))
		}
		m := &f.machines[i]
		if m.confirmed > 0 || m.score.faults > 0 {
			scores = append(scores, m.score.at(f.now))
		}
		if m.confirmed > 0 {
			paces = append(paces, m.pace)
		}
	}
	f.usualScore, f.quickPace = amongBest(scores, 0), amongBest(paces, 1)
}

func amongBest(values []float32, ifNone float32) float32 {
	if len(values) == 0 {
		return ifNone
	}
	slices.Sort(values)
	return values[len(values)/bestOneIn]
}
