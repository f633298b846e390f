package ledger

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"capline/internal/proto/layout"
)

func TestLedgersAgreeOnWhichOfThemPlacersReachBest(t *testing.T) {
	for ledgers, want := range map[string]string{
		"ab,ab,ab": "+++", ",,": "+++", "ab,a,": "+--", "abc,ab,bc": "+++",
		"a,b,b": "-++", "b,a,a": "-++", "a,b,c": "--+", "ab,bc,ac": "-+-", "ab,cd,cd,cd,a": "-+++-",
		"a,a,a,b,b,b": "+++---", "b,b,b,a,a,a": "+++---",
	} {
		reach, got := map[layout.NodeID][]string{}, ""
		for i, names := range strings.Split(ledgers, ",") {
			reach[layout.NodeID(1+i)] = strings.Split(names, "")
		}
		for _, node := range slices.Sorted(maps.Keys(reach)) {
			got += map[bool]string{false: "+", true: "-"}[outreached(reach[node], reach, []layout.NodeID{1, 2, 3})]
		}
		if got != want {
			t.Errorf("of ledgers with the placers %s, those that may lead are %s, and not %s", ledgers, got, want)
		}
	}
}
