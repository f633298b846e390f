package policy

import (
	"math"
	"slices"
	"time"

	"capline/internal/proto/exchange"
)

const (
	// A job's times are averaged over timeWindow tasks, or the last quarter if that is more. The latest alone would mislead:
	// they are the quickest when machines have just joined it, and the slowest at its end.
	timeWindow = 512
	// A long task takes so many standard deviations more than the mean.
	longDeviations = 2.5
	// paceWindow is how many tasks a machine's pace is averaged over.
	paceWindow = 96
	// rateWindow is the least time over which its rate is.
	rateWindow = 2 * time.Second
	// lastSpurt is how much faster a job's last cards go than its own shard foretells, as other shards' jobs end and their machines come over.
	lastSpurt = 1.4
	tinyTask  = 20 * time.Millisecond
	// hairBreadth is a delay to a job's end that is not worth turning a machine away for.
	hairBreadth = 500 * time.Millisecond
	never       = time.Duration(math.MaxInt64 / 4)
)

// pacing is how long a job's tasks take, by its machines' word, and how soon it will end.
type pacing struct {
	// done counts results, and confirmed those that were accepted. Only these are timed, since a lie takes no time.
	// mean is over the last of them, and variance is of their times at the fleet's mean pace.
	done, confirmed int
	mean, variance  float64
	// claimed is the time of the last result, confirmed or not.
	claimed time.Duration
	// long is the time of a long task at that pace.
	long time.Duration

	// rate is results a second of late, and drawRate fresh cards.
	rate, drawRate float64
	results, draws meter
	measuredAt     Moment
	// freshLeft is how long the fresh cards will last, and ending tells that this is no longer than a long task.
	freshLeft time.Duration
	ending    bool
	// freshAt is when it last had any.
	freshAt Moment
}

func (r *run) time(m *machine, worked time.Duration) {
	r.confirmed++
	m.finished++
	seconds, weight := worked.Seconds(), 1/float64(min(r.confirmed, max(timeWindow, r.confirmed/4)))
	if r.confirmed > timeWindow/8 {
		seconds = min(seconds, 4*r.long.Seconds()+lateSlack.Seconds()) // a machine that was paused says little of the job
	}
	r.mean += (seconds - r.mean) * weight
	off := seconds/float64(m.pace) - r.mean
	r.variance += (off*off - r.variance) * weight
	if r.confirmed < timeWindow/8 || r.confirmed%16 == 0 {
		r.long = time.Duration((r.mean + longDeviations*math.Sqrt(r.variance)) * float64(time.Second))
	}
}

// updatePace adds a task to a machine's pace.
func (r *run) updatePace(pace *exchange.Pace, workedMicros uint32) {
	if r.confirmed < timeWindow/8 || r.mean == 0 {
		return
	}
	sample := min(float64(workedMicros)/1e6/r.mean*exchange.EvenPace, math.MaxUint16)
	pace.Tasks = min(pace.Tasks, paceWindow-1) + 1
	pace.Time = uint16(math.Round(float64(pace.Time) + (sample-float64(pace.Time))/float64(pace.Tasks)))
}

// believe takes a machine's word on its pace. That it is quick counts only once a result of its has been confirmed here,
// since a lie takes no time. A pace from few tasks is drawn toward the mean, or the quickest would be the luckiest.
func (m *machine) believe(pace exchange.Pace) {
	const doubt = 3
	tasks := float32(pace.Tasks)
	if m.pace = (float32(pace.Time)/exchange.EvenPace*tasks + doubt) / (tasks + doubt); m.finished == 0 {
		m.pace = max(m.pace, 1)
	}
}

// tiny reports whether a job's tasks, as far as they have come back, take less time than asking for them.
func (r *run) tiny() bool { return r.confirmed > 0 && r.mean < tinyTask.Seconds() }

// timed reports whether most of the attempts so far have come back, so that the job's times are not just those of the quickest.
func (r *run) timed() bool { return r.confirmed > r.awaited }

func (r *run) longTask(m *machine) time.Duration {
	return time.Duration(float64(r.long) * float64(m.pace))
}

// A meter gives a count's recent rate as the quotient of two sums that decay alike, so it needs no first guess.
type meter struct{ last, counted, seconds float64 }

func (m *meter) read(count, elapsed, window float64) float64 {
	kept := math.Exp(-elapsed / window)
	if m.seconds > 0 {
		m.counted = m.counted*kept + count - m.last
	}
	m.last, m.seconds = count, m.seconds*kept+max(elapsed, time.Millisecond.Seconds())
	return m.counted / m.seconds
}

func (r *run) measure(now Moment) {
	elapsed := (now - r.measuredAt).Seconds()
	if r.measuredAt = now; r.done > 0 {
		r.rate = r.results.read(float64(r.done), elapsed, max(rateWindow.Seconds(), r.mean/2))
	}
	r.drawRate = r.draws.read(-float64(r.job.FreshLeft()), elapsed, rateWindow.Seconds())
}

// timeLeft is how long a job's fresh cards will last at the rates given. The jobs that are on offer divide the cores that they
// have between them by their shares, so one speeds up as the others end. One that is far slower than its share has some other limit.
func (p *Policy) timeLeft(r *run, rate func(*run) float64) time.Duration {
	cards := float64(r.job.FreshLeft())
	if cards == 0 {
		return 0
	}
	seconds := cards / rate(r)
	if slices.Contains(p.open, r) && r.mean > 0 {
		var cores, work float64
		for _, other := range p.open {
			if !other.ended {
				cores += rate(other) * other.mean
				work += min(float64(other.job.FreshLeft())*other.mean, cards*r.mean*other.share/r.share)
			}
		}
		seconds = max(work/cores, seconds/4)
	}
	if !(seconds < never.Seconds()) {
		return never
	}
	return time.Duration(seconds * float64(time.Second))
}

// expectEnd goes by the draws, which show at once if the machines that are quick enough are too few,
// but not by the rush with which an idle fleet fills up.
func (p *Policy) expectEnd(r *run) {
	r.freshLeft = p.timeLeft(r, func(r *run) float64 { return lastSpurt * min(r.drawRate, 1.25*r.rate) })
	if r.freshLeft > 0 {
		r.freshAt = p.now
	}
	r.ending = r.freshLeft <= r.long+time.Second
}

// inTime reports whether a machine could run so many long tasks, one after another,
// by when one of the given pace would have finished the job's last fresh card.
func (r *run) inTime(m *machine, quickPace float32, rounds int) bool {
	quick := time.Duration(float64(r.long) * float64(quickPace))
	return r.longTask(m)*time.Duration(rounds) <= r.freshLeft+quick+hairBreadth
}
