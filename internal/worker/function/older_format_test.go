package function

import (
	"testing"

	"capline/internal/proto/spec"
)

func TestAnOlderFormatHasNoMarkForAFamilyThatRanApart(t *testing.T) {
	t.Parallel()
	p := familyJudge(t, "first")
	p.spec.Format = spec.Current
	got := brief(sentRecords(t, p, group("f BIG", "f BIG", "f BIG", "f BIG")))
	if got != "of-1 of-1 of-1 of-1" {
		t.Error(got)
	}
}
