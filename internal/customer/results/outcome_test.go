package results

import (
	"slices"
	"testing"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

func TestARerunThatFailsOnAnotherDocumentDropsNoLabel(t *testing.T) {
	outcomeOf := func(labels ...string) (o outcome) {
		for _, label := range labels {
			record := function.Record{Label: label}
			if label == "" {
				record.Failure = exchange.BadOutput
			}
			o.rows = append(o.rows, rowOf(record, Accepted, new(maker)))
		}
		return o
	}
	// An earlier release has shown its rerun's sound rows, so those stay.
	for version, want := range map[int][]string{jobdir.UncheckedVersion + 1: {"first", "second", "first"}, jobdir.UncheckedVersion: {"first", "second", "second"}} {
		rerun, own := &jobdir.Record{Version: version}, outcomeOf("", "second", "second")
		own.joinEarlier(rerun, outcomeOf("first", "", "first"))
		if !slices.EqualFunc(own.rows, want, func(r row, label string) bool { return r.Label == label && r.isSound() }) {
			t.Errorf("in version %d the rows are %+v", version, own.rows)
		}
	}
}

func TestAResultWithFailedDocumentsIsBetterThanNoneInAJobWithoutIDs(t *testing.T) {
	failed := function.Record{Failure: exchange.Crashed}
	result := []row{rowOf(failed, Accepted, &maker{}), rowOf(failed, Accepted, &maker{}), rowOf(function.Record{Label: "a"}, Accepted, &maker{})}
	none := without(jobdir.Group{}, exchange.NoFailure).rows
	for _, pair := range [][2][]row{{result, none}, {none, result}} {
		o := outcome{rows: pair[0]}
		if o.join(pair[1], func(row) bool { return true }); len(o.rows) != 3 {
			t.Errorf("got %+v", o.rows)
		}
	}
}

func TestStandInsChangeNoSoundRowOfARerunInSilence(t *testing.T) {
	rerun := &jobdir.Record{Version: jobdir.UncheckedVersion + 1, ID: ident.Job{1}}
	for name, c := range map[string]struct {
		behind []ident.Job
		want   []string
	}{
		"the rerun came first": {[]ident.Job{rerun.ID}, []string{"one uncertain", "same accepted", "two accepted"}},
		"the stand-ins did":    {nil, []string{"one local", "same local", "two accepted"}},
	} {
		standIns := jobdir.LocalResult{Records: []function.Record{{Label: "one"}, {Label: "same"}, {Failure: exchange.Crashed}}, Behind: c.behind, StandsIn: true}
		var own outcome
		for _, label := range []string{"two", "same", "two"} {
			own.rows = append(own.rows, rowOf(function.Record{Label: label}, Accepted, new(maker)))
		}
		own.joinEarlier(rerun, outcome{rows: localRows(standIns, ident.Job{2})})
		if !slices.EqualFunc(own.rows, c.want, func(r row, want string) bool { return r.Label+" "+string(r.state) == want }) {
			t.Errorf("if %s, the rows are %+v", name, own.rows)
		}
		// What finish makes of an uncertain row must give way to the lost one, though the rerun's own results are there.
		if own.awaitsLostResults() != (c.behind != nil) {
			t.Errorf("if %s, the next rows would be stand-ins: %t", name, own.awaitsLostResults())
		}
	}
}
