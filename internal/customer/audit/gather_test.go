package audit

import (
	"slices"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func TestADisputedResultIsAStretchOfItsOwn(t *testing.T) {
	got, err := condense(func(yield func(job.Result, error) bool) {
		for group := range uint32(5) {
			yield(job.Result{Task: ident.GroupTask(group), Disputed: group == 2}, nil)
		}
	})
	want := []stretch{{first: ident.GroupTask(0), length: 2}, {first: ident.GroupTask(2), length: 1, disputed: true}, {first: ident.GroupTask(3), length: 2}}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}
