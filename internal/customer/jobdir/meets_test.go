package jobdir

import (
	"testing"

	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

func TestAnEarlierReleasesJobWithLongLinesIsStillThatOfItsCommand(t *testing.T) {
	own := job.Terms{Groups: 10, Function: spec.Spec{Module: spec.Hash{1}, Format: spec.Current, ResultBytes: 2000}}
	asked := own
	asked.Function.Large = true
	if asked.PlaceResults(); !Meets(own, asked, true) {
		t.Error("the command would run the documents again")
	}
	if asked.Function.ResultBytes++; Meets(own, asked, true) {
		t.Error("other sizes are taken for the same")
	}
}
