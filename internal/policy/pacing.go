package policy

import (
	"math"
	"time"

	"capline/internal/base/running"
	"capline/internal/proto/exchange"
)

const (
	// A mean is believed once it is over enoughTasks. A machine's pace is over that many of its latest.
	enoughTasks = 64
	// A long task takes so many standard deviations more than the mean.
	longDeviations = 2.5
	// A time that is farOff times what was expected has some other cause.
	farOff = 4
)

// pacing is how long a job's tasks take, by its machines' word, and how soon it will end.
type pacing struct {
	// Only results that were accepted are timed, since a lie takes no time. The variance is of their times at an even pace.
	groupTime, combineTime, variance running.Mean
	// long is the time of a long task at that pace.
	long time.Duration
	// turnaround is how long the latest tasks were out, from the deal to the report. All that a machine holds ahead,
	// its link and any overload add to that.
	turnaround time.Duration

	// awaited counts the attempts that are waited for, and late those of them that are overdue.
	awaited, late int

	// These count the reports that had a result.
	results, combineResults running.Rate
	measuredAt              Moment
	// A fresh card was last drawn at drawnAt, and they will last for freshFor.
	drawnAt  Moment
	freshFor time.Duration
}

func (p *pacing) measure(now Moment) {
	elapsed, span := now-p.measuredAt, max(slack, p.meanTask()/2)
	p.measuredAt = now
	p.results.Advance(elapsed, span)
	p.combineResults.Advance(elapsed, max(slack, seconds(p.combineTime.Value)))
}

// timeGroup takes the time of an accepted result, from a machine of some pace.
func (p *pacing) timeGroup(worked time.Duration, pace float32) {
	if p.groupTime.Samples >= enoughTasks {
		worked = min(worked, farOff*p.long+slack) // a machine that was paused says little of the job
	}
	p.groupTime.Add(worked.Seconds())
	off := min(worked.Seconds()/float64(pace), farOff*max(worked.Seconds(), p.groupTime.Value)) - p.groupTime.Value // its pace is a claim too
	p.variance.Add(off * off)
	p.long = seconds(p.groupTime.Value + longDeviations*math.Sqrt(p.variance.Value))
}

func (p *pacing) timeTurnaround(out time.Duration) {
	p.turnaround += (out - p.turnaround) / enoughTasks
}

// updatePace adds a task to the pace that a machine carries from shard to shard.
func (p *pacing) updatePace(pace *exchange.Pace, worked time.Duration) {
	if p.groupTime.Samples < enoughTasks || p.groupTime.Value == 0 {
		return
	}
	sample := min(worked.Seconds()/p.groupTime.Value*exchange.EvenPace, math.MaxUint16)
	pace.Tasks = min(pace.Tasks, enoughTasks-1) + 1
	pace.Time = uint16(math.Round(float64(pace.Time) + (sample-float64(pace.Time))/float64(pace.Tasks)))
}

// timed reports whether most of the attempts so far have come back, so that the job's times are not just those of the quickest.
func (p *pacing) timed() bool { return p.groupTime.Samples > p.awaited }

// ending reports whether the fresh cards will be gone by when a long task that starts now is done.
func (p *pacing) ending() bool { return p.freshFor <= p.long+slack }

func (p *pacing) meanTask() time.Duration { return seconds(p.groupTime.Value) }

func (p *pacing) usualTask(pace float32) time.Duration {
	return max(seconds(p.groupTime.Value*float64(pace)), time.Microsecond)
}

func (p *pacing) longTask(pace float32) time.Duration {
	return time.Duration(float64(p.long) * float64(pace))
}

// holdsUp is how much later a machine of some pace would finish a long task than one of the pace wanted would finish the last fresh card.
func (p *pacing) holdsUp(pace, wanted float32) time.Duration {
	return p.longTask(pace-wanted) - p.freshFor - beat
}
