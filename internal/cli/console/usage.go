package console

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"capline/internal/proto/api"
)

const shownRefuted = 20

type usagePage struct {
	api.Period
	Total     api.Work
	Customers head[api.UsageRow]
	// Owners and Refuted are only for an operator. They start with the most results, and the most refuted ones.
	Owners, Refuted head[api.UsageRow]
	Unreadable      int
}

// loadUsage shows this month, unless the reader names other days.
func loadUsage(ctx context.Context, caller *api.Caller, r *http.Request) (view, error) {
	page := usagePage{Period: api.Period{From: r.FormValue("from"), To: r.FormValue("to")}}
	if !r.Form.Has("from") && !r.Form.Has("to") {
		today := time.Now().UTC()
		page.Period = api.Period{From: today.Format("2006-01") + "-01", To: today.Format(time.DateOnly)}
	}
	customers, err := caller.Usage(ctx, api.Customer, page.Period)
	var owners api.UsageReport
	if err == nil && caller.Token().Role == api.Operator {
		owners, err = caller.Usage(ctx, api.Owner, page.Period)
	}
	page.Total, page.Unreadable = customers.Total(), customers.Unreadable
	page.Customers = headOf(mostFirst(customers.Rows, func(w api.Work) uint64 { return w.Results }), ownersPerPage)
	page.showOwners(owners.Rows)
	return view{Template: "usage", Title: "Usage", Section: "usage", Body: page}, err
}

func (p *usagePage) showOwners(rows []api.UsageRow) {
	p.Owners = headOf(mostFirst(rows, func(w api.Work) uint64 { return w.Results }), ownersPerPage)
	refuted := slices.DeleteFunc(rows, func(row api.UsageRow) bool { return row.Refuted == 0 })
	p.Refuted = headOf(mostFirst(refuted, func(w api.Work) uint64 { return w.Refuted }), shownRefuted)
}

func mostFirst(rows []api.UsageRow, of func(api.Work) uint64) []api.UsageRow {
	return slices.SortedStableFunc(slices.Values(rows), func(a, b api.UsageRow) int { return cmp.Compare(of(b.Work), of(a.Work)) })
}
