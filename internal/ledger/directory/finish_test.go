package directory

import (
	"bytes"
	"slices"
	"testing"

	"capline/internal/proto/ident"
)

func TestAJobFinishesOnlyAsOfTheLatestMergeAndItsShardIsToldBeforeTheNext(t *testing.T) {
	s, id := founded(t, 3), ident.Job{1}
	do(t, s, binding(1, 10))
	do(t, s, merging(s, "owner-1", "owner-2"))
	refused(t, s, ErrConflict, Command{Finish: &Finish{Job: id}})
	from := s.Version()
	for range 2 {
		if version := do(t, s, Command{Finish: &Finish{Job: id, Merges: 1}}).Version; version != from+1 {
			t.Errorf("it finishes at version %d, after %d", version, from)
		}
	}
	do(t, s, merging(s, "owner-1", "owner-3"))
	if err := s.Restore(bytes.NewReader(snapshotOf(t, s))); err != nil {
		t.Fatal(err)
	}
	if update := s.Update(s.job(id).Shard, from); !slices.Equal(update.Finish, []ident.Job{id}) || len(update.Merges) != 1 {
		t.Errorf("the shard is told %+v", update)
	}
}
