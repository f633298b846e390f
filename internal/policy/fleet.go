package policy

import (
	"math/rand/v2"
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

const (
	// A machine is compared with the one that one in bestOneIn of the fleet beat. That is found in a sample of sampleSize,
	// in which each machine counts once, since bad machines ask most.
	bestOneIn  = 4
	sampleSize = 256
)

// A fleet is what the shard knows of owners and their machines, and the time by which they are judged.
type fleet struct {
	census
	now    Moment
	random *rand.Rand

	machines []machine
	// met lists the machines that have come to this shard, and enrolled does so by enrollment.
	met      []ident.Machine
	enrolled [][]ident.Machine

	sampledAt             Moment
	usualScore, quickPace float32
}

func (f *fleet) meet(id ident.Machine, e ident.Enrollment) *machine {
	f.machines = roster.Grow(f.machines, id)
	m := &f.machines[id]
	if m.enrollment != e {
		if m.enrollment == 0 {
			f.met = append(f.met, id)
		}
		m.enrollment, m.cores, m.pace, m.heardAt = e, 1, 1, f.now
		f.enrolled = roster.Grow(f.enrolled, e)
		f.enrolled[e] = append(f.enrolled[e], id)
	}
	return m
}

// anyMachine reports whether one of an owner's machines passes a test. If none has come to this shard, a plain one stands in.
func (f *fleet) anyMachine(owner ident.Enrollment, test func(*machine) bool) bool {
	met := false
	return f.anyEnrollment(owner, func(e ident.Enrollment) bool {
		return int(e) < len(f.enrolled) && slices.ContainsFunc(f.enrolled[e], func(id ident.Machine) bool {
			met = true
			return test(&f.machines[id])
		})
	}) || !met && test(&stranger)
}

var stranger = machine{cores: 1, pace: 1}

// suits reports whether an owner has a machine that can run a job's tasks.
func (f *fleet) suits(owner ident.Enrollment, j *liveJob) bool {
	return f.anyMachine(owner, func(m *machine) bool { return m.willFit(j) })
}

// isUseful reports whether an owner has a machine that can run a job's tasks, and whose score is not far from good standing.
func (f *fleet) isUseful(owner ident.Enrollment, j *liveJob) bool {
	return f.anyMachine(owner, func(m *machine) bool { return m.willFit(j) && f.excess(m) < 2*tolerance })
}

// countTakers counts, up to most, those of some owners who could take a card of a task.
func (f *fleet) countTakers(among []ident.Enrollment, j *liveJob, task ident.Task, most int) (takers int) {
	for _, owner := range among {
		if takers >= most {
			break
		}
		if j.MayDraw(owner, task) && f.suits(owner, j) {
			takers++
		}
	}
	return takers
}

// excess is how much worse a machine scores than the better part of the fleet.
// A broken function, or a fleet that all slips, moves that part too, and so counts against nobody.
func (f *fleet) excess(m *machine) float32 { return max(0, m.score.at(f.now)-f.usualScore) }

func (f *fleet) restLeft(m *machine) Moment { return max(0, m.score.restsUntil(f.usualScore)-f.now) }

// isSilent reports whether a machine that holds work has stopped saying so.
func (f *fleet) isSilent(m *machine) bool { return m.gone || f.now-m.heardAt > silentAfter }

// isReady reports whether, for all that the shard knows, a machine would take up a task of a job now.
func (f *fleet) isReady(m *machine, j *liveJob) bool {
	return m.fits(j) && !m.gone && f.restLeft(m) == 0 && !m.isBehind() && !f.isStuck(m)
}

// holdsUp is how much later a machine would finish a long task of a job than a quick one would finish the job's last fresh card.
func (f *fleet) holdsUp(m *machine, j *liveJob) Moment {
	return j.longTask(m.pace) - j.longTask(f.quickPace) - j.freshFor - beat
}

// isStuck reports whether a further task might wait long on a machine, because all its cores have one and its next report is overdue.
// That is due when it runs out of work, or a result has waited its longest.
func (f *fleet) isStuck(m *machine) bool {
	at := slices.IndexFunc(m.held, func(h holding) bool { return !h.job.over && !h.reported && !h.neglected })
	if len(m.held) < m.cores || at < 0 {
		return false
	}
	h, gathering := &m.held[at], min(m.waitForCore(m.load()), resultsWait)
	return h.job.timed() && f.now-max(m.reportedAt, h.dealtAt+h.inputDelay) > gathering+h.job.longTask(m.pace)+beat
}

func (f *fleet) sample() {
	if f.recount(); f.now < f.sampledAt+beat {
		return
	}
	f.sampledAt = f.now
	var scores, paces []float32
	for i := range min(sampleSize, len(f.met)) {
		if len(f.met) > sampleSize {
			i = f.random.IntN(len(f.met))
		}
		m := &f.machines[f.met[i]]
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
