package jobtext

import (
	"strings"
	"testing"

	"capline/internal/proto/job"
)

func TestBoundsNameWhatHoldsAJobBack(t *testing.T) {
	for want, b := range map[string]job.Bounds{
		"the fleet's speed":        {FreshCards: 900, DueShare: 1, Owners: 100, AtLimit: 5},
		"its share of the fleet":   {FreshCards: 900, DueShare: 0.5, Owners: 100},
		"the limit: more owners":   {FreshCards: 900, DueShare: 0.5, Owners: 100, AtLimit: 60},
		"its data":                 {FreshCards: 900, DueShare: 1, Owners: 100, AtLimit: 10, LackData: 70},
		"the memory":               {FreshCards: 900, DueShare: 1, Owners: 100, LackMemory: 70},
		"its last attempts":        {Owners: 100, Attempts: 9, Late: 2, SpareReads: 50},
		"late attempts":            {Owners: 100, Attempts: 9, Late: 2},
		"its last retries and com": {Owners: 100, Attempts: 1, Untakeable: 11},
	} {
		figures := Bounds(job.Status{Terms: job.Terms{Groups: 1000, Checks: 1}, Stored: 1000, Limit: 5, Bounds: &b})
		if !strings.HasPrefix(figures[0].Text, want) {
			t.Errorf("%+v is bound by %q", b, figures[0].Text)
		}
	}
	uploading := job.Status{Terms: job.Terms{Groups: 1000, Checks: 1}, Stored: 100, Limit: 5, Bounds: &job.Bounds{FreshCards: 1800, Owners: 1200, AtLimit: 7}}
	if figures := Bounds(uploading); figures[0].Text != "its upload" || figures[2].Text != "1,200 reachable: 1,193 free to take it, 7 at the limit of 5 groups" {
		t.Errorf("a job whose upload lags has %q", figures)
	}
	if Bounds(job.Status{State: job.Finished}) != nil {
		t.Error("a job that has ended has bounds")
	}
}
