package policy_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"capline/internal/lab/knownbugs"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// The same job on the same owners takes little or much, by what they answer later. Every reader must be remembered, for the cap.
// A reservation for the worst would refuse two in three of the jobs that fit, so one that outgrows a ledger waits instead.
func TestManyRetriesStayWithinAJobsShareOfMemory(t *testing.T) {
	t.Parallel()
	const groups = 10_000
	asked := terms(groups, groups)
	asked.Combine = false
	reserved := asked.Reservation() - job.Terms{}.Reservation()
	run := func(lying bool) (taken int64) {
		f := newFleet(t, 1)
		for i, m := range f.enroll(100, 1) {
			m.behave = func(r *exchange.Report) bool {
				if lying && (int(r.Task)*7+i)%3 != 0 { // Each owner is right often enough to be kept.
					return lie(m, r)
				}
				return true
			}
		}
		j := f.submit(asked)
		f.runUntil(2*time.Hour, j.Ended)
		var state bytes.Buffer
		if err := j.Snapshot()(&state); err != nil {
			t.Fatal(err)
		}
		if taken = int64(state.Len()); reserved+j.Overgrowth() < taken {
			t.Errorf("groups that take %d bytes are counted as %d", taken, reserved+j.Overgrowth())
		}
		return taken
	}
	if taken := run(false); taken > reserved {
		t.Errorf("with honest owners, groups that reserve %d bytes take %d", reserved, taken)
	}
	// A job takes more in memory than in a snapshot. Reservations are 70% of a ledger's.
	taken := run(true)
	knownbugs.Expect(t, "k31-retries-outgrow-memory", taken*70 > reserved*100, fmt.Sprintf("groups that reserve %d bytes take %d", reserved, taken))
}

func TestAJobThatWaitsForMemoryDealsNothingAndThenFinishes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.takes(time.Second, time.Second)
	f.enroll(20, 1)
	j := f.submit(terms(400, 400))
	f.runFor(5 * time.Second)
	f.crowding = []ident.Job{j.Order().ID}
	f.runFor(2 * time.Second)
	before := f.status(j)
	f.runFor(5 * time.Minute)
	f.failOver()
	f.runFor(5 * time.Minute)
	if s := f.status(j); s.Grants != before.Grants || s.Limit != before.Limit || s.State != job.Running || !strings.Contains(s.Reason, "memory") {
		t.Errorf("it went from %+v to %+v", before, s)
	}
	f.crowding = nil
	f.ends(j, 10*time.Minute)
}
