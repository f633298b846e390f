package timeline

import (
	"cmp"
	"math"
	"slices"
	"time"

	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/ident"
)

// A cause is why a machine's last result was late. It has the first that is true.
type cause int

const (
	// aCombine cannot start before the groups under it are accepted.
	aCombine cause = iota
	// aFurtherCard is a retry or a copy, after another machine's fault or delay.
	aFurtherCard
	// dealtLate is a fresh card that was dealt once 90% of the machines had finished.
	dealtLate
	// heldUp took over twice as long as its work needs on one core: its machine was paused or away, or ran others first.
	heldUp
	moreWork
	slowerMachine
	causes
)

var causeNames = [causes]string{"a combine", "a retry or copy", "dealt late", "held up", "more work", "a slower machine"}

// causes divides up the given share of the machines that finished last.
func (m *Machines) causes(share float64, ninetyNs int64) []Share {
	var workers []int
	var speeds []float64
	for machine, c := range m.careers {
		if c.last.sent != 0 {
			workers = append(workers, machine)
			speeds = append(speeds, m.cast.Machines[machine].Speed)
		}
	}
	slices.Sort(speeds)
	slices.SortFunc(workers, func(a, b int) int { return cmp.Compare(m.careers[b].last.sent, m.careers[a].last.sent) })
	var counts [causes]float64
	for _, machine := range workers[:int(math.Ceil(share*float64(len(workers))))] {
		counts[m.careers[machine].last.cause(m.cast.Machines[machine].Speed, quantile(speeds, 0.5), ninetyNs)]++
	}
	return sharesOf(causeNames[:], counts[:])
}

func (a attempt) cause(speed, usualSpeed float64, ninetyNs int64) cause {
	work := a.job.Pace.Of(a.task).Seconds()
	switch {
	case a.task.IsCombine():
		return aCombine
	case a.further:
		return aFurtherCard
	case a.got > ninetyNs:
		return dealtLate
	case time.Duration(a.sent-a.got).Seconds() > 2*work/speed:
		return heldUp
	case work/usualWork(a.job) > usualSpeed/speed:
		return moreWork
	}
	return slowerMachine
}

// usualWork is the median time of a job's first groups, which are as random as the rest.
func usualWork(job *scenario.Job) float64 {
	seconds := make([]float64, min(job.Terms.Groups, 101))
	for group := range seconds {
		seconds[group] = job.Pace.Of(ident.GroupTask(uint32(group))).Seconds()
	}
	slices.Sort(seconds)
	return quantile(seconds, 0.5)
}
