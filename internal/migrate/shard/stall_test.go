package shard_test

import (
	"testing"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/exchange"
)

// answer reports a hand truthfully, and asks for nothing.
func answer(f *shardtest.Fleet, m *shardtest.Machine, dealt shard.Outcome) {
	request := exchange.Request{Seq: dealt.Seq + 1, Job: dealt.Order.ID}
	for _, grant := range dealt.Grants {
		request.Reports = append(request.Reports, exchange.Report{Task: grant.Task, Sealed: shardtest.Answer(grant.Task)})
	}
	f.Turn(m, request)
}

// draw keeps asking on behalf of one machine until it is dealt a hand.
func draw(t *testing.T, f *shardtest.Fleet, m *shardtest.Machine) shard.Outcome {
	t.Helper()
	for end := f.Now + time.Hour; f.Now < end; f.Tick() {
		if outcome := f.Turn(m, ask(f.Turn(m, exchange.Request{}).Seq+1)); len(outcome.Grants) > 0 {
			return outcome
		}
	}
	t.Fatalf("machine %d is dealt nothing", m.ID)
	return shard.Outcome{}
}

func setAway(machines []*shardtest.Machine, until time.Duration) {
	for _, m := range machines {
		m.AwayUntil = until
	}
}

func TestARecheckDoesNotWaitForAReaderWhoLeftOnceTheResultWasAccepted(t *testing.T) {
	f := shardtest.New(1)
	m := f.Enroll(8, 1)
	setAway(m, 24*time.Hour)
	j := f.Submit(shardtest.Terms(1, 1))
	answer(f, m[0], draw(t, f, m[0]))
	late, spare := draw(t, f, m[1]), draw(t, f, m[2]) // the third card comes once the second is lost
	answer(f, m[1], late)
	f.Turn(m[2], exchange.Request{Seq: spare.Seq + 1})
	f.Merge(m[0].Enrollment, m[1].Enrollment)
	if status := j.Status(); len(status.Dependent) != 1 {
		t.Fatalf("the merge left %+v", status)
	}
	setAway(m, 0)
	finish(t, f, j, time.Hour)
}

func TestASpentOwnerIsWokenWhenItMayTakeItsOwnLostAttemptAgain(t *testing.T) {
	f := shardtest.New(1)
	owner, other := f.Enroll(1, 4), f.Enroll(1, 1)
	leaving := owner[1:]
	terms := shardtest.Terms(3, 3)
	terms.Combine = false
	j := f.Submit(terms)
	setAway(leaving, 24*time.Hour)
	setAway(other, time.Second)
	var dealt []shard.Outcome
	for _, m := range leaving {
		dealt = append(dealt, draw(t, f, m))
	}
	f.RunFor(time.Second / 2) // its last machine asks, and is told that the owner is spent
	for i, m := range leaving {
		f.Turn(m, exchange.Request{Seq: dealt[i].Seq + 1})
	}
	finish(t, f, j, time.Hour)
}

// largeDeckFleet opens a job that reads each group twice at a cap of all its groups, for a fleet that then loses an owner.
func largeDeckFleet(f *shardtest.Fleet, groups uint32) *job.Job {
	f.Work = fixedWork(10 * time.Millisecond)
	gone := f.Enroll(1, 1)[0]
	gone.AwayUntil = 1000 * time.Hour
	terms := shardtest.Terms(groups, groups)
	terms.Combine = false
	j := f.Submit(terms)
	f.SetPresence(gone.Enrollment, roster.Seen)
	return j
}

func TestTheLimitLiftsWhenNoDrawCanReachTheFewCardsThatCouldBeTaken(t *testing.T) {
	for seed := range uint64(3) {
		f := shardtest.New(seed)
		f.Enroll(3, 8)
		f.Enroll(1, 1)
		finish(t, f, largeDeckFleet(f, 100_000), time.Hour)
	}
}

func TestALargeDeckThatNoDrawCanMoveIsHeldWithAReason(t *testing.T) {
	f := shardtest.New(1)
	f.Enroll(1, 4)
	hold(t, f, largeDeckFleet(f, 5000), job.HoldOwners)
}
