package client

import (
	"slices"
	"testing"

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
	for version, want := range map[int][]string{recordVersion: {"first", "second", "first"}, uncheckedVersion: {"first", "second", "second"}} {
		rerun, own := &Job{record: jobRecord{Version: version}}, outcomeOf("", "second", "second")
		rerun.joinEarlier(&own, outcomeOf("first", "", "first"))
		if !slices.EqualFunc(own.rows, want, func(r row, label string) bool { return r.Label == label && r.isSound() }) {
			t.Errorf("in version %d the rows are %+v", version, own.rows)
		}
	}
}
