package policy

import (
	"math"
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

// A record is a machine's score. That one job's tasks were too large for it says nothing of the next job's, so those faults end with the job.
// That goes for one job at a time, or a machine that has room for nothing would seldom rest.
type record struct {
	score
	tooSmallFor *liveJob
	// besides is the score without those faults.
	besides score
}

func (r *record) credit() {
	r.score.credit()
	r.besides.credit()
}

func (r *record) fault(now Moment) {
	r.score.fault(now)
	r.besides.fault(now)
}

func (r *record) lackedRoom(j *liveJob, now Moment) {
	if r.forgetEnded(); r.tooSmallFor != nil && r.tooSmallFor != j {
		r.fault(now)
		return
	}
	r.tooSmallFor = j
	r.score.fault(now)
}

func (r *record) forgetEnded() {
	if r.tooSmallFor != nil && r.tooSmallFor.over {
		r.score, r.tooSmallFor = r.besides, nil
	}
}
