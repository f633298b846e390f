package replay

import (
	"time"

	"capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

const forever = 1000 * time.Hour

// A stage is a fleet whose shard's log is being recorded.
type stage struct{ *shardtest.Fleet }

func (s stage) pace(step, work time.Duration) {
	s.Step, s.Work = step, func(ident.Task) time.Duration { return work }
}

// run resumes the job whenever it waits for the customer.
func (s stage) run(j *job.Job, limit time.Duration) {
	for end := s.Now + limit; s.Now < end && !j.Ended(); s.RunFor(time.Second) {
		if status := j.Status(); status.State == job.Held && status.Hold != job.HoldOwners {
			s.Apply(shard.AppendResume(nil, j.Order().ID, status.Notice))
		}
	}
}

// misbehave spoils one report in so many.
func (s stage) misbehave(machines []*shardtest.Machine, how func(*exchange.Report) bool, oneIn int) {
	for _, m := range machines {
		m.Misbehave = func(r *exchange.Report) bool { return s.Rand.IntN(oneIn) > 0 || how(r) }
	}
}

func away(machines []*shardtest.Machine, until time.Duration) {
	for _, m := range machines {
		m.AwayUntil = until
	}
}

func (s stage) lie(r *exchange.Report) bool {
	r.Sealed = []byte{byte(s.Rand.IntN(256))}
	return true
}

func crash(r *exchange.Report) bool {
	r.Failure = exchange.Crashed
	return true
}

func hoard(*exchange.Report) bool { return false }
