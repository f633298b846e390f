package replicasim

import (
	"strings"
	"testing"
	"time"

	"capline/internal/lab/long"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/core"
)

// All times in these tests are simulated, so the bounds hold on any machine.

func (f *fixture) mustSettle(t *testing.T) {
	t.Helper()
	if err := f.Settle(); err != nil {
		t.Fatal(err)
	}
}

// others lists the nodes but one.
func (f *fixture) others(but replica.NodeID) (others []replica.NodeID) {
	for _, n := range f.nodes {
		if n.id != but {
			others = append(others, n.id)
		}
	}
	return others
}

// timeToConfirm returns how long it takes until a new command is confirmed.
func (f *fixture) timeToConfirm(t *testing.T) time.Duration {
	t.Helper()
	start, confirmed := f.Now(), false
	defer f.Every(2*time.Millisecond, func() {
		if leader := f.Leader(); leader != 0 {
			f.Propose(leader, []byte("probe"), func(_ replica.Applied[uint64], err error) { confirmed = confirmed || err == nil })
		}
	})()
	if !f.RunUntil(settleLimit, func() bool { return confirmed }) {
		t.Fatalf("nothing was confirmed: %v\n%s", f.Err(), f.Describe())
	}
	return f.Now() - start
}

// forgetFiveCharges is the sequence with which plain Raft loses committed entries:
// two replicas commit five, the leader goes down, and the other comes back on a
// disk from before, beside the third that never had them.
func forgetFiveCharges(t *testing.T, bug Bug, empty bool) (f *fixture, leader replica.NodeID) {
	f = newFixture(Options{Seed: 1, Nodes: 3, Bug: bug}, 3)
	f.mustSettle(t)
	leader = f.Leader()
	forgetful, lagging := f.others(leader)[0], f.others(leader)[1]
	old := f.Backup(forgetful, 0)
	f.Kill(lagging)
	for range 5 {
		f.send(leader)
	}
	if f.Run(time.Second); f.confirmed != 5 {
		t.Fatalf("%d charges were confirmed", f.confirmed)
	}
	f.Kill(leader)
	if f.Rollback(old); empty {
		f.Wipe(forgetful)
	}
	f.Start(forgetful)
	f.Start(lagging)
	defer f.load(10 * time.Millisecond)()
	f.Run(time.Minute)
	return f, leader
}

func TestAnOldOrEmptyDiskCannotOutvoteCommittedEntries(t *testing.T) {
	for _, empty := range []bool{false, true} {
		f, leader := forgetFiveCharges(t, NoBug, empty)
		for _, id := range f.others(leader) {
			if s := f.Status(id); s.Cleared || s.Halt != core.BehindMark || !strings.Contains(s.Waiting, Member(leader).Addr) {
				t.Errorf("node %d should wait for node %d: %+v", id, leader, s)
			}
		}
		f.mustSettle(t)
		for _, n := range f.nodes {
			if count := f.Machine(n.id).(*watched).count; count != 5 {
				t.Errorf("node %d holds %d charges", n.id, count)
			}
		}
	}
}

func TestTheSameSequenceLosesEntriesIfAnOldDiskVotes(t *testing.T) {
	if f, _ := forgetFiveCharges(t, OldDiskVotes, false); f.Err() == nil || !strings.Contains(f.Err().Error(), "was lost") {
		t.Errorf("the run ended with %v", f.Err())
	}
}

func TestALeaderClearsAnEmptyDiskWhileAnotherNodeIsDead(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 5}, 5)
	defer f.load(5 * time.Millisecond)()
	f.Run(3 * time.Second)
	others := f.others(f.Leader())
	f.Kill(others[0])
	f.Wipe(others[1])
	f.Start(others[1])
	if !f.RunUntil(time.Second, func() bool { return f.Status(others[1]).Cleared }) {
		t.Fatal(f.Err(), f.Describe())
	}
	f.Kill(others[2]) // the quorum now needs the repaired node
	f.timeToConfirm(t)
}

func TestStallsAreShort(t *testing.T) {
	long.Test(t)
	t.Parallel()
	restartAll := func(f *fixture) {
		for _, n := range f.nodes {
			f.LosePower(n.id)
			f.Start(n.id)
		}
	}
	kill := func(f *fixture) { f.Kill(f.Leader()) }
	freeze := func(f *fixture) { f.Pause(f.Leader()) }
	isolate := func(f *fixture) { f.Isolate(f.Leader()) }
	const ms = time.Millisecond
	for _, c := range []struct {
		name           string
		fault          func(*fixture)
		latency, limit time.Duration
	}{
		{"death", kill, 0, 300 * ms},
		{"freeze", freeze, 0, 1100 * ms},
		{"isolation", isolate, 0, 1100 * ms},
		{"restart of all", restartAll, 0, 500 * ms},
		{"death at 80 ms", kill, 40 * ms, 500 * ms},
		{"freeze at 80 ms", freeze, 40 * ms, 1500 * ms},
	} {
		var longest, total time.Duration
		const runs = 100
		for seed := range uint64(runs) {
			size := 3 + 2*int(seed%2)
			f := newFixture(Options{Seed: seed, Nodes: size}, size)
			f.Conditions.Latency += c.latency
			f.load(10 * ms)
			f.Run(2*time.Second + f.upTo(time.Second))
			c.fault(f)
			stall := f.timeToConfirm(t)
			longest, total = max(longest, stall), total+stall
		}
		t.Logf("%s: mean %v, longest %v", c.name, total/runs, longest)
		if longest > c.limit {
			t.Errorf("%s stalled the group for more than %v", c.name, c.limit)
		}
	}
}

