package function

import (
	"testing"

	"capline/internal/lab/knownbugs"
	"capline/internal/proto/spec"
)

func TestKnownAnOlderJobsFamilyThatRanApartLooksSound(t *testing.T) {
	t.Parallel()
	p := familyJudge(t, "first")
	p.spec.Format = spec.Current
	got := brief(sentRecords(t, p, group("f BIG", "f BIG", "f BIG", "f BIG")))
	knownbugs.Expect(t, "older-jobs-apart-rows-look-sound", got == "of-1 of-1 of-1 of-1", "a family of four has the unmarked labels "+got)
}
