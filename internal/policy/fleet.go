package policy

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"capline/internal/base/running"
	"capline/internal/kernel/roster"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

const (
	// A machine is compared with the score that one in bestOneIn of the fleet beat.
	// That is found in a sample of sampleSize, in which each machine counts once, since bad machines ask most.
	bestOneIn  = 4
	sampleSize = 256
)

// A fleet is what the shard knows of owners and their machines, and the time by which they are judged.
type fleet struct {
	census
	now    Moment
	random *rand.Rand
	// jobs counts the shard's.
	jobs int

	// machines has those that have come to this shard, in that order. Their numbers have gaps, so places has, by number, one more than each one's index.
	machines []machine
	places   []uint32
	// mayHold goes with machines. It is set for every machine that holds a task, so that the watch need not load the others, which in a large fleet are most.
	mayHold []bool
	// enrolled lists, by enrollment, the machines that have come to this shard.
	enrolled [][]ident.Machine
	// left is set, by enrollment, from when a placer sees one of its machines go until any is heard of.
	left []bool
	// summons has the machines that placers are yet to be told of.
	summons wire.Summons

	overload
	// expectedUntil is the latest of any holding's.
	expectedUntil Moment
	// absence is how long, in seconds, the machines stayed away that came back to tasks which were lost or copied.
	absence running.Mean
	// unsureAt is when the directory last could not have told of an outage: it was silent, or its leader was new.
	unsureAt Moment

	sampledAt  Moment
	usualScore float32
	// scored has the machines of the sample that have a record.
	scored []ident.Machine
	// stranger stands for a machine that has not come. It has the median pace.
	stranger machine
	// briskPace is that which one owner in eight says that it beats, or zero while few have a pace.
	briskPace float32
	// slowPace is that which all but one owner in eight beat.
	slowPace float32
	rankings [2][2]ranking
	// sound is the answer of fewSound until soundUntil.
	sound      []ident.Enrollment
	soundUntil Moment
}

func (f *fleet) hasMet(id ident.Machine) bool { return int(id) < len(f.places) && f.places[id] != 0 }

// at returns a machine that the shard has met. It is valid until the next is met.
func (f *fleet) at(id ident.Machine) *machine { return &f.machines[f.places[id]-1] }

func (f *fleet) noteHolder(id ident.Machine) { f.mayHold[f.places[id]-1] = true }

func (f *fleet) meet(id ident.Machine, e ident.Enrollment) *machine {
	if !f.hasMet(id) {
		next := uint32(len(f.machines))
		f.machines, f.mayHold, f.places = roster.Grow(f.machines, next), roster.Grow(f.mayHold, next), roster.Grow(f.places, id)
		f.machines[next].id, f.places[id] = id, next+1
	}
	m := f.at(id)
	if int(e) < len(f.left) {
		f.left[e] = false
	}
	m.metAt = f.now
	if m.enrollment != e {
		m.enrollment, m.cores, m.pace, m.ownPace, m.heardAt = e, 1, f.stranger.pace, f.stranger.pace, f.now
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
		return test(f.at(id))
	}) || !met && test(&f.stranger)
}

// hasLeft goes by the placers' word, which comes two minutes before the directory's. It bears only on who is in a lot, and is called first.
func (f *fleet) hasLeft(e ident.Enrollment) bool {
	return int(e) < len(f.left) && f.left[e] && !f.anyMet(e, func(id ident.Machine) bool { return !f.at(id).gone })
}

// isKeptAway reports whether an owner is unreachable for a suspension: its own, or that of a machine that has come to this shard.
func (f *fleet) isKeptAway(owner ident.Enrollment) bool {
	return f.isSuspended(owner) || !f.isThere(owner) && f.anyMet(owner, func(id ident.Machine) bool { return f.suspendedMachines[id] })
}

// anyMet reports whether one of an owner's machines that have come to this shard passes a test.
func (f *fleet) anyMet(owner ident.Enrollment, test func(ident.Machine) bool) bool {
	return f.anyEnrollment(owner, func(e ident.Enrollment) bool {
		return int(e) < len(f.enrolled) && slices.ContainsFunc(f.enrolled[e], func(id ident.Machine) bool { return !f.isRetired(id) && test(id) })
	})
}

// isRetired reports whether a machine no longer counts as its owner's: it is revoked or has left, or has not come for as long as an owner stays known.
func (f *fleet) isRetired(id ident.Machine) bool {
	m := f.at(id)
	if _, barred := f.kernel.Seq(id); barred {
		return !f.unrevoked[id] && !m.isAwaited() && m.count(func(h *holding) bool { return f.now < h.expectedUntil }) == 0
	}
	return len(m.held) == 0 && f.now-m.metAt > 24*time.Hour
}

func (f *fleet) someMachine(e ident.Enrollment) *machine {
	if int(e) >= len(f.enrolled) || len(f.enrolled[e]) == 0 {
		return &f.stranger
	}
	return f.at(f.enrolled[e][f.random.IntN(len(f.enrolled[e]))])
}

// isFaulty reports whether even the better part of the fleet has faults. Most machines may then always fail, and a score tells little.
func (f *fleet) isFaulty() bool { return f.usualScore > 0.5/scoreWindow }

// isSilent reports whether a machine that holds work has stopped saying so.
func (f *fleet) isSilent(m *machine) bool { return m.gone || f.now-m.silentFrom() > silentAfter }

