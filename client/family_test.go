package client

import (
	"fmt"
	"slices"
	"testing"

	"capline/internal/lab/functiontest"
)

func textsAsGroups(groups ...[]string) (all [][]Document) {
	for g, texts := range groups {
		all = append(all, nil)
		for d, text := range texts {
			all[g] = append(all[g], Document{ID: fmt.Sprint(g, "-", d), Bytes: []byte(text)})
		}
	}
	return all
}

func (s submitted) states() (states []LabelState) {
	for _, label := range s.labels(s.j) {
		states = append(states, label.State)
	}
	return states
}

func TestFinishWithMoreMemoryReplacesOnlyRowsThatLackedTheirFamily(t *testing.T) {
	for noFamilies, want := range map[bool][2]LabelState{false: {Apart, Local}, true: {Accepted, Accepted}} {
		options := JobOptions{Cap: Percent(100), Module: functiontest.Reactor(t, functiontest.Family), Function: Function{MemoryMiB: 64}, NoFamilies: noFamilies}
		s := submitGroups(t, textsAsGroups(slices.Repeat([]string{"f BIG"}, 4)), options)
		var shown []LabelState
		must(s.c.Finish(t.Context(), s.j, FinishOptions{Documents: documentsOf(s.groups), Function: &Function{MemoryMiB: 256}, Progress: func(int) {
			s.accept(s.j, GroupTask(0), s.right[0]) // The volunteers end first.
			shown = s.states()
		}}))
		if got := [2]LabelState{shown[3], s.states()[3]}; got != want {
			t.Errorf("with NoFamilies %t a row is %s and then %s", noFamilies, got[0], got[1])
		}
	}
}

func TestFinishRefusesAKeptDocumentThatHasChangedAndSavesNothing(t *testing.T) {
	s := submitGroups(t, corpus(60, 60), halfCap, Document{ID: "kept", Bytes: []byte("attorney")})
	finish := func(text string) error {
		_, err := s.c.Finish(t.Context(), s.j, FinishOptions{Documents: documentsOf(append(slices.Clone(s.groups), []Document{{Bytes: []byte(text)}}))})
		return err
	}
	if err := finish("invoice"); CodeOf(err) != Invalid || must(s.j.HasLocalResults()) {
		t.Errorf("got %v, with the rows %v", err, s.states())
	}
	must(0, finish("attorney"))
}
