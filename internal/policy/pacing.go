package policy

import (
	"cmp"
	"math"
	"time"

	"capline/internal/base/running"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

const (
	// A mean is believed once it is over enoughTasks. A machine's pace is over that many of its latest.
	enoughTasks = 64
	// A long task takes so many standard deviations more than the mean.
	longDeviations = 2.5
	// A time that is farOff times what was expected has some other cause.
	farOff = 4
	// A job that awaits more than manyAttempts is on a large fleet.
	manyAttempts = 4000
)

// pacing is how long a job's tasks take, by its machines' word, and how soon it will end.
type pacing struct {
	groupTime, combineTime timing
	// long is the core time of a long task at an even pace.
	long time.Duration
	// quickPace is that of the usual winner of a lot among the quickest owners, and luckyPace that of one in luckyOneIn. They stand until quickUntil.
	quickPace, luckyPace float32
	quickUntil           Moment
	// hasteFrom is the size of a task at which a slow machine would take long over it.
	hasteFrom time.Duration
	// turnaround is how long the latest tasks were out, from the deal to the report. All that a machine holds ahead,
	// its link and any overload add to that.
	turnaround time.Duration
	// timeOut is the same for all of its tasks, in seconds, less what the ledger kept them waiting.
	timeOut running.Mean

	// awaited counts the attempts that are waited for, and late those of them that are overdue.
	awaited, late int
	// departures counts the copies of attempts whose machines were away.
	departures int

	// These count the reports that had a result.
	results, combineResults running.Rate
	measuredAt              Moment
	// A fresh card was last drawn at drawnAt, and they will last for freshFor.
	drawnAt  Moment
	freshFor time.Duration
	// The owners of up to neededPace have the room for them, so the job can do without slower ones. Until openUntil it refuses none.
	neededPace float32
	openUntil  Moment
}

func (p *pacing) measure(now Moment) {
	elapsed, span := now-p.measuredAt, max(slack, p.meanTask()/2)
	p.measuredAt = now
	p.results.Advance(elapsed, span)
	p.combineResults.Advance(elapsed, max(slack, seconds(p.combineTime.Value)))
}

// time takes a machine's word on an accepted result.
func (p *pacing) time(id ident.Task, s sample) {
	if id.IsCombine() {
		p.combineTime.take(s)
		return
	}
	if p.groupTime.Samples >= enoughTasks {
		s.worked = min(s.worked, farOff*p.long.Seconds()*max(1, s.pace)+slack.Seconds()) // a machine that was paused says little of the job
	}
	p.groupTime.take(s)
	p.long = p.size() + seconds(longDeviations*math.Sqrt(p.groupTime.variance.Value))
}

// size is a group's mean core time at an even pace.
func (p *pacing) size() time.Duration {
	if p.groupTime.Samples == 0 {
		return max(p.long/2, time.Microsecond) // by an earlier leader's note
	}
	return max(seconds(p.groupTime.size()), time.Microsecond)
}

func (p *pacing) meanSize(id ident.Task) time.Duration {
	if id.IsCombine() && p.combineTime.Samples > 0 {
		return seconds(p.combineTime.size())
	}
	return p.size()
}

// serialShare is the part of a group that no further core shortens.
func (p *pacing) serialShare() float32 { return float32(cmp.Or(p.groupTime.serial.Value, 1)) }

// paceOf is a machine's time from a group's start to its result, over the group's size.
func (p *pacing) paceOf(m *machine) float32 { return m.paceAt(p.serialShare()) }

// paceFor is that for any task. A combine is one piece.
func (p *pacing) paceFor(m *machine, id ident.Task) float32 {
	if id.IsCombine() {
		return m.pace
	}
	return p.paceOf(m)
}

func (p *pacing) timeTurnaround(out time.Duration) {
	p.turnaround += (out - p.turnaround) / enoughTasks
}

// updatePace adds a task to the pace that a machine carries from shard to shard.
// Paces and sizes are each worked out from the other, so a slight pull keeps the usual pace from drifting away from an even one.
func (p *pacing) updatePace(pace *exchange.Pace, worked time.Duration, usual float32) {
	if p.groupTime.Samples < enoughTasks || p.groupTime.Value == 0 {
		return
	}
	sample := min(worked.Seconds()/p.size().Seconds()/math.Pow(float64(usual), 1.0/enoughTasks)*exchange.EvenPace, math.MaxUint32)
	pace.Tasks = min(pace.Tasks, enoughTasks-1) + 1
	pace.Time = uint32(math.Round(float64(pace.Time) + (sample-float64(pace.Time))/float64(pace.Tasks)))
}

// timed reports whether most of the attempts so far have come back, so that the job's times are not just those of the quickest.
func (p *pacing) timed() bool { return p.groupTime.Samples > p.awaited }

// ending reports whether the fresh cards will be gone by when a quick machine could do a long task.
func (p *pacing) ending() bool { return p.freshFor <= p.longTask(p.quickPace)+slack }

// isClosing reports whether a copy that is drawn now would end with the last fresh cards.
func (p *pacing) isClosing() bool { return p.freshFor <= p.usualTask(p.quickPace)+slack }

func (p *pacing) isOftenLeft() bool { return p.departures > firstHold+p.results.Total/64 }

// isWorthHaste reports whether the job's end depends on how quick a machine gets a further card of a task.
// For a combine that uses up the quickest owners' room, which only a large fleet can afford while there are fresh cards.
func (p *pacing) isWorthHaste(id ident.Task) bool {
	affordable := !id.IsCombine() || p.awaited > manyAttempts || p.freshFor == 0
	return p.ending() && affordable && p.meanSize(id) > p.hasteFrom && p.meanSize(id) > p.size()/farOff
}

// cores counts those that work for the job, as if all were of even pace.
func (p *pacing) cores() float64 { return p.results.PerSecond * p.size().Seconds() }

func (p *pacing) meanTask() time.Duration { return seconds(p.groupTime.Value) }

func (p *pacing) usualTask(pace float32) time.Duration {
	return max(scale(p.size(), pace), time.Microsecond)
}

func (p *pacing) longTask(pace float32) time.Duration { return scale(p.long, pace) }

// workInHand is the least that a machine has whose cores are idle for so many tasks. The others may work for other shards.
func (p *pacing) workInHand(m *machine, idle int) time.Duration {
	return p.usualTask(p.paceOf(m))*time.Duration(m.cores) - p.usualTask(m.pace)*time.Duration(max(0, idle))
}

// lastsFor is the time until the job's groups could be done. The last fresh card may be a long task, on a quick machine.
func (p *pacing) lastsFor(now Moment) time.Duration {
	if p.freshFor == 0 {
		return max(0, p.longTask(p.quickPace)-(now-p.drawnAt))
	}
	return p.freshFor + p.longTask(p.quickPace)
}

// holdsUp is how much later than that a machine of some pace would finish a long task.
func (p *pacing) holdsUp(pace float32, now Moment) time.Duration {
	return p.longTask(pace) - p.lastsFor(now) - beat
}

// isTooSlow reports whether a machine would hold the job up, and far quicker ones have the room for its cards.
// Those of nearly its own pace may have the room and lack the cores, which matters less as the cards end.
func (p *pacing) isTooSlow(pace float32, now Moment) bool {
	margin := float32(farOff)
	if p.ending() && !p.isOftenLeft() {
		margin = 1.5
	}
	return pace/margin > p.neededPace && now >= p.openUntil && p.holdsUp(pace, now) > 0
}

// isLeftUndrawn reports whether no fresh card has been drawn though every quick machine has had time to come back for one.
func (p *pacing) isLeftUndrawn(now Moment) bool { return now-p.drawnAt > slack+p.longTask(p.quickPace) }
