package replicasim

import (
	"testing"
	"time"

	"capline/internal/lab/long"
	"capline/internal/ledger/replica"
)

// read reads on a node, and checks that the answer has every command that any replica had applied before.
func (f *fixture) read(on replica.NodeID, answers *int) {
	before := uint64(len(f.history))
	f.Read(on, func(err error) {
		if err != nil {
			return
		}
		*answers++
		if count := f.Machine(on).(*watched).count; count < before {
			f.Failf("node %d answered with %d commands, though %d had been applied before it was asked", on, count, before)
		}
	})
}

// poll reads on every node that believes that it leads, and counts the answers.
func (f *fixture) poll(every time.Duration) (answers *int) {
	answers = new(int)
	f.Every(every, func() {
		for _, id := range f.all() {
			if f.IsLeader(id) {
				f.read(id, answers)
			}
		}
	})
	return answers
}

func TestReadsWriteNothing(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		f := newFixture(Options{Seed: 1, Nodes: size}, size)
		f.timeToConfirm(t)
		f.mustSettle(t)
		f.Run(10 * time.Second) // The head's last entries spill.
		writes, last := f.store.writes, f.Status(f.Leader()).LastIndex
		const reads = 1000
		answers := new(int)
		for range reads {
			f.read(f.Leader(), answers)
			f.Run(f.upTo(10 * time.Millisecond))
		}
		if f.Run(time.Second); *answers != reads || f.store.writes != writes || f.Status(f.Leader()).LastIndex != last || f.Err() != nil {
			t.Errorf("%d answers took %d marks and %d entries: %v", *answers, f.store.writes-writes, f.Status(f.Leader()).LastIndex-last, f.Err())
		}
	}
}

func TestNoReadIsStaleUnderRandomFaults(t *testing.T) {
	long.Test(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		size := 3 + 2*int(seed%2)
		for _, witness := range []bool{false, true} {
			f := newFixture(Options{Seed: seed, Nodes: size, Witness: witness}, size)
			stop, answers := f.load(time.Duration(10+seed%5*100)*time.Millisecond), f.poll(7*time.Millisecond)
			f.Chaos(30 * time.Second)
			stop()
			f.mustSettle(t)
			before := *answers
			if !f.RunUntil(time.Second, func() bool { return *answers > before }) {
				t.Errorf("seed %d: no read was answered after healing: %v", seed, f.Err())
			}
		}
	}
}

// They still have a leader and a quorum, so only the mark can tell.
func TestReplicasThatAreAllResumedAnswerNoReadUntilTheyHaveCaughtUp(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(Options{Seed: seed, Nodes: 3}, 3)
		f.timeToConfirm(t)
		f.mustSettle(t)
		images := []Image{f.image(t, 1), f.image(t, 2), f.image(t, 3)}
		f.timeToConfirm(t)
		for _, image := range images {
			f.ResumeImage(image)
		}
		whole := f.store.contents()
		f.store.loseTail(0)
		answers := f.poll(time.Millisecond)
		if f.Run(5 * time.Second); *answers > 0 || f.Err() != nil {
			t.Errorf("seed %d: %d reads were answered: %v", seed, *answers, f.Err())
		}
		f.store.objects = whole // A read checks that its answer has every command.
		if !f.RunUntil(5*time.Second, func() bool { return *answers > 0 }) {
			t.Errorf("seed %d: no read was answered after a catch-up: %v", seed, f.Err())
		}
	}
}

// A store that has been put back still names the old leader, so only the quorum can tell.
func TestADeposedLeaderAnswersNoReadEvenIfTheStoreIsOld(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.timeToConfirm(t)
	f.mustSettle(t)
	old, mark, answers := f.Leader(), f.store.contents(), 0
	f.Pause(old)
	f.timeToConfirm(t)
	f.Isolate(old)
	f.store.objects = mark
	f.Resume(old)
	f.read(old, &answers)
	if f.Run(5 * time.Second); answers > 0 {
		t.Error("the read was answered")
	}
}

// Raft numbers a leader's reads, and panics if a quorum confirms one that it has not begun.
func TestAResumedLeaderIgnoresAnswersToReadsThatItHasForgotten(t *testing.T) {
	const latency = 10 * time.Millisecond
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.timeToConfirm(t)
	f.mustSettle(t)
	leader, answers := f.Leader(), 0
	image := f.image(t, leader)
	f.Conditions = Conditions{Latency: latency}
	f.read(leader, &answers)
	f.Run(3 * latency / 2)
	f.ResumeImage(image)
	f.Run(2 * latency)
	answers = 0
	f.read(f.Leader(), &answers)
	if f.Run(time.Second); answers != 1 || f.Err() != nil {
		t.Errorf("%d answers to the next read: %v", answers, f.Err())
	}
}
