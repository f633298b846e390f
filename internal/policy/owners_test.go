package policy

import (
	"slices"
	"testing"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// A pass over the owner's enrollments for each of them would take hours here.
func TestAnOwnerOfAMillionEnrollmentsIsCountedOnce(t *testing.T) {
	const last = 1_000_000
	update, all := feed.Update{To: 1, Whole: true}, roster.Merge{}
	for e := ident.Enrollment(1); e <= last; e++ {
		update.Enrollments, all = append(update.Enrollments, feed.Enrollment{ID: e}), append(all, e)
	}
	update.Enrollments[last-1].Presence, update.Merges = roster.Reachable, []roster.Merge{all}
	k := new(kernel.Kernel)
	k.Apply(kernel.NewEntry(nil).Follow(&feed.Update{To: 1, Merges: update.Merges}), false)

	c := census{kernel: k.View()}
	c.hear(&update)
	c.recount()
	if !slices.Equal(c.known, all[:1]) || !slices.Equal(c.reachable, all[:1]) {
		t.Fatalf("%d owners are known and %d reachable, not just the first", len(c.known), len(c.reachable))
	}
}
