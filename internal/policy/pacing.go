package policy

import (
	"math"
	"time"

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
	groupTime, combineTime, variance average
	// long is the time of a long task at that pace, and claimed that of the last result, accepted or not.
	long, claimed time.Duration

	// awaited counts the attempts that are waited for, and late those of them that are overdue.
	awaited, late int

	// results counts the reports that had one, and draws the fresh cards.
	results, combineResults, draws meter
	measuredAt                     Moment
	// freshFor is how long the fresh cards will last.
	freshFor time.Duration
}

type average struct {
	samples int
	mean    float64
}

func (a *average) add(sample float64) {
	a.samples++
	a.mean += (sample - a.mean) / float64(a.samples)
}

// A meter gives a count's recent rate as the quotient of two sums that decay alike, so it needs no first guess.
type meter struct {
	total, read            int
	counted, elapsed, rate float64
}

func (m *meter) advance(elapsed, window time.Duration) {
	if m.total > 0 && elapsed > 0 {
		kept := math.Exp(-elapsed.Seconds() / window.Seconds())
		m.counted, m.elapsed = m.counted*kept+float64(m.total-m.read), m.elapsed*kept+elapsed.Seconds()
		m.read, m.rate = m.total, m.counted/m.elapsed
	}
}

func (p *pacing) measure(now Moment) {
	elapsed, window := now-p.measuredAt, max(slack, p.meanTask()/2)
	p.measuredAt = now
	p.results.advance(elapsed, window)
	p.combineResults.advance(elapsed, max(slack, seconds(p.combineTime.mean)))
	p.draws.advance(elapsed, slack)
}

// timeGroup takes the time of an accepted result, from a machine of some pace.
func (p *pacing) timeGroup(worked time.Duration, pace float32) {
	if p.groupTime.samples >= enoughTasks {
		worked = min(worked, farOff*p.long+slack) // a machine that was paused says little of the job
	}
	p.groupTime.add(worked.Seconds())
	off := worked.Seconds()/float64(pace) - p.groupTime.mean
	p.variance.add(off * off)
	p.long = seconds(p.groupTime.mean + longDeviations*math.Sqrt(p.variance.mean))
}

// updatePace adds a task to the pace that a machine carries from shard to shard.
func (p *pacing) updatePace(pace *exchange.Pace, worked time.Duration) {
	if p.groupTime.samples < enoughTasks || p.groupTime.mean == 0 {
		return
	}
	sample := min(worked.Seconds()/p.groupTime.mean*exchange.EvenPace, math.MaxUint16)
	pace.Tasks = min(pace.Tasks, enoughTasks-1) + 1
	pace.Time = uint16(math.Round(float64(pace.Time) + (sample-float64(pace.Time))/float64(pace.Tasks)))
}

// timed reports whether most of the attempts so far have come back, so that the job's times are not just those of the quickest.
func (p *pacing) timed() bool { return p.groupTime.samples > p.awaited }

// ending reports whether the fresh cards will be gone by when a long task that starts now is done.
func (p *pacing) ending() bool { return p.freshFor <= p.long+slack }

func (p *pacing) meanTask() time.Duration { return seconds(p.groupTime.mean) }

func (p *pacing) usualTask(pace float32) time.Duration {
	return max(seconds(p.groupTime.mean*float64(pace)), time.Microsecond)
}

func (p *pacing) longTask(pace float32) time.Duration {
	return time.Duration(float64(p.long) * float64(pace))
}
