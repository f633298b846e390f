package main

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"

	"capline/client"
)

func TestUsageIsShownToTheOperatorTheCustomerAndTheVolunteer(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	workers, smith := p.addWorkers("owner", 2), p.newCustomer("=smith")
	id := ask[jobStatus](smith, "submit", folderOf(t, documents(20)), "--cap", "100%", "--no-combine", "--merge-margin", "1").ID.String()
	groups := uint64(smith.awaitJob(id, func(j jobStatus) bool { return j.Archived }).Accepted)
	smith.ok("delete", id, "--yes")

	own := ask[client.UsageReport](smith, "usage", "--from", "2001-01-01")
	if w := own.Total(); len(own.Rows) != 1 || w.Jobs != 1 || w.Groups != groups || w.Documents != 20 || w.Results != 2*groups {
		t.Errorf("the customer sees %+v of %d groups", own, groups)
	}
	if past := ask[client.UsageReport](smith, "usage", "--to", "2001-01-01").Total(); past != (client.Work{}) {
		t.Errorf("an earlier period has %+v", past)
	}
	rows, err := csv.NewReader(strings.NewReader(p.ok("usage", "--operator", "--format", "csv"))).ReadAll()
	if err != nil || len(rows) != 2 || !slices.Equal(rows[1][:2], []string{"'=smith", "1"}) {
		t.Errorf("the operator's CSV is %q (%v)", rows, err)
	}
	p.ok("owners", "merge", "owner0", "owner1")
	if table := p.ok("usage", "--by", "owner"); !strings.Contains(table, "owner0 (with owner1)") {
		t.Errorf("the owners' table is\n%s", table)
	}
	smith.exits(3, "operator", "usage", "--by", "owner")
	smith.exits(2, "not a day", "usage", "--from", "01/02/2027")
	smith.exits(2, "before it starts", "usage", "--from", "2027-02-01", "--to", "2027-01-01")

	workers[1].interrupt()
	for _, w := range workers {
		eventually(t, func() (bool, any) {
			credit := w.status().Credited
			return credit != nil && credit.Results == 2*groups && strings.Contains(w.ok("worker", "status"), "on 40 documents"), credit
		})
	}
}
