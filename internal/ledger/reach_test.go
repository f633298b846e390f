package ledger

import (
	"slices"
	"strings"
	"testing"
)

func TestLedgersAgreeOnWhichOfThemPlacersReachBest(t *testing.T) {
	for ledgers, want := range map[string]string{
		"ab,ab,ab": "+++", ",,": "+++", "ab,a,": "+--", "abc,ab,bc": "+++",
		"a,b,b": "-++", "b,a,a": "-++", "a,b,c": "--+", "ab,bc,ac": "-+-", "ab,cd,cd,cd,a": "-+++-",
	} {
		var reach [][]string
		for names := range strings.SplitSeq(ledgers, ",") {
			reach = append(reach, strings.Split(names, ""))
		}
		got := ""
		for i, own := range reach {
			got += map[bool]string{false: "+", true: "-"}[outreached(own, slices.Concat(reach[:i], reach[i+1:]))]
		}
		if got != want {
			t.Errorf("of ledgers with the placers %s, those that may lead are %s, and not %s", ledgers, got, want)
		}
	}
}
