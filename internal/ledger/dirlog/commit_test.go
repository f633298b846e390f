package dirlog

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
)

func TestTheFeedGoesBeforeAFloodOfEnrollments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, enroll := New(nil, nil), directory.Command{Enroll: new(directory.Enroll)}
		for range maxWaiting {
			d.waiting <- &proposal{entry: directory.Encode(enroll)}
		}
		if _, err := d.Commit(t.Context(), enroll, nil); !errors.Is(err, replica.ErrOverloaded) {
			t.Fatalf("one more enrollment gave %v", err)
		}
		go func() { _, _ = d.Commit(t.Context(), directory.Command{Progress: &directory.Progress{Shard: 1}}, nil) }()
		synctest.Wait()
		_, entry := d.gather(t.Context())
		commands, err := directory.Decode(entry)
		if len(d.waiting) == 0 || !slices.ContainsFunc(commands, func(c directory.Command) bool { return c.Progress != nil }) {
			t.Errorf("the next entry has %d commands (%v), leaves %d, and may lack the shard's", len(commands), err, len(d.waiting))
		}
	})
}
