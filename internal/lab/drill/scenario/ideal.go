package scenario

import (
	"cmp"
	"slices"

	"capline/internal/proto/ident"
)

// A load is some jobs' work, in seconds of a machine of speed 1.
type load struct {
	// total is what producing and checking them takes, and perOwner the most of that which fits under the caps.
	total, perOwner float64
}

// IdealSeconds is the least time in which the whole fleet, never idle and never faulty, could produce and check
// every group of the given jobs with no enrollment over a full cap. Work is taken to be divisible.
func (c *Cast) IdealSeconds(jobs []*Job) float64 {
	speeds := make([]float64, len(c.Enrollments))
	for _, machine := range c.Machines {
		speeds[machine.Enrollment] += machine.Speed
	}
	slices.Sort(speeds)

	var loads []load
	for _, job := range jobs {
		if once := job.secondsOfWork(); once > 0 {
			loads = append(loads, load{2 * once, once * float64(job.Terms.Cap) / float64(job.Terms.Groups)})
		}
	}
	// This is a flow from jobs to owners. Its tightest cut is some number of the jobs that need the most owners.
	slices.SortFunc(loads, func(a, b load) int { return cmp.Compare(a.perOwner/a.total, b.perOwner/b.total) })
	var ideal float64
	var cut load
	for _, next := range loads {
		cut = load{cut.total + next.total, cut.perOwner + next.perOwner}
		ideal = max(ideal, cut.seconds(speeds))
	}
	return ideal
}

func (j *Job) secondsOfWork() (sum float64) {
	if work := j.Pace.WorkMs; work.Low == work.High {
		return work.Low / 1000 * float64(j.Terms.Groups)
	}
	for group := range j.Terms.Groups {
		sum += j.Pace.Of(ident.GroupTask(group)).Seconds()
	}
	return sum
}

// seconds lets the fastest owners fill up one by one, until those that remain would finish the rest under their caps.
func (l load) seconds(ascendingSpeeds []float64) (seconds float64) {
	var speed float64
	for _, s := range ascendingSpeeds {
		speed += s
	}
	for _, fastest := range slices.Backward(ascendingSpeeds) {
		if seconds = l.total / speed; fastest*seconds <= l.perOwner {
			break
		}
		l.total -= l.perOwner
		speed -= fastest
	}
	return seconds
}
