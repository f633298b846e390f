package policy

import (
	"cmp"
	"math"
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// usualSerial is the longest document's share of a group of a few.
const usualSerial = 0.4

// About one lot in luckyOneIn names one of the very quickest owners.
const luckyOneIn = 8

// A ranking has each owner's quickest machine of those whose pace the shard has heard, the quickest first. All of its jobs share four.
type ranking struct {
	machines []ranked
	until    Moment
}

type ranked struct {
	id    ident.Machine
	owner ident.Enrollment
	pace  float32
}

// quickest ranks the machines for tasks that are one piece, or for those that spread over cores.
func (f *fleet) quickest(j *liveJob) []ranked {
	rankings, serial := &f.rankings[0], float32(1)
	if j.serialShare() < 2*usualSerial {
		rankings, serial = &f.rankings[1], usualSerial
	}
	r := &rankings[0]
	if j.isOftenLeft() {
		r = &rankings[1]
	}
	if f.now < r.until {
		return r.machines
	}
	r.machines, r.until = r.machines[:0], f.now+min(max(beat, 4*f.passEvery()), exchange.ResultsWait)
	first := f.random.IntN(len(f.machines) + 1)
	for i := range min(len(f.machines), mostEffort/2) {
		if m := &f.machines[(first+i)%len(f.machines)]; m.saidPace > 0 && !m.gone && !f.isMissed(m) {
			r.machines = append(r.machines, ranked{m.id, f.kernel.Owner(m.enrollment), max(m.paceAt(serial), f.provenPace(m, serial)) * m.restarts(j.longTask(m.paceAt(serial)), f.now)})
		}
	}
	slices.SortFunc(r.machines, func(a, b ranked) int { return cmp.Compare(a.pace, b.pace) })
	met := map[ident.Enrollment]bool{}
	r.machines = slices.DeleteFunc(r.machines, func(m ranked) (again bool) {
		again, met[m.owner] = met[m.owner], true
		return again
	})
	return r.machines
}

// fewSound returns the owners whose machines deliver results, if nearly all others' fail.
func (f *fleet) fewSound() []ident.Enrollment {
	if !f.isFaulty() {
		return nil
	}
	if f.now < f.soundUntil {
		return f.sound
	}
	f.sound, f.soundUntil = nil, f.now+max(beat, f.passEvery())
	failing := 0
	for i := 0; i < len(f.machines); i += 1 + len(f.machines)/mostEffort {
		if m := &f.machines[i]; m.delivered > 0 && (m.confirmed > 0 || m.score.faults == 0) {
			f.sound = append(f.sound, f.kernel.Owner(m.enrollment))
		} else if m.score.faults > 0 {
			failing++
		}
	}
	if failing < (1+freePasses)*len(f.sound) { // A lot among all will likely name one.
		f.sound = nil
	}
	slices.Sort(f.sound)
	f.sound = slices.Compact(f.sound)
	f.random.Shuffle(len(f.sound), func(a, b int) { f.sound[a], f.sound[b] = f.sound[b], f.sound[a] })
	return f.sound
}

// winners returns the usual pace of the quickest of those whom a lot names, and the pace that one lot in luckyOneIn gives.
// Quick owners are the first to run out of room. Their last reads count only for the lucky pace, and so go to the worst attempts.
func (ls *lots) winners() (usual, lucky float32) {
	j, f := ls.job, ls.fleet
	usual, lucky = f.stranger.pace, f.stranger.pace
	if j.awaited == 0 {
		return usual, lucky
	}
	ahead := min(ls.leastShort(1, true), int(ls.budget.readers)) / ls.quickNames()
	luckier := ahead / luckyOneIn
	for _, ranked := range f.quickest(j) {
		if !ls.hasRoom(ranked.owner) {
			continue
		}
		m := f.at(ranked.id)
		pace := j.paceOf(m) * m.restarts(j.longTask(j.paceOf(m)), f.now)
		luckier--
		if luckier == -1 {
			lucky = pace
		}
		if int(j.Room(ranked.owner)) > j.keptRoom()/3 {
			ahead--
		}
		if ahead < 0 {
			usual = pace
			break
		}
	}
	return usual, min(lucky, usual)
}

// provenPace is the least that a machine's paceAt can be, by the shard's own clock.
// A mere claim counts up to twice the usual speed, and each result that the shard times allows more.
func (f *fleet) provenPace(m *machine, serial float32) float32 {
	return m.timedPace + f.stranger.pace*serial/2*float32(math.Pow(0.7, float64(m.timings)))
}

// timeOn is how long a further card would take on a machine, if it is one of the long ones on which a job ends.
func (f *fleet) timeOn(m *machine, j *liveJob, id ident.Task, idle bool) time.Duration {
	takes := scale(2*j.meanSize(id), max(j.paceFor(m, id), f.provenPace(m, j.serialShare())))
	if takes = scale(takes, m.restarts(takes, f.now)); m.saidPace == 0 && f.briskPace > 0 {
		takes *= farOff // Quick machines are the first to have a pace.
	}
	if idle {
		return takes
	}
	return takes + j.usualTask(j.paceOf(m))/time.Duration(m.cores)
}
