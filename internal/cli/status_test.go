package cli

import (
	"bytes"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/proto/job"
)

func TestStatusAndTheBarSayWhereAJobStands(t *testing.T) {
	terms := job.Terms{Groups: 1000, Cap: 50}
	for _, c := range []struct {
		status    job.Status
		page, bar string
	}{
		{job.Status{Stored: 1000, Rate: 12.4, SecondsLeft: 41.2}, "about 42s left, at 12 groups a second", "about 42s left"},
		{job.Status{Stored: 1000, Rate: 0.05, SecondsLeft: 600}, "3 groups a minute", "3 groups a minute"},
		{job.Status{Stored: 250}, "250 of 1,000 groups so far", "25% uploaded"},
		{job.Status{Stored: 1000, Parked: 2}, "2 tasks parked", "2 parked"},
		{job.Status{Stored: 1000, Reason: "the store is away"}, "the store is away", "the store is away"},
		{job.Status{Stored: 1000, Skipped: 990, Accepted: 5}, "50% done: 5 of 10 groups accepted", "50%  5 of 10 groups"},
	} {
		var out, bar bytes.Buffer
		c.status.State, c.status.Terms = job.Running, terms
		a, status := statusIn(printingTo(&out, nil)), client.JobStatus{Status: c.status}
		a.showProgress(&progressLine{out: &bar}, status, status)
		if err := a.showStatus(status, false); err != nil || !strings.Contains(out.String(), c.page) || !strings.Contains(bar.String(), c.bar) {
			t.Errorf("want %q and %q, and got %v:\n%s%s", c.page, c.bar, err, &out, &bar)
		}
	}
}
