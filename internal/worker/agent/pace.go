package agent

import (
	"cmp"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/wire"
	"capline/internal/worker/runner"
)

// journal/holding-ahead.md has the measurements behind these.
const (
	// reportWithin is the longest that a result waits for others to share its request.
	reportWithin = exchange.ResultsWait
	// A request is worth leastBatch tasks, or one for every second core, or batchTime of work if that is more.
	// But no task is taken that would wait for a core for longer than longestQueue.
	leastBatch              = 8
	batchTime, longestQueue = 500 * time.Millisecond, runner.LongestQueue
	// crowdedBatch takes the place of leastBatch at a crowded placer. More would be copied if the overload ended near a job's end: see journal/stints.md.
	crowdedBatch = 16
	// mostHeld is for each core. More saves few requests, and on a machine that is short of time makes every task late.
	mostHeld = 32
	// A task that takes longer than so many round trips is not worth holding ahead just to hide one.
	worthHiding = 50
	// firstRecords is how many tasks a machine takes before it has seen how large their records are, and how many cores one keeps busy.
	firstRecords = 1
)

// A pace is what a machine has learned of its own speed. Each figure is a running mean, or zero while unknown.
type pace struct {
	// task is the time that one core takes over a group.
	task time.Duration
	// record is the size of a task's record, and rate the bytes a second that the link last brought.
	record int64
	rate   float64
	// roundTrip is the time from a request to its answer.
	roundTrip time.Duration
	// carried is what the shards make of it.
	carried exchange.Pace
}

func learn[T ~int64](mean *T, sample T) {
	if *mean == 0 {
		*mean = max(sample, 1)
	} else {
		*mean += (sample - *mean) / 4
	}
}

// noteRoundTrip discounts a sample that is far above the rest, since a change of leader says nothing of the next request.
func (p *pace) noteRoundTrip(took time.Duration) {
	if p.roundTrip != 0 {
		took = min(took, 2*p.roundTrip+batchTime/4)
	}
	learn(&p.roundTrip, took)
}

// download is the time that the link takes over a record. Until its first credit has measured it, it is taken to be slow.
func (p *pace) download() time.Duration {
	rate := cmp.Or(p.rate, wire.FirstCredit/creditTime.Seconds())
	return time.Duration(float64(p.record) / rate * float64(time.Second))
}

// ahead returns how many tasks to queue behind those that run, and the length at which the queue is topped up.
func (p *pace) ahead(cores int, crowded bool) (most, low int) {
	if p.task == 0 {
		return 0, -1
	}
	// A task starts about every gap, and one that is asked for now could start after delay.
	gap, delay := max(p.task/time.Duration(cores), p.download(), time.Microsecond), p.roundTrip+p.download()
	batch := max(leastBatch, cores/2, int(batchTime/gap))
	if crowded {
		batch = max(batch, crowdedBatch)
	}
	batch = min(batch, int(longestQueue/gap))
	if batch < 2 && p.task > worthHiding*delay {
		return 0, -1
	}
	low = int(2 * delay / gap)
	most = min(low+max(batch, 1), (mostHeld-1)*cores)
	return most, min(low, most/2)
}

// soonDone reports whether so many tasks take too little of a round trip to hide it. Their results then go in one request.
func (p *pace) soonDone(tasks, cores int) bool {
	return p.task*time.Duration(tasks)/time.Duration(cores) < p.roundTrip/2
}

// downloadable is how many records may be on their way, so that a slow link holds no tasks that it cannot start for long.
func (p *pace) downloadable() int {
	if p.record == 0 {
		return firstRecords
	}
	return 1 + int((reportWithin+2*p.roundTrip)/max(p.download(), time.Millisecond))
}
