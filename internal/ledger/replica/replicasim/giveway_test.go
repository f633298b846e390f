package replicasim

import (
	"testing"
	"time"

	"capline/internal/lab/long"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/wire"
)

// newPreferring returns a busy group of three that node 1 leads, as all prefer.
func newPreferring(t *testing.T, seed uint64) *fixture {
	f := newFixture(Options{Seed: seed, Nodes: 3}, 3)
	for _, in := range f.replicas {
		in.replica.PreferLeader(1)
	}
	f.load(10 * time.Millisecond)
	if !f.RunUntil(5*time.Second, func() bool { return f.IsLeader(1) }) {
		t.Fatal(f.Describe())
	}
	f.Run(3 * time.Second)
	return f
}

func (f *fixture) handicap(all ...wire.Handicap) {
	for i, h := range all {
		f.replicas[replica.NodeID(i+1)].replica.SetStanding(wire.Standing{Handicap: h})
	}
}

func TestALeaderGivesWayOnlyToANodeThatIsClearlyBetter(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		handicaps []wire.Handicap
		leader    replica.NodeID
	}{
		{[]wire.Handicap{wire.Strained, wire.Well, wire.Well}, 1},
		{[]wire.Handicap{wire.Slow, wire.Slow, wire.Well}, 1},
		{[]wire.Handicap{wire.Slow, wire.Well, wire.Strained}, 2},
		{[]wire.Handicap{wire.Slow, wire.Strained, wire.Slow}, 1},
		{[]wire.Handicap{wire.Slow, wire.Slow, wire.Slow}, 1},
		{[]wire.Handicap{wire.Cramped, wire.Cramped, wire.Cramped}, 1},
		{[]wire.Handicap{wire.Cramped, wire.Cramped, wire.Well}, 3},
		{[]wire.Handicap{wire.Ailing, wire.Cramped, wire.Ailing}, 2},
		{[]wire.Handicap{wire.Unfit, wire.Unfit, wire.Slow}, 3},
		{[]wire.Handicap{wire.Unfit, wire.Unfit, wire.Unfit}, 1},
	} {
		for seed := range uint64(5) {
			f := newPreferring(t, seed)
			term := f.Status(1).Term
			if c.leader != 1 {
				term++
			}
			f.handicap(c.handicaps...)
			for _, wait := range []time.Duration{500 * time.Millisecond, 15 * time.Second} {
				if f.Run(wait); f.Leader() != c.leader || f.Status(c.leader).Term != term {
					t.Fatalf("with %v, want node %d to lead in term %d\n%s", c.handicaps, c.leader, term, f.Describe())
				}
			}
			f.handicap(wire.Well, wire.Well, wire.Well)
			if f.Run(2 * time.Second); f.Leader() != 1 || f.Err() != nil {
				t.Fatalf("after %v the lead did not go home: %v\n%s", c.handicaps, f.Err(), f.Describe())
			}
		}
	}
}

func TestFullDisksDoNotKeepASlowLeader(t *testing.T) {
	full := func(pace wire.Handicap) wire.Standing { return wire.Standing{Handicap: wire.Cramped, Pace: pace} }
	slow := wire.Standing{Handicap: wire.Slow, Pace: wire.Slow}
	for standings, leader := range map[[3]wire.Standing]replica.NodeID{
		{full(wire.Slow), full(wire.Well), full(wire.Strained)}: 2,
		{full(wire.Slow), full(wire.Strained), full(wire.Well)}: 3,
		{full(wire.Slow), full(wire.Slow), full(wire.Well)}:     1,
		{slow, full(wire.Well), {}}:                             3,
		{slow, full(wire.Well), full(wire.Well)}:                1,
	} {
		f := newPreferring(t, 1)
		term := f.Status(1).Term
		for i, standing := range standings {
			f.replicas[replica.NodeID(i+1)].replica.SetStanding(standing)
		}
		if f.Run(15 * time.Second); f.Leader() != leader || f.Status(leader).Term > term+1 {
			t.Errorf("with %v, want node %d to lead\n%s", standings, leader, f.Describe())
		}
	}
}

func TestASlowLeaderPilesNothingOnANodeThatHasTakenOthersLeads(t *testing.T) {
	for surplus, leader := range map[[2]uint16]replica.NodeID{{0, 1}: 2, {1, 0}: 3, {2, 1}: 3, {2, 2}: 1} {
		f := newPreferring(t, 1)
		f.replicas[2].replica.SetStanding(wire.Standing{Surplus: surplus[0]})
		f.replicas[3].replica.SetStanding(wire.Standing{Surplus: surplus[1]})
		f.handicap(wire.Slow)
		if f.Run(5 * time.Second); f.Leader() != leader {
			t.Errorf("with surpluses of %v, node %d leads", surplus, f.Leader())
		}
	}
}

func TestAPreferredLeaderThatThawsIsNotHandedTheLeadBeforeItHasNoticed(t *testing.T) {
	for seed := range uint64(10) {
		f := newPreferring(t, seed)
		f.Pause(1)
		f.Run(3 * time.Second)
		term := f.Status(f.Leader()).Term
		f.Resume(1)
		f.Run(500 * time.Millisecond)
		f.handicap(wire.Slow)
		if f.Run(5 * time.Second); f.Leader() == 1 || f.Status(f.Leader()).Term != term {
			t.Fatal(f.Describe())
		}
	}
}

func TestABusyLeaderGivesWayThoughItsMarkIsSlow(t *testing.T) {
	for seed := range uint64(5) {
		f := newPreferring(t, seed)
		f.Conditions.Store = 2 * time.Second
		f.Run(5 * time.Second)
		f.handicap(wire.Unfit)
		if !f.RunUntil(5*time.Second, func() bool { return !f.IsLeader(1) }) || !f.RunUntil(15*time.Second, func() bool { return f.Leader() > 1 }) || f.Err() != nil {
			t.Errorf("seed %d: %v\n%s", seed, f.Err(), f.Describe())
		}
	}
}
