package layout

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

func addrs(n int) (list []string) {
	for i := range n {
		list = append(list, fmt.Sprintf("l%d:7400", i+1))
	}
	return list
}

// atRest is the health of a cluster that has reached its layout.
func atRest(l Layout) Health {
	h := Health{Layout: l}
	for _, node := range l.Nodes {
		report := NodeHealth{Node: node, Attendance: map[netip.AddrPort]bool{{}: true}}
		for _, g := range l.Groups {
			if slices.Contains(g.Members, node.ID) {
				report.Replicas = append(report.Replicas, Replica{Group: g.ID, Leading: g.Members[0] == node.ID, Cleared: true, Voters: g.Members})
			}
		}
		h.Nodes = append(h.Nodes, report)
	}
	return h
}

func TestBadClustersAreRefused(t *testing.T) {
	for want, c := range map[string]struct {
		addrs    []string
		replicas int
	}{
		"3 or 5 replicas":   {addrs(4), 4},
		"at least 5":        {addrs(3), 5},
		"already has":       {[]string{"a:1", "b:1", "a:1"}, 3},
		`"b" is not`:        {[]string{"a:1", "b", "c:1"}, 3},
		`"b:70000" is not`:  {[]string{"a:1", "b:70000", "c:1"}, 3},
		`"x/y@b:1" is not`:  {[]string{"a:1", "x/y@b:1", "c:1"}, 3},
		"at most 64 ledger": {addrs(65), 3},
	} {
		if _, err := New(c.addrs, c.replicas); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestAnySeriesOfChangesKeepsEveryGroupWholeAndTheLoadEven(t *testing.T) {
	for seed := range uint64(60) {
		random, replicas := rand.New(rand.NewPCG(seed, 0)), 3+2*int(seed%2)
		l, _ := New(addrs(replicas+random.IntN(4)), replicas)
		for step := range 25 {
			before, _ := json.Marshal(l)
			addr, node := fmt.Sprintf("new%d:1", step), l.Nodes[random.IntN(len(l.Nodes))].ID
			next, err := [...]func() (Layout, error){
				func() (Layout, error) { return l.Add(addr) },
				func() (Layout, error) { return l.Remove(node) },
				func() (Layout, error) { return l.Replace(node, addr) },
			}[random.IntN(3)]()
			if after, _ := json.Marshal(l); string(after) != string(before) {
				t.Fatalf("seed %d: a change altered the layout that it started from", seed)
			}
			if err != nil {
				if len(l.Nodes) > replicas {
					t.Fatalf("seed %d: %v", seed, err)
				}
				continue
			}
			checkStep(t, l, next)
			if l, _ = atRest(next).Advance(); l.Changing() || len(atRest(l).Problems()) > 0 {
				t.Fatalf("seed %d: the change never finishes: %q", seed, atRest(l).Problems())
			}
			for _, node := range l.Nodes {
				if fair := replicas * len(l.Groups) / len(l.Nodes); l.held(node.ID) > fair+2 || l.led(node.ID) > len(l.Groups)/len(l.Nodes)+2 {
					t.Fatalf("seed %d: ledger %d holds %d and leads %d of %d groups", seed, node.ID, l.held(node.ID), l.led(node.ID), len(l.Groups))
				}
			}
		}
	}
}

func checkStep(t *testing.T, before, after Layout) {
	t.Helper()
	if err := after.Validate(); err != nil || after.Version != before.Version+1 {
		t.Fatalf("version %d after %d: %v", after.Version, before.Version, err)
	}
	for i, group := range before.Groups {
		kept := slices.DeleteFunc(slices.Clone(group.Members), func(id NodeID) bool { return !slices.Contains(after.Groups[i].Members, id) })
		if len(kept) < before.Replicas-1 {
			t.Fatalf("group %d goes from %v to %v in one step", i, group.Members, after.Groups[i].Members)
		}
	}
}

func TestANewShardGetsNoJobUntilEveryMemberRunsIt(t *testing.T) {
	l, _ := New(addrs(3), 3)
	l, _ = l.Add("l4:7400")
	health := atRest(l)
	health.Nodes[3].Replicas = nil
	if next, changed := health.Advance(); changed || len(next.ReadyShards()) != 6 {
		t.Errorf("the ready shards are %v", next.ReadyShards())
	}
}

func TestALeavingNodeStaysListedWhileAGroupHasIt(t *testing.T) {
	before, _ := New(addrs(4), 3)
	after, _ := before.Remove(2)
	health := atRest(before)
	health.Layout = after
	if _, changed := health.Advance(); changed {
		t.Error("the node was dropped")
	}
}

func TestAReplicaIsDeletedOnlyOnceItsLeaderHasLetItGo(t *testing.T) {
	before, _ := New(addrs(4), 3)
	after, _ := before.Remove(2)
	moving := atRest(before)
	moving.Layout = after
	for _, group := range before.Groups {
		if !slices.Contains(group.Members, 2) {
			continue
		}
		for name, health := range map[string]Health{
			"a member": atRest(before), "still a voter": moving, "unable to find the leader": {Layout: after}, "without a layout": {},
		} {
			if health.MayDelete(2, group.ID) {
				t.Errorf("a node that is %s may delete group %d", name, group.ID)
			}
		}
		if !atRest(after).MayDelete(2, group.ID) {
			t.Errorf("group %d has moved, and may not be deleted", group.ID)
		}
	}
}
