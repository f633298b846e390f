package capacity

import (
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/job"
)

// listsLast is how long a measure stands. Another ledger may have led meanwhile, and taken lists.
const listsLast = time.Minute

// A listUse is what a customer's lists of sent documents took when they were measured, and all that was offered since.
type listUse struct {
	bytes    int64
	measured time.Time
}

// NoteLists takes a measure of a customer's lists.
func (r *Room) NoteLists(customer uint32, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lists[customer] = listUse{bytes, time.Now()}
}

// AddToLists counts a part that is about to be stored.
func (r *Room) AddToLists(customer uint32, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lists[customer] = listUse{r.lists[customer].bytes + bytes, r.lists[customer].measured}
}

// KnowsListsFit reports whether a job's customer has a recent measure, by which the job is within its quota of stored bytes.
func (r *Room) KnowsListsFit(d *dirlog.Log, orders ...*job.Order) (fits bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	order := orders[0]
	d.Inspect(func(state *directory.State) {
		a := r.accounting(state, time.Now())
		fits = a.usedBy(order.Customer).stored+useOf(orders...).stored <= a.quotaOf(order.Customer).stored
	})
	return fits && time.Since(r.lists[order.Customer].measured) < listsLast
}
