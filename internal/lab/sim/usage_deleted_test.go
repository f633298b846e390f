package sim

import (
	"maps"
	"slices"
	"testing"

	"capline/client"
	"capline/internal/base/must"
)

// A customer may fetch results as they come, and delete the job before it has an archive.
func TestAJobThatIsDeletedBeforeItIsArchivedStillCounts(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		p := w.newPayroll("ada", "ben", "cem", "dee", "eli")
		allow := w.refuse(refusal{prefix: "archives/usage/"})
		ended := p.begin(w.customer, 10)
		w.awaitEnd(ended)
		p.count("default", w.customer, ended)
		w.demand(w.customer.Delete(w.ctx, ended.ID()), "deleting while the store takes no record")
		allow()
		p.expect("once the store takes the record")

		running := p.begin(w.customer, 200)
		p.awaitAccepted(w.customer, running, 30)
		w.demand(w.customer.Delete(w.ctx, running.ID()), "deleting a running job")
		killAll(w.ledgers)()
		bill := p.usage(w.customer, client.Customer, client.Period{})["default"]
		var paid uint64
		for work := range maps.Values(p.usage(w.operator, client.Owner, client.Period{})) {
			paid += work.Results
		}
		if bill.Jobs != 2 || bill.Groups < 10+30 || bill.Groups >= 10+200 || paid != bill.Results || paid != 2*(bill.Groups+bill.Combines) {
			w.failf("the customer has %+v, and owners have %d results", bill, paid)
		}
		if slices.ContainsFunc(must.Get(w.customer.Jobs(w.ctx)), func(j client.JobStatus) bool { return j.ID == running.ID() }) {
			w.failf("the job is still listed")
		}
	})
}
