package layout

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"capline/internal/base/must"
)

// inZones puts a ledger in the zone of each letter.
func inZones(letters string) (places []string) {
	for i, addr := range addrs(len(letters)) {
		places = append(places, letters[i:i+1]+"="+addr)
	}
	return places
}

// checkRule counts for itself, so that it shares no mistake with the code that places groups.
func checkRule(t *testing.T, l Layout) {
	t.Helper()
	if err := l.Validate(); err != nil {
		t.Fatal(err)
	}
	for _, group := range l.Groups {
		held := map[string]int{}
		for _, node := range l.Members(group.ID) {
			if held[node.Zone]++; node.Zone == "" || node.Leaving || 2*held[node.Zone] >= l.Replicas {
				t.Fatalf("group %d is on %v", group.ID, l.Members(group.ID))
			}
		}
	}
}

func TestANewClusterOutlastsAnyZoneAndIsEvenWithinEach(t *testing.T) {
	for letters, replicas := range map[string]int{"abc": 3, "aabbcc": 3, "aaabbcc": 3, "aaaabc": 3, "abcabcabc": 3, "aabbccdd": 3, "aabbc": 5, "aaaabbbbcccc": 5, "aaabcd": 5} {
		l := must.Get(New(inZones(letters), replicas))
		checkRule(t, l)
		checkRule(t, must.Get(l.Replace(1, "x:1")))
		for _, a := range l.Nodes {
			for _, b := range l.Nodes {
				if a.Zone == b.Zone && l.held(a.ID) > l.held(b.ID)+1 || l.led(a.ID) > l.led(b.ID)+2 {
					t.Errorf("%s: ledger %d holds %d and leads %d, and ledger %d holds %d and leads %d", letters, a.ID, l.held(a.ID), l.led(a.ID), b.ID, l.held(b.ID), l.led(b.ID))
				}
			}
		}
	}
}

func TestZonesThatCannotKeepTheRuleAreRefused(t *testing.T) {
	zoned, plain := must.Get(New(inZones("aabc"), 3)), must.Get(New(addrs(3), 3))
	refuse := func(want string) func(Layout, error) {
		return func(_ Layout, err error) {
			if t.Helper(); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("want %q, got %v", want, err)
			}
		}
	}
	refuse("for only 2")(New(inZones("aabb"), 3))
	refuse("for only 2")(New(inZones("aAb"), 3))
	refuse("for only 4")(New(inZones("aaabc"), 5))
	refuse("not a zone's name")(New(inZones("a c"), 3))
	refuse("x:1 has none")(New(append(inZones("abc"), "x:1"), 3))
	refuse("x:1 has none")(zoned.Add("x:1"))
	refuse("x:1 has a zone")(plain.Add("a=x:1"))
	refuse("for only 2")(zoned.Remove(3))
	refuse("for only 2")(zoned.Replace(3, "a=x:1"))
	refuse("has none")(plain.SetZones(map[NodeID]string{1: "a"}))
	refuse("no ledger 9")(plain.SetZones(map[NodeID]string{9: "a"}))
}

func TestAnySeriesOfChangesKeepsTheZoneRule(t *testing.T) {
	for seed := range uint64(60) {
		random, replicas := rand.New(rand.NewPCG(seed, 1)), 3+2*int(seed%2)
		l := must.Get(New(addrs(6), replicas))
		l = must.Get(l.SetZones(map[NodeID]string{1: "a", 2: "a", 3: "b", 4: "b", 5: "c", 6: "c"}))
		made := 0
		for step := range 30 {
			checkRule(t, l)
			zone, addr, node := string(rune('a'+random.IntN(4))), fmt.Sprintf("new%d:1", step), l.Nodes[random.IntN(len(l.Nodes))].ID
			next, err := [...]func() (Layout, error){
				func() (Layout, error) { return l.Add(Place(zone, addr)) },
				func() (Layout, error) { return l.Remove(node) },
				func() (Layout, error) { return l.Replace(node, addr) },
				func() (Layout, error) { return l.Replace(node, Place(zone, addr)) },
				func() (Layout, error) { return l.SetZones(map[NodeID]string{node: zone}) },
			}[random.IntN(5)]()
			if err != nil {
				continue
			}
			if l, made = next, made+1; random.IntN(3) > 0 { // Otherwise the next change finds this one under way.
				l, _ = atRest(next).Advance()
			}
		}
		if made < 10 {
			t.Errorf("seed %d: only %d changes were allowed", seed, made)
		}
	}
}
