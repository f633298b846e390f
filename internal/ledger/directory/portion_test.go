package directory

import (
	"reflect"
	"testing"

	"capline/internal/kernel"
	"capline/internal/proto/ident"
)

func TestAShardThatFollowsInPortionsMissesNothing(t *testing.T) {
	s := founded(t, 60)
	var names []string
	for i := range 60 {
		if names = append(names, ownerName(i+1)); i > 0 {
			do(t, s, merging(s, names...))
		}
		if do(t, s, binding(byte(i+1), 10)); i%4 == 0 {
			do(t, s, Command{Delete: &Delete{Job: ident.Job{byte(i + 1)}}})
		}
	}
	follow := func(bytes int) (k *kernel.Kernel, jobs []ident.Job, largest int) {
		for k = new(kernel.Kernel); k.Version() < s.Version(); {
			update := s.Portion(1, k.Version(), false, Cursor{}, bytes).Update
			entry := kernel.NewEntry(nil).Follow(&update)
			k.Apply(entry, false)
			largest = max(largest, len(entry))
		}
		for _, j := range k.Jobs() {
			jobs = append(jobs, j.Order().ID)
		}
		return k, jobs, largest
	}
	_, want, whole := follow(1 << 30)
	k, got, largest := follow(2000)
	if whole < 6000 || largest > 3000 || k.MergeCount() != 59 || len(want) == 0 || !reflect.DeepEqual(got, want) {
		t.Errorf("entries of up to %d bytes, in place of %d, brought %d merges and the jobs %v, and not %v", largest, whole, k.MergeCount(), got, want)
	}
}
