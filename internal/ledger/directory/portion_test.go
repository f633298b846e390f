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

// A restored shard may have a short copy of a job whose fuller archive was found. Its usage must not be taken for the job's.
func TestAShardIsToldWhichOfTheJobsThatItDropsLeaveNoArchive(t *testing.T) {
	s := founded(t, 0)
	for id, end := range map[byte]Command{1: {Archive: &Archive{Job: ident.Job{1}, Key: "a"}}, 2: {Delete: &Delete{Job: ident.Job{2}}}} {
		do(t, s, binding(id, 10))
		from := s.Version()
		do(t, s, end)
		if update := s.Update(s.job(ident.Job{id}).Shard, from); len(update.Drop) != 1 || len(update.Deleted) != int(id)-1 {
			t.Errorf("of job %d its shard is told %+v", id, update)
		}
	}
}
