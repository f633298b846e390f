package fleet

import (
	"bytes"
	"testing"

	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

func TestLiesOnOneDocumentDifferAcrossSubfleets(t *testing.T) {
	told := map[string]bool{}
	for number := range 8 {
		s := newSubfleet(setup{Slices: 8, Number: number})
		for range 16 {
			told[string(OwnLie(1, s.nextLie(ident.Job{}, 0)))] = true
		}
	}
	if len(told) != 8*16 {
		t.Errorf("only %d lies differ", len(told))
	}
}

func TestASharedLieIsWrongButCanBeCombined(t *testing.T) {
	for story := range scenario.Dice(100) {
		truth := []byte{byte(story % 5)}
		lie := SharedLie(truth, story)
		if _, err := function.BuiltIn(0).Combine(t.Context(), [][]byte{lie}); err != nil || bytes.Equal(lie, truth) {
			t.Errorf("%v became %v: %v", truth, lie, err)
		}
	}
}