func TestSlownessCausesNoElection(t *testing.T) {
	for seed := range uint64(10) {
		f := newFixture(Options{Seed: seed, Nodes: 3}, 3)
		f.mustSettle(t)
		leader := f.Leader()
		term := f.Status(leader).Term
		f.Conditions = Conditions{
			Latency: 40 * time.Millisecond, Jitter: 40 * time.Millisecond, Loss: 0.01,
			Fsync: time.Second, Apply: 2 * time.Second, Snapshot: 5 * time.Second,
		}
		f.load(100 * time.Millisecond)
		f.Every(2*time.Second, func() { // a starved process
			if id := f.nodes[f.Rand.IntN(3)].id; f.Up(1) && f.Up(2) && f.Up(3) {
				f.Pause(id)
				f.After(300*time.Millisecond, func() { f.Resume(id) })
			}
		})
		if f.Run(time.Minute); f.Status(leader).Term != term || f.confirmed == 0 || f.Err() != nil {
			t.Errorf("seed %d confirmed %d: %v\n%s", seed, f.confirmed, f.Err(), f.Describe())
		}
	}
}

func TestAnElectionFinishesOnVerySlowDisks(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(Options{Seed: seed, Nodes: 3}, 3)
		f.Conditions.Fsync = 2 * time.Second
		f.timeToConfirm(t)
	}
}

func TestAReturningFollowerDoesNotDisturbTheLeader(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.mustSettle(t)
	leader := f.Leader()
	term, follower := f.Status(leader).Term, f.others(leader)[0]
	for _, fault := range []func(replica.NodeID){f.Kill, f.Pause, f.Wipe, func(id replica.NodeID) { f.Isolate(id) }} {
		fault(follower)
		f.Run(5 * time.Second)
		if f.mustSettle(t); f.Status(leader).Term != term {
			t.Fatal(f.Describe())
		}
	}
}

func TestALeaderWithoutAQuorumRefusesAndThenAnswersEveryCaller(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.mustSettle(t)
	leader := f.Leader()
	f.Isolate(leader)
	answers := map[error]int{}
	const commands = 10000
	for range commands {
		f.Propose(leader, []byte("x"), func(_ replica.Applied[uint64], err error) { answers[err]++ })
	}
	f.Run(time.Second)
	if refused := answers[replica.ErrOverloaded]; refused == 0 || refused+answers[replica.ErrOutcomeUnknown] != commands {
		t.Errorf("the answers were %v", answers)
	}
}

func TestTheLogStaysSmall(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.load(2 * time.Millisecond)
	f.Run(30 * time.Second)
	for _, n := range f.nodes {
		size := 0
		for _, file := range n.disk.folder(0).files {
			size += len(file.data)
		}
		if int64(size) > limits.MinLog || f.confirmed < 10000 {
			t.Errorf("node %d keeps %d bytes after %d commands", n.id, size, f.confirmed)
		}
	}
}

// The model checker found this sequence against a single round of reports.
func TestReportsFromDifferentMomentsDoNotClearAReplica(t *testing.T) {
	f := newFixture(Options{Seed: 1, Nodes: 3}, 3)
	f.mustSettle(t)
	leader := f.Leader()
	forgetful, late := f.others(leader)[0], f.others(leader)[1]
	old := f.Backup(forgetful, 0)
	f.Run(time.Millisecond)

	// The leader's own write hangs. One follower acknowledges the entry, and loses it.
	f.replicas[leader].lanes[core.LogLane] = []core.Job{nil}
	f.Cut(leader, late)
	f.send(leader)
	f.Run(20 * time.Millisecond)
	f.Rollback(old)

	// It hears from the other follower, which only then acknowledges the entry.
	f.Cut(forgetful, leader)
	f.Start(forgetful)
	f.Run(100 * time.Millisecond)
	f.Heal()
	f.Isolate(forgetful)
	if f.Run(400 * time.Millisecond); len(f.applied) != 1 {
		t.Fatalf("the entry was not committed:\n%s", f.Describe())
	}

	// It hears from the leader, which has meanwhile lost the entry with its power.
	f.LosePower(leader)
	f.Heal()
	f.Isolate(late)
	f.Start(leader)
	if f.Run(time.Second); f.Status(forgetful).Cleared {
		t.Errorf("a replica was cleared without a committed entry:\n%s", f.Describe())
	}
	f.mustSettle(t)
}
