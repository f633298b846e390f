package layout

import (
	"testing"

	"capline/internal/base/must"
)

func TestAShardIsGivenUpIfAMemberMovesBeforeItIsMade(t *testing.T) {
	l := must.Get(must.Get(New(addrs(3), 3)).Add("new:1"))
	next, _ := l.Record([]Node{{ID: l.Groups[7].Members[1], Addr: "moved:1", Generation: 1}})
	if !next.Groups[7].Abandoned() || l.Groups[7].Abandoned() || next.Version != l.Version+1 || len(next.ReadyShards()) != 6 {
		t.Errorf("the layout is %+v", next)
	}
}

func TestNoLayoutTakesAZoneAway(t *testing.T) {
	l := must.Get(New([]string{"a=h:1", "b=h:2", "c=h:3"}, 3))
	next := must.Get(l.Add("a=h:4"))
	if err := l.CheckKeepsZones(next); err != nil {
		t.Error(err)
	}
	if next.Nodes[0].Zone = ""; l.CheckKeepsZones(next) == nil {
		t.Error("a ledger has lost its zone")
	}
}
