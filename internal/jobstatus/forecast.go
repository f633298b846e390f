package jobstatus

import (
	"cmp"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/job"
)

// manyGroups is how many it takes for the longest to be halfway from the mean to a long one.
const manyGroups = 8

// forecast returns the groups done a second, and the seconds left. Both are zero until the job's times can be trusted.
func forecast(j *kernel.Job, f *job.Flow) (rate, secondsLeft float64) {
	if !f.Timed {
		return 0, 0
	}
	terms, counts := &j.Order().Terms, j.Counts()
	groups := float64(terms.Groups - counts.Skipped - counts.Accepted - counts.GivenUp)
	if groups > 0 {
		// The last of many groups is a long one, and has been running since the last fresh card was drawn.
		last := f.GroupTime + time.Duration(float64(f.LongGroupTime-f.GroupTime)*groups/(groups+manyGroups))
		if f.FreshFor == 0 {
			last = max(last-f.SinceFresh, f.GroupTime/2)
		}
		secondsLeft = (f.FreshFor + last).Seconds()
	}
	if terms.Combine {
		secondsLeft = withCombines(secondsLeft, j, f, groups)
	}
	return f.GroupRate / float64(terms.Quorum()), secondsLeft
}

// withCombines adds the combines that will be left when so many groups have ended, in groupsFor seconds.
// Those then have the cores that the groups had, as well as their own.
func withCombines(groupsFor float64, j *kernel.Job, f *job.Flow, groups float64) float64 {
	each := cmp.Or(f.CombineTime, f.GroupTime).Seconds()
	combines := float64(j.Counts().Unsettled) - groups + (groups+float64(j.Uncovered()))/float64(max(1, f.FanIn))
	left := combines*float64(j.Order().Terms.Quorum()) - f.CombineRate*groupsFor
	if rate := f.CombineRate + f.GroupRate*f.GroupTime.Seconds()/each; rate > 0 {
		return groupsFor + max(each, min(left/rate, left*each)) // The rates of a job that waits fade to nothing.
	}
	return groupsFor + each
}
