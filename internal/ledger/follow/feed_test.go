package follow

import (
	"math/rand/v2"
	"testing"
	"time"

	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/scribe"
	"capline/internal/policy"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func TestAnUpdateForTheLargestFleetReachesAShardInEntriesThatFit(t *testing.T) {
	update := feed.Update{To: 9, Merges: []roster.Merge{{1, 2}}}
	for i := range 400_000 {
		update.Enrollments = append(update.Enrollments, feed.Enrollment{ID: ident.Enrollment(i + 1), Presence: roster.Reachable, Barred: i >= 1000})
		update.Machines = append(update.Machines, feed.Machine{ID: ident.Machine(i + 1), Barred: true})
	}
	order := job.Order{Terms: job.Terms{Groups: 1000, Cap: 1, Checks: 1, Weight: 1}}
	update.Open = []job.Order{order}
	update.Whole = true
	k := new(kernel.Kernel)
	p := policy.New(k.View(), rand.New(rand.NewPCG(1, 2)))
	apply := func(news ...byte) {
		entry := append(kernel.NewEntry(nil), news...).Decided(p.Plan(policy.Conditions{Elapsed: time.Second, Serving: true}, nil))
		if len(entry) > replica.MaxCommand {
			t.Fatalf("an entry has %d bytes", len(entry))
		}
		p.Observe(k.Apply(entry, true), nil)
	}
	for _, part := range splitUpdate(update) {
		if k.Version() != 0 {
			t.Fatal("the shard took the version before it had all of the update")
		}
		p.Follow(part)
		apply(scribe.News(k, part)...)
	}
	p.Admit(order.ID)
	apply()
	apply()
	// The only owners that are not barred came in the first part, and two of them are merged.
	if got, want := jobstatus.Live(p, k.Job(order.ID)).OwnersMissing, order.Terms.Plan(999).OwnersMissing; got != want || k.Version() != update.To {
		t.Errorf("at version %d the job lacks %d owners, and not %d", k.Version(), got, want)
	}
}
