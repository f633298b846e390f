package replicasim

import (
	"testing"
	"time"

	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/wire"
)

func TestALeaderWhoseEntriesDoNotArriveGivesWayUntilTheyDo(t *testing.T) {
	for seed := range uint64(3) {
		f := newPreferring(t, seed)
		f.Conditions.LosesBulk = func(from, _ replica.NodeID) bool { return from == 1 }
		f.Run(8 * time.Second)
		leader, confirmed := f.Leader(), f.confirmed
		if leader <= 1 {
			t.Fatal(f.Describe())
		}
		term := f.Status(leader).Term
		if f.Run(time.Minute); f.Status(leader).Term != term || f.confirmed == confirmed {
			t.Fatal("the lead did not stay with a sound node\n", f.Describe())
		}
		f.Conditions.LosesBulk = nil
		if f.Run(5 * time.Second); f.Leader() != 1 || f.Err() != nil {
			t.Fatal("the lead did not go home", f.Err(), f.Describe())
		}
	}
}

func TestALeaderWhoseEntriesDoNotArriveGivesWayThoughNoDiskHasRoomForAResult(t *testing.T) {
	f := newPreferring(t, 1)
	f.handicap(wire.Cramped, wire.Cramped, wire.Cramped)
	f.Conditions.LosesBulk = func(from, _ replica.NodeID) bool { return from == 1 }
	if f.Run(8 * time.Second); f.Leader() <= 1 {
		t.Fatal(f.Describe())
	}
}

func TestALeaderWhoseEntriesDoNotArriveGivesWayThoughAFollowerHasOtherTrouble(t *testing.T) {
	resting := wire.Standing{Handicap: wire.Strained}
	for _, followers := range [][2]wire.Standing{
		{resting, resting},
		{{Handicap: wire.Strained, Pace: wire.Strained}},
		{{Handicap: wire.Slow, Pace: wire.Slow}},
		{{Handicap: wire.Ailing}},
	} {
		f := newPreferring(t, 1)
		for i, standing := range followers {
			f.replicas[replica.NodeID(i+2)].replica.SetStanding(standing)
		}
		f.Conditions.LosesBulk = func(from, _ replica.NodeID) bool { return from == 1 }
		if f.Run(10 * time.Second); f.Leader() <= 1 {
			t.Errorf("with %+v\n%s", followers, f.Describe())
		}
	}
}

func TestTheLeadDoesNotGoRoundWhileNobodysEntriesArrive(t *testing.T) {
	f := newPreferring(t, 1)
	f.Conditions.LosesBulk = func(_, _ replica.NodeID) bool { return true }
	f.Run(25 * time.Second)
	term := f.Status(1).Term
	if f.Run(10 * time.Second); f.Status(1).Term != term {
		t.Fatal(f.Describe())
	}
}

func TestALeaderNamesTheVoterThatGetsNoEntries(t *testing.T) {
	f := newPreferring(t, 1)
	f.Conditions.LosesBulk = func(_, to replica.NodeID) bool { return to == 3 }
	for _, lags := range []bool{true, false} {
		f.Run(10 * time.Second)
		for _, m := range f.Status(1).Members {
			if m.Lags != (lags && m.Node == 3) || f.Leader() != 1 {
				t.Fatalf("%+v\n%s", m, f.Describe())
			}
		}
		f.Conditions.LosesBulk = nil
	}
}

func TestTheLeadIsNotHandedToANodeWhoseStoreAils(t *testing.T) {
	f := newPreferring(t, 1)
	f.handicap(wire.Ailing)
	f.Run(time.Second)
	f.replicas[1].replica.SetStanding(wire.Standing{StoreAils: true})
	if f.RunUntil(20*time.Second, func() bool { return f.Leader() <= 1 }) {
		t.Fatal(f.Describe())
	}
}

func TestANodeThatStartedJustBeforeItsStoreIsSoonHandedTheLead(t *testing.T) {
	f := newPreferring(t, 1)
	f.Kill(1)
	f.Run(3 * time.Second)
	f.CutFromStore(1)
	f.Start(1)
	f.Run(300 * time.Millisecond)
	f.Heal()
	if !f.RunUntil(4*time.Second, func() bool { return f.Leader() == 1 }) {
		t.Fatal(f.Describe())
	}
}
