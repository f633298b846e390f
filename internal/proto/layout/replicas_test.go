package layout

import (
	"slices"
	"testing"
)

func TestAChangeOfReplicasKeepsEachGroupWholeAndItsZonesApart(t *testing.T) {
	for _, places := range [][]string{
		{"a:1", "b:1", "c:1", "d:1", "e:1"},
		{"a:1", "b:1", "c:1", "d:1", "e:1", "f:1", "g:1"},
		{"x=a:1", "x=b:1", "y=c:1", "y=d:1", "z=e:1"},
	} {
		l, err := New(places, 3)
		for _, replicas := range []int{5, 3} {
			before := l
			if err == nil {
				l, err = l.SetReplicas(replicas)
			}
			if err != nil || l.Validate() != nil || l.Replicas != replicas || l.Version != before.Version+1 {
				t.Fatalf("%v at %d replicas gives %+v, %v", places, replicas, l, err)
			}
			for i, group := range l.Groups {
				stays := slices.ContainsFunc(group.Members, func(id NodeID) bool { return slices.Contains(before.Groups[i].Members, id) })
				if len(l.crowded(group)) > 0 || !stays {
					t.Errorf("%v: group %d goes from %v to %v", places, i, before.Groups[i].Members, group.Members)
				}
			}
		}
	}
}

func TestFiveReplicasNeedTheirLedgersAndZones(t *testing.T) {
	for _, places := range [][]string{{"a:1", "b:1", "c:1", "d:1"}, {"x=a:1", "x=b:1", "x=c:1", "y=d:1", "z=e:1"}} {
		l, err := New(places, 3)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := l.SetReplicas(5); err == nil {
			t.Errorf("%v may keep five", places)
		}
	}
}