// noteReturn is for a machine that is about to be heard.
func (f *fleet) noteReturn(m *machine) {
	if f.now-m.silentFrom() > LostAfter && len(m.held) > 0 && !m.cameBack {
		f.absence.Add((f.now - m.silentFrom()).Seconds())
		m.cameBack = true
	}
}

// returnsWithin is how long a silent machine may well stay away, if many have come back. It is well within the hour after which a limit would rise anyway.
func (f *fleet) returnsWithin() time.Duration {
	if f.absence.Samples < firstHold {
		return 0
	}
	return min(seconds(farOff*f.absence.Value), patienceMinutes*time.Minute/3)
}

// isMissed reports whether a machine that holds work is late with its word, though not yet silent.
func (f *fleet) isMissed(m *machine) bool {
	return f.now-m.silentFrom() > missedAfter && slices.ContainsFunc(m.held, func(h holding) bool { return f.now-h.dealtAt > missedAfter && !h.job.over })
}

func (f *fleet) hasLatelyBid(m *machine) bool { return m.bidUntil > 0 && f.now < m.bidUntil+LostAfter }

// isUnheard reports whether the shard has no sign of an owner. That shows something only if it has been called.
func (f *fleet) isUnheard(e ident.Enrollment) bool {
	return !f.anyMachine(e, func(m *machine) bool { return f.hasLatelyBid(m) || f.isResting(m) || m.isAwaited() })
}

// areMostUnheard reports whether it would be an outage if those who are unheard were unreachable, as they are when they reach only the directory.
// Whoever waits for that to end must call the roll.
func (f *fleet) areMostUnheard() bool { return f.areMostUnheardOf(&f.pool) }

// areMostUnheardOf is for a job, which calls the roll only of its own pool.
func (f *fleet) areMostUnheardOf(among *pool) bool {
	if f.now >= among.heardUntil {
		step, unheard := 1+len(among.reachable)/(4*ownersPerSurvey), 0 // a large fleet is sampled
		for i := f.random.IntN(step); i < len(among.reachable); i += step {
			if f.isUnheard(among.reachable[i]) {
				unheard += step
			}
		}
		among.mostUnheard, among.heardUntil = unheard > 0 && 2*(len(among.reachable)-unheard) <= len(among.known), f.now+f.passEvery()
	}
	return among.mostUnheard
}

// isReady reports whether, for all that the shard knows, a machine would take up a task of a job now.
func (f *fleet) isReady(m *machine, j *liveJob) bool {
	return m.fits(j) && !m.gone && f.restLeft(m, j) == 0 && m.doubtful() < m.cores && !m.hasDisowned() && !f.isStuck(m)
}

// isStuck reports whether a further task might wait long on a machine, because each of its cores has one that it should have reported on.
// A report is due when the machine runs out of work, or a result has waited its longest. None waits beyond the machine's next report.
func (f *fleet) isStuck(m *machine) bool {
	tasks, work := m.load()
	gathering := min(m.waitForCore(m.cores-tasks, work), exchange.ResultsWait, f.now-m.reportedAt)
	return m.cores <= m.count(func(h *holding) bool {
		due := h.startedAt() + h.inputDelay + h.queuedFor + h.job.longTask(m.ownPace) + gathering
		return h.stage != writtenOff && !h.neglected && h.seenWait == 0 && h.job.timed() && f.now > due+beat
	})
}

func (f *fleet) sample() {
	if f.now < f.sampledAt+beat {
		return
	}
	f.sampledAt, f.scored = f.now, f.scored[:0]
	var scores []float32
	paces, claims, unpaced := map[ident.Enrollment]float32{}, map[ident.Enrollment]float32{}, 0
	for i := range min(sampleSize, len(f.machines)) {
		if len(f.machines) > sampleSize {
			i = f.random.IntN(len(f.machines))
		}
		m := &f.machines[i]
		if m.confirmed > 0 || m.score.faults > 0 {
			scores, f.scored = append(scores, m.score.at(f.now)), append(f.scored, m.id)
		}
		owner := f.kernel.Owner(m.enrollment)
		if m.saidPace > 0 {
			claims[owner] = m.saidPace
		}
		switch {
		case m.confirmed > 0 && m.saidPace > 0:
			paces[owner] = m.saidPace
		case m.saidPace == 0 && m.leastPace > farOff:
			paces[owner] = m.leastPace
		default:
			unpaced++
		}
	}
	f.briskPace = 0
	if len(claims) >= firstHold {
		f.briskPace = amongBest(slices.Collect(maps.Values(claims)), 2*bestOneIn, 0)
	}
	// An owner counts once, and some who have no pace count as even, or the first to claim one would set every stranger's.
	even := slices.Repeat([]float32{1}, min(unpaced, 2*farOff))
	all := slices.AppendSeq(even, maps.Values(paces))
	f.usualScore, f.stranger.pace, f.slowPace = amongBest(scores, bestOneIn, 0), amongBest(all, 2, 1), 1
	if len(all) > 0 { // It is sorted by now.
		f.slowPace = all[len(all)-1-len(all)/(2*bestOneIn)]
	}
}

func amongBest(values []float32, oneIn int, ifNone float32) float32 {
	if len(values) == 0 {
		return ifNone
	}
	slices.Sort(values)
	return values[len(values)/oneIn]
}
