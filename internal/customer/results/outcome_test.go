package results

import (
	"slices"
	"testing"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/exchange"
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
