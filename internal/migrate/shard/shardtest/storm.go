package shardtest

import (
	"time"

	"capline/internal/migrate/exchange"
	"capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/proto/ident"
)

// Storm puts a random, unruly fleet to work on the running jobs for so long: machines lie, fail, hoard, pause and reboot,
// and owners merge. Then it calms the fleet, and does for the jobs whatever their holds ask, until they end or an hour passes.
func (f *Fleet) Storm(length time.Duration) {
	for _, m := range f.Machines {
		m.Speed = 0.3 + 3*f.Rand.Float64()
		if f.Rand.IntN(8) == 0 {
			m.Misbehave = f.vice(f.Rand.IntN(4))
		}
	}
	for end := f.Now + length; f.Now < end; f.Tick() {
		m := f.Machines[f.Rand.IntN(len(f.Machines))]
		switch chance := f.Rand.IntN(100); {
		case chance < 10:
			m.AwayUntil = f.Now + time.Duration(f.Rand.IntN(150))*time.Second
		case chance < 30:
			m.Reboot()
		case chance < 34:
			f.Merge(m.Enrollment, f.Machines[f.Rand.IntN(len(f.Machines))].Enrollment)
		}
	}
	for _, m := range f.Machines {
		m.Misbehave = nil
	}
	for end := f.Now + time.Hour; f.Now < end && f.answerHolds(); {
		f.RunFor(time.Second)
	}
}

func (f *Fleet) vice(kind int) func(*exchange.Report) bool {
	return func(report *exchange.Report) bool {
		if f.Rand.IntN(2) == 0 {
			return true
		}
		switch kind {
		case 0:
			report.Sealed = Answer(ident.Task(f.Rand.Uint32() | 1<<31))
		case 1:
			report.Failure = exchange.Crashed
		case 2:
			report.Failure = exchange.Disowned
		}
		return kind != 3
	}
}

// answerHolds reports whether any job is still going.
func (f *Fleet) answerHolds() bool {
	going := false
	for _, j := range f.Shard.Jobs() {
		status := j.Status()
		going = going || !j.Ended()
		if status.Hold == job.HoldOwners {
			f.Enroll(status.OwnersMissing, 1)
		} else if status.State == job.Held {
			f.Apply(shard.AppendResume(nil, j.Order().ID, status.Notice))
		}
	}
	return going
}
