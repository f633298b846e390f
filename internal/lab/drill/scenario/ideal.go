package scenario

import (
	"cmp"
	"slices"

	"capline/internal/proto/ident"
)

// A load is some jobs' work, in seconds of a core of speed 1.
type load struct {
	// total is what producing and checking them takes, and perOwner the most of that which fits under the caps.
	total, perOwner float64
}

// LeastSeconds gives the least time in which the whole fleet, never idle and never faulty, could produce and check
// every group of the given jobs. In the ideal no enrollment goes over a full cap, and in the floor none goes over
// the limit that a job's terms set at its start. The online floor also counts each machine by its share of time online.
// Work is taken to be divisible.
func (c *Cast) LeastSeconds(jobs []*Job) (ideal, floor, onlineFloor float64) {
	speeds, online := make([]float64, len(c.Enrollments)), make([]float64, len(c.Enrollments))
	for _, machine := range c.Machines {
		speed := machine.Speed * float64(machine.Cores)
		speeds[machine.Enrollment] += speed
		online[machine.Enrollment] += speed * c.Fleet[machine.Class].onlineShare()
	}
	slices.Sort(speeds)
	slices.Sort(online)

	var underCaps, underLimits []load
	for _, job := range jobs {
		if once := job.secondsOfWork(); once > 0 {
			total, perGroup := float64(job.Terms.Quorum())*once, once/float64(job.Terms.Groups)
			underCaps = append(underCaps, load{total, perGroup * float64(job.Terms.Cap)})
			underLimits = append(underLimits, load{total, perGroup * float64(job.firstLimit(len(speeds)))})
		}
	}
	return secondsFor(underCaps, speeds), secondsFor(underLimits, speeds), secondsFor(underLimits, online)
}

func (o *OwnerClass) onlineShare() float64 {
	if o.Off == 0 {
		return 1
	}
	return float64(o.On / (o.On + o.Off))
}

// firstLimit is the format's own rule, so that the floor does not move when the ledger chooses a limit between the two.
func (j *Job) firstLimit(owners int) uint32 {
	if first := j.Terms.FirstLimit(); first > 0 && owners >= j.Terms.EnoughOwners(first) {
		return first
	}
	return j.Terms.HighestLimit()
}

func secondsFor(loads []load, ascendingSpeeds []float64) (seconds float64) {
	// This is a flow from jobs to owners. Its tightest cut is some number of the jobs that need the most owners.
	slices.SortFunc(loads, func(a, b load) int { return cmp.Compare(a.perOwner/a.total, b.perOwner/b.total) })
	var speed float64
	for _, s := range ascendingSpeeds {
		speed += s
	}
	var cut load
	for _, next := range loads {
		cut = load{cut.total + next.total, cut.perOwner + next.perOwner}
		seconds = max(seconds, cut.seconds(ascendingSpeeds, speed))
	}
	return seconds
}

func (j *Job) secondsOfWork() (sum float64) {
	for group := range j.Terms.Groups {
		sum += j.Pace.Of(ident.GroupTask(group)).Seconds()
	}
	return sum
}

// seconds lets the fastest owners fill up one by one, until those that remain would finish the rest under their caps.
// speed is the sum of all.
func (l load) seconds(ascendingSpeeds []float64, speed float64) (seconds float64) {
	for _, fastest := range slices.Backward(ascendingSpeeds) {
		if seconds = l.total / speed; fastest*seconds <= l.perOwner {
			break
		}
		l.total -= l.perOwner
		speed -= fastest
	}
	return seconds
}
