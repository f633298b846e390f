package wire

import (
	"slices"
	"testing"

	"capline/internal/base/codec"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

func TestDataIsKeptOnlyFromThoseWhomAllOfItsJobsExclude(t *testing.T) {
	shared, other := spec.Data{Bytes: 1}, spec.Data{Bytes: 2}
	needs := Needs{}.With(Need{Data: shared, Excluded: job.EnrollmentsOf(1, 2)}).With(Need{Data: shared, Excluded: job.EnrollmentsOf(2, 3)}).
		With(Need{Data: other, Excluded: job.EnrollmentsOf(2)}).With(Need{Data: other})
	passed, r := Needs{{Data: shared}, {Data: other}}, codec.NewReader(needs.appendRanks(nil))
	if passed.readRanks(&r); r.Done() != nil || !slices.Equal(passed, needs) {
		t.Fatalf("%v came as %v", needs, passed)
	}
	for e, want := range map[ident.Enrollment]Needs{1: needs, 2: needs[1:], 3: needs} {
		if told := passed.For(e); !slices.Equal(told, want) {
			t.Errorf("enrollment %d is told of %v", e, told)
		}
	}
}
