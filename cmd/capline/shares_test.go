package main

import (
	"strings"
	"testing"

	"capline/client"
)

func TestAnOperatorWeighsACustomerAndStatusSaysWhatBoundsAJob(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	bob := p.newCustomer("bob")
	p.exits(2, "from 1 to 1000", "customers", "quota", "bob", "--share", "0")
	p.ok("customers", "quota", "bob", "--share", "3")
	for _, customer := range ask[struct{ Customers []client.Account }](p, "customers", "list").Customers {
		if want := map[bool]int64{true: 3, false: 1}[customer.Name == "bob"]; customer.Share != want {
			t.Errorf("%s has a share of %d", customer.Name, customer.Share)
		}
	}

	// Paused machines keep their owners reachable and do no work, so both jobs stay open.
	for _, w := range p.addWorkers("w", 4) {
		w.ok("worker", "pause")
		w.awaitState("paused")
	}
	p.ok("submit", folderOf(t, documentsFrom(1, 40)), "--cap", "100%")
	id := bob.ok("submit", folderOf(t, documentsFrom(2, 40)), "--cap", "100%")
	eventually(t, func() (bool, any) {
		why := bob.ok("status", id, "--why")
		return strings.Contains(why, "where 75% is due, among 2 customers") && strings.Contains(why, "4 reachable"), why
	})
}
