package policy

import (
	"math"
	"slices"
	"time"
)

const (
	// A machine's score is its share of faults in about its last scoreWindow attempts, and halves in scoreHalfLife.
	scoreWindow   = 8
	scoreHalfLife = 10 * time.Minute
	// A machine is in good standing while its score is within tolerance of the fleet's usual one.
	tolerance = 0.25
)

// A score is a machine's record. A fault is a failure, or a result that others refuted.
type score struct {
	// faults is as of faultAt, when it last rose.
	faults  float32
	faultAt Moment
}

func (s *score) at(now Moment) float32 {
	if s.faults == 0 { // as for most machines, of which a rule may go over all
		return 0
	}
	return s.faults * float32(math.Exp2(-float64(now-s.faultAt)/float64(scoreHalfLife)))
}

func (s *score) credit() { s.faults -= s.faults / scoreWindow }

func (s *score) fault(now Moment) {
	before := s.at(now)
	s.faults, s.faultAt = before+(1-before)/scoreWindow, now
}

// restsUntil is when a machine in poor standing may work again after its last fault: from a beat later, growing geometrically with its score, to LostAfter.
// It follows the score as it is now, so results that are confirmed after a fault shorten the rest.
func (s *score) restsUntil(usual float32) Moment {
	excess := float64(s.faults - usual - tolerance)
	if excess <= 0 {
		return 0
	}
	return s.faultAt + seconds(beat.Seconds()*math.Pow(float64(LostAfter/beat), min(1, excess/(2*tolerance))))
}

// A record is a machine's score, and what of it each job may hold against the machine.
// That it fails one job's tasks says little of the next job's: they may only be too large or too long for it.
type record struct {
	score
	// own has only the faults that no job can have caused.
	own score
	// byJob has its scores in the jobs in which it has had a fault, or has been right while its score was poor.
	byJob []jobScore
}

type jobScore struct {
	score
	job *liveJob
}

// find returns nil if the machine has no score in a job.
func (r *record) find(j *liveJob) *jobScore {
	for i := range r.byJob {
		if r.byJob[i].job == j {
			return &r.byJob[i]
		}
	}
	return nil
}

// in is the score by which a job judges the machine.
func (r *record) in(j *liveJob, now Moment) float32 {
	if s := r.find(j); s != nil {
		return max(s.at(now), r.own.at(now))
	}
	return r.at(now)
}

func (r *record) credit(j *liveJob, now Moment) {
	if s := r.find(j); s != nil {
		s.credit()
	} else if r.at(now) > tolerance/2 {
		r.byJob = append(r.byJob, jobScore{job: j})
	}
	r.score.credit()
	r.own.credit()
}

// failure is a fault that a job may have caused. A machine's first in a job brings its whole score along,
// so that one which fails everything spoils one task of each job, and not many.
func (r *record) failure(j *liveJob, now Moment) {
	if r.find(j) == nil {
		r.byJob = append(r.byJob, jobScore{r.score, j})
	}
	j.hasFaults = true
	r.find(j).fault(now)
	r.score.fault(now)
}

// fault is one of the machine's own.
func (r *record) fault(j *liveJob, now Moment) {
	r.failure(j, now)
	r.own.fault(now)
}

func (r *record) forgetEnded() {
	r.byJob = slices.DeleteFunc(r.byJob, func(s jobScore) bool { return s.job.over })
}

// usualIn is the score of the better part of the fleet in a job.
func (f *fleet) usualIn(j *liveJob) float32 {
	if !j.hasFaults {
		return f.usualScore
	}
	if j.usualAt != f.sampledAt {
		scores := make([]float32, len(f.scored))
		for i, id := range f.scored {
			scores[i] = f.at(id).score.in(j, f.now)
		}
		j.usualScore, j.usualAt = amongBest(scores, bestOneIn, 0), f.sampledAt
	}
	return j.usualScore
}

// excess is how much worse a machine scores in a job than the better part of the fleet.
// A broken function, or a fleet that all slips, moves that part too, and so counts against nobody.
func (f *fleet) excess(m *machine, j *liveJob) float32 {
	if m.score.faults == 0 { // as for most machines, of which a rule may go over all
		return 0
	}
	return max(0, m.score.in(j, f.now)-f.usualIn(j))
}

// restLeft is how long a machine gets none of a job's tasks. The jobs in which its standing is poor share one rest,
// or it would spoil the more tasks the more jobs there are.
func (f *fleet) restLeft(m *machine, j *liveJob) Moment {
	until := m.score.own.restsUntil(f.usualScore)
	if s := m.score.find(j); s != nil {
		if inJob := s.restsUntil(f.usualIn(j)); inJob > 0 {
			until = max(until, inJob, m.score.restsUntil(f.usualScore))
		}
	}
	return max(0, until-f.now)
}

// restFromAll is how long it gets none of any of some jobs.
func (f *fleet) restFromAll(m *machine, runs []*run) Moment {
	if len(runs) == 0 || m.score.faults == 0 {
		return 0
	}
	least := never
	for i := 0; i < len(runs) && least > 0; i++ {
		least = min(least, f.restLeft(m, runs[i].liveJob))
	}
	return least
}

// isResting reports whether a machine rests from any job.
func (f *fleet) isResting(m *machine) bool {
	return f.now < m.score.restsUntil(f.usualScore) ||
		slices.ContainsFunc(m.score.byJob, func(s jobScore) bool { return !s.job.over && f.restLeft(m, s.job) > 0 })
}

// isOnTrial reports whether a machine rests from other jobs, and has no score in this one yet. It then holds one of its tasks at a time.
func (f *fleet) isOnTrial(m *machine, j *liveJob) bool {
	return f.now < m.score.restsUntil(f.usualScore) && m.score.find(j) == nil
}
