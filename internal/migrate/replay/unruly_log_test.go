package replay

import (
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// unruly sends what a fleet's own machines never do, through every kind of outage, and ends its jobs in every way.
func unruly(s stage) {
	s.Enroll(5, 2)
	var jobs []ident.Job
	for i, bytes := range []uint64{0, 0, 150 << 20, 0} {
		order := job.Order{ID: ident.Job{byte(i)}, Seed: ident.Hash{byte(i)}, Terms: shardtest.Terms(200, 200), InputBytes: bytes}
		jobs = append(jobs, s.Open(order).Order().ID)
	}
	asked, got := make([]exchange.Request, len(s.Machines)), make([]shard.Outcome, len(s.Machines))
	for round := range 360 {
		s.upset(round, jobs)
		blobsUp := round/10 != 9
		command := shard.NewCommand(nil, time.Unix(1_800_000_000, 0), 125*time.Millisecond, blobsUp)
		i := s.Rand.IntN(len(s.Machines))
		if s.Rand.IntN(4) > 0 {
			asked[i] = s.nextRequest(got[i], uint8(i))
		}
		command = shard.AppendTurn(command, s.Machines[i].ID, s.Machines[i].Enrollment, &asked[i])
		s.Observe(command)
		got[i] = s.Shard.Apply(command, true)[0]
	}
}

func (s stage) nextRequest(last shard.Outcome, cores uint8) exchange.Request {
	request := exchange.Request{
		Seq: last.Seq + min(1, s.Rand.Uint64N(6)), Want: pick[uint8](s.Rand, 0, 1, 3, 9, exchange.MaxHand, exchange.MaxHand),
		Cores: cores, WorkedMicros: s.Rand.Uint64N(1 << s.Rand.IntN(22)),
	}
	for _, grant := range last.Grants {
		report := exchange.Report{Task: grant.Task, Sealed: shardtest.Answer(grant.Task)}
		if request.Job = last.Order.ID; s.Rand.IntN(20) > 0 || pick(s.Rand, crash, hoard, disown)(&report) {
			request.Reports = append(request.Reports, report)
		}
	}
	if s.Rand.IntN(30) == 0 {
		request.Job = ident.Job{99}
	}
	return request
}

func disown(r *exchange.Report) bool {
	r.Failure = exchange.Disowned
	return true
}

func (s stage) upset(round int, jobs []ident.Job) {
	switch round {
	case 30, 50:
		s.tell(feed.Update{
			Machines:    []feed.Machine{{ID: 3, Barred: round == 30}, {ID: 5, Barred: round == 30}},
			Enrollments: []feed.Enrollment{{ID: 5, Presence: roster.Reachable, Barred: round == 30}},
		})
	case 60, 61, 62: // News that is stale, a part, and too new.
		at := s.Shard.Version() + uint64(round) - 61
		s.Apply(shard.AppendSync(nil, &feed.Update{From: at, To: at, Machines: []feed.Machine{{ID: ident.Machine(round - 54), Barred: true}}}))
	case 70:
		s.Apply(shard.AppendCheckpoint(nil, jobs[1]))
		s.tell(feed.Update{Open: []job.Order{*s.Shard.Job(jobs[1]).Order()}, Drop: []ident.Job{{99}}})
	case 110:
		s.Apply(shard.AppendCancel(nil, jobs[0], "asked"))
	case 280:
		s.tell(feed.Update{Drop: jobs[3:]})
	case 350:
		s.Apply(shard.AppendCancelAll(nil, "restored"))
	}
	if directoryUp := round/120 != 1; directoryUp && round%16 == 0 {
		s.tell(feed.Update{})
	}
}

func (s stage) tell(update feed.Update) {
	update.From, update.To = s.Shard.Version(), s.Shard.Version()+1
	s.Apply(shard.AppendSync(nil, &update))
}
