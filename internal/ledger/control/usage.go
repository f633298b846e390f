package control

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/usage"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// ownersPerUsagePage is large, since each page costs a listing of the period's records.
const ownersPerUsagePage = 50_000

// OfferUsage adds the calls about usage. It comes before Mount.
func (s *Server) OfferUsage() {
	handle(s.handlers, api.GetUsage, slowPaged, (*caller).usage)
	handle(s.handlers, api.OwnWork, quick, (*caller).ownWork)
}

func (c *caller) usage(ctx context.Context, request api.UsageRequest) (api.UsageReport, error) {
	report := api.UsageReport{Period: request.Period, By: request.By}
	switch err := request.Validate(); {
	case err != nil:
		return report, err
	case request.By != api.Customer && request.By != api.Owner:
		return report, api.Errorf(api.Invalid, "usage goes by %s or by %s, and not by %.40q", api.Customer, api.Owner, request.By)
	case request.By == api.Owner && c.role != directory.Operator:
		return report, api.Errorf(api.Forbidden, "only an operator sees usage by owner")
	}
	sum, err := c.Archives.Usage.Sum(ctx, request.Period)
	if err != nil {
		return report, err
	}
	report.Unreadable = sum.Unreadable
	switch {
	case request.By == api.Owner:
		report.Rows, report.Next = c.ownersUsage(sum, ident.Enrollment(request.After))
	case c.role == directory.Operator:
		for _, name := range slices.Sorted(maps.Keys(sum.Customers)) {
			report.Rows = append(report.Rows, api.UsageRow{Name: name, Work: sum.Customers[name]})
		}
	default:
		c.directory.Inspect(func(state *directory.State) {
			report.Rows = []api.UsageRow{{Name: state.InvitedAs(c.id), Work: sum.Customers[state.InvitedAs(c.id)]}}
		})
	}
	return report, nil
}

// ownersUsage joins enrollments as they are merged now.
func (c *caller) ownersUsage(sum usage.Sum, after ident.Enrollment) (rows []api.UsageRow, next uint32) {
	byOwner := map[ident.Enrollment]api.Work{}
	c.directory.Inspect(func(state *directory.State) {
		for e, work := range sum.Owners {
			if owner := state.OwnerOf(e); owner > after {
				byOwner[owner] = byOwner[owner].Plus(work)
			}
		}
	})
	owners := slices.Sorted(maps.Keys(byOwner))
	if len(owners) > ownersPerUsagePage {
		owners, next = owners[:ownersPerUsagePage], uint32(owners[ownersPerUsagePage-1])
	}
	c.directory.Inspect(func(state *directory.State) {
		for _, owner := range owners {
			row := api.UsageRow{Name: enrollmentName(state, owner), Work: byOwner[owner]}
			for _, e := range state.Union([]ident.Enrollment{owner}) {
				if e != owner {
					row.Merged = append(row.Merged, enrollmentName(state, e))
				}
			}
			rows = append(rows, row)
		}
	})
	return rows, next
}

func enrollmentName(state *directory.State, e ident.Enrollment) string {
	if all := state.Accounts(directory.Owner); int(e) <= len(all) && !all[e-1].Vacant() {
		return all[e-1].Name
	}
	return fmt.Sprintf("owner %d, whom a restore lost", e)
}

func (c *caller) ownWork(ctx context.Context, _ api.None) (total api.Work, _ error) {
	sum, err := c.Archives.Usage.Lifetime(ctx)
	c.directory.Inspect(func(state *directory.State) {
		for _, e := range state.Union([]ident.Enrollment{ident.Enrollment(c.id)}) {
			total = total.Plus(sum.Owners[e])
		}
	})
	return total, err
}
