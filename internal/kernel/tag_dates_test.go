package kernel_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"capline/internal/base/codec"
	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// followAsBefore writes the command of earlier releases.
func followAsBefore(e kernel.Entry, update *feed.Update) kernel.Entry {
	return codec.AppendBytes(append(e, 2), must.Get(json.Marshal(update)))
}

// Enrollment 1 reads and keeps the tag. Enrollment 2 loses it, and 3 never has it.
func TestAMergeFindsOnlyAKeyThatLeftWhileAPartOfTheOwnerLackedATag(t *testing.T) {
	for name, c := range map[string]struct {
		follow func(kernel.Entry, *feed.Update) kernel.Entry
		// laterTurn is the number of a turn after the loss, if there is one.
		laterTurn uint64
		with      ident.Enrollment
		forbidden bool
	}{
		"no later key":         {kernel.Entry.Follow, 0, 2, false},
		"a later key":          {kernel.Entry.Follow, 2, 2, true},
		"a key sent again":     {kernel.Entry.Follow, 1, 2, true},
		"it never had the tag": {kernel.Entry.Follow, 0, 3, true},
		"an earlier log":       {followAsBefore, 0, 2, true},
	} {
		order := job.Order{ID: ident.Job{1}, Terms: job.Terms{Groups: 20, Cap: 20, Checks: 1, Readers: job.Readers{Require: "nda"}}}
		k, merges := new(kernel.Kernel), []roster.Merge{{1, c.with}}
		opening := &feed.Update{To: 1, Tags: []feed.Tagged{{IDs: []ident.Enrollment{1, 2}, Tags: "nda"}}, Open: []job.Order{order}}
		grantsOf(k, c.follow(kernel.NewEntry(nil), opening).Store(order.ID, 0, 20, ident.Hash{}).Decided(kernel.Commands{}.SetLimit(order.ID, 20).SetWindow(order.ID, 20)), 1)
		k.Apply(c.follow(kernel.NewEntry(nil), &feed.Update{From: 1, To: 2, Tags: []feed.Tagged{{IDs: []ident.Enrollment{2}}}}), false)
		if c.laterTurn > 0 && grantsOf(k, kernel.NewEntry(nil), c.laterTurn) == 0 {
			t.Fatalf("%s: no key left", name)
		}

		var snapshot, archive bytes.Buffer
		running := new(kernel.Kernel)
		must.Get(0, k.Snapshot()(&snapshot))
		must.Get(0, running.Restore(&snapshot))
		running.Apply(c.follow(kernel.NewEntry(nil), &feed.Update{From: 2, To: 3, Merges: merges}), false)
		k.Apply(kernel.NewEntry(nil).Cancel(order.ID, ""), false)
		must.Get(0, k.Job(order.ID).Snapshot()(&archive))
		for state, j := range map[string]*kernel.Job{"running": running.Job(order.ID), "archived": must.Get(kernel.LoadArchive(&archive, merges, nil))} {
			if found := j.Overruns(); len(found) > 0 != c.forbidden {
				t.Errorf("%s: the %s job finds %+v", name, state, found)
			}
		}
	}
}
