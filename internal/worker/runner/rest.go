package runner

import (
	"cmp"
	"slices"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/worker/loop"
)

// LongestRest is short beside a machine's own, since the job may have no other owner to turn to.
const LongestRest = 10 * time.Minute

// A setback is a job whose sandbox has failed on this machine.
type setback struct {
	job     ident.Job
	faults  int
	resting bool
	// forgetAt is when its faults stop counting.
	forgetAt loop.Moment
}

// faultsCountFor is how long after a rest the next is the longer for it.
const faultsCountFor = 6 * LongestRest

func (m *Runner) setbackOf(job ident.Job) *setback {
	if at := slices.IndexFunc(m.setbacks, func(s *setback) bool { return s.job == job }); at >= 0 {
		return m.setbacks[at]
	}
	return nil
}

// restFrom shuns a job for a time that doubles with each fault, and reports whether that rest is new.
func (m *Runner) restFrom(job ident.Job, fault error) bool {
	s := m.setbackOf(job)
	if s == nil {
		s = &setback{job: job}
		now := m.loop.Now()
		m.setbacks = append(slices.DeleteFunc(m.setbacks, func(old *setback) bool { return !old.resting && now >= old.forgetAt }), s)
	} else if s.resting {
		return false
	}
	ctx, rest := m.loop.Ctx, loop.BackOff(cmp.Or(m.config.FirstRest, shortestFaultRest>>m.loop.Haste), LongestRest, s.faults)
	m.loop.Log.Warn("takes no work of a job for a while", "job", job, "for", rest, "reason", fault)
	s.faults, s.resting = s.faults+1, true
	m.loop.Go(func() {
		if sleep.For(ctx, rest) {
			m.loop.Change(func() { s.resting, s.forgetAt = false, m.loop.Now()+faultsCountFor })
		}
	})
	return true
}

// AppendResting appends the jobs that the machine rests from, but for those that are listed already.
func (m *Runner) AppendResting(jobs []ident.Job) []ident.Job {
	listed := jobs
	for _, s := range m.setbacks {
		if s.resting && !slices.Contains(listed, s.job) {
			jobs = append(jobs, s.job)
		}
	}
	return jobs
}
