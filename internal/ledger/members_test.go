package ledger

import (
	"fmt"
	"testing"

	"capline/internal/ledger/replica"
	"capline/internal/proto/layout"
)

func TestMembersChangeInTheSafestOrder(t *testing.T) {
	member := func(node int) replica.Member {
		return replica.Member{Node: replica.NodeID(node), Addr: fmt.Sprint(node)}
	}
	live := func(node int) replica.MemberStatus { return replica.MemberStatus{Member: member(node), Active: true} }
	dead := func(node int) replica.MemberStatus { return replica.MemberStatus{Member: member(node)} }
	learner := func(node int) replica.MemberStatus { return replica.MemberStatus{Member: member(node), Learner: true} }
	goal := []replica.Member{member(1), member(2), member(4)}
	zones := layout.Layout{Nodes: []layout.Node{{ID: 1, Zone: "a"}, {ID: 6, Zone: "a"}, {ID: 7, Zone: "b"}}}
	moved := replica.MemberStatus{Member: replica.Member{Node: 4, Addr: "before"}}
	for name, c := range map[string]struct {
		present     []replica.MemberStatus
		add, remove replica.NodeID
	}{
		"at the goal, even with a dead member": {[]replica.MemberStatus{live(1), dead(2), live(4)}, 0, 0},
		"a live voter waits for its successor": {[]replica.MemberStatus{live(1), live(2), live(3)}, 4, 0},
		"and for it to catch up":               {[]replica.MemberStatus{live(1), live(2), live(3), learner(4)}, 4, 0},
		"and then leaves":                      {[]replica.MemberStatus{live(1), live(2), live(3), live(4)}, 0, 3},
		"a silent voter waits too":             {[]replica.MemberStatus{live(1), live(2), dead(3), learner(4)}, 4, 0},
		"and then leaves before a live one":    {[]replica.MemberStatus{live(1), dead(3), live(4), live(5)}, 0, 3},
		"a group that is short only grows":     {[]replica.MemberStatus{live(1), dead(3)}, 2, 0},
		"a zone's second voter leaves at once": {[]replica.MemberStatus{live(1), live(2), live(6), live(7)}, 0, 6},
		"a number that has moved stays":        {[]replica.MemberStatus{live(1), live(2), live(3), moved}, 4, 0},
		"an unwanted learner leaves at once":   {[]replica.MemberStatus{live(1), live(2), learner(5)}, 0, 5},
	} {
		if add, remove := nextStep(c.present, goal, zones); add.Node != c.add || remove != c.remove {
			t.Errorf("%s: adds %d and removes %d", name, add.Node, remove)
		}
	}
}

func TestTheCollectorGivesASmallHeapRoomAndALargeOneLittle(t *testing.T) {
	for _, live := range []uint64{0, 10 << 20, 500 << 20, 2400 << 20} {
		headroom := live * uint64(collectorPercent(live, live/20)) / 100
		if live+headroom > 2700<<20 || live >= 100<<20 && headroom < 250<<20 {
			t.Errorf("%d MiB live gets %d MiB of headroom", live>>20, headroom>>20)
		}
	}
	if percent := collectorPercent(4<<30, 1<<30); percent != 25 {
		t.Errorf("a heap of which a quarter has pointers may grow by %d%%", percent)
	}
}
