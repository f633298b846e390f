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

func TestManyRetriesStayWithinAJobsShareOfMemory(t *testing.T) {
	t.Parallel()
	const groups = 10_000
	f, asked := newFleet(t, 1), terms(groups, groups)
	asked.Combine = false
	for i, m := range f.enroll(100, 1) {
		m.behave = func(r *exchange.Report) bool {
			if (int(r.Task)*7+i)%3 != 0 { // Each owner is right often enough to be kept.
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
	// A job takes more in memory than in a snapshot. Reservations are 70% of a ledger's.
	taken, reserved := int64(state.Len()), asked.Reservation()-job.Terms{}.Reservation()
	if counted := reserved + j.Overgrowth(); counted < taken {
		t.Errorf("groups that take %d bytes are counted as %d", taken, counted)
	}
	knownbugs.Expect(t, "k31-retries-outgrow-memory", taken*70 > reserved*100, fmt.Sprintf("groups that reserve %d bytes take %d, with %+v", reserved, taken, j.Counts()))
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
