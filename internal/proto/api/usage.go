package api

import (
	"context"
	"time"
)

// Calls about the work of jobs that have ended.
var (
	// GetUsage gives an operator everybody's work, and a customer its own. Use Caller.Usage.
	GetUsage = Method[UsageRequest, UsageReport]{Name: "usage", Roles: []Role{Customer, Operator}}
	// OwnWork gives an owner its total, which may be some minutes old.
	OwnWork = Method[None, Work]{Name: "own-work", Roles: []Role{Owner}}
)

// Work counts results on which enough different owners had agreed when their job ended.
type Work struct {
	// Jobs is only a customer's.
	Jobs uint64 `json:"jobs,omitempty"`
	// Groups and Combines count tasks. A task counts once for its customer, and once for each owner who gave its result.
	Groups   uint64 `json:"groups"`
	Combines uint64 `json:"combines"`
	// Documents and InputBytes are the Groups' share of their jobs'.
	Documents  uint64 `json:"documents"`
	InputBytes uint64 `json:"input_bytes"`
	// Results counts owners' results that were agreed, so customers' and owners' add up to the same.
	Results uint64 `json:"results"`
	// Refuted counts those that differed from an agreed one. They add to nothing else.
	Refuted uint64 `json:"refuted"`
}

// Plus returns the sum of both.
func (w Work) Plus(more Work) Work {
	return Work{
		w.Jobs + more.Jobs, w.Groups + more.Groups, w.Combines + more.Combines, w.Documents + more.Documents,
		w.InputBytes + more.InputBytes, w.Results + more.Results, w.Refuted + more.Refuted,
	}
}

// A Period is whole days in UTC, as in 2027-01-31, with both ends. An end that is empty is open.
type Period struct {
	From string `json:"from,omitempty"`
	To   string `json:"to,omitempty"`
}

// Validate reports a period that is malformed, or has no day.
func (p Period) Validate() error {
	for _, day := range []string{p.From, p.To} {
		if _, err := time.Parse(time.DateOnly, day); day != "" && err != nil {
			return Errorf(Invalid, "%.40q is not a day: write it as in 2027-01-31", day)
		}
	}
	if p.To != "" && p.To < p.From {
		return Errorf(Invalid, "the period ends on %s, before it starts on %s", p.To, p.From)
	}
	return nil
}

// Has reports whether a day is in the period.
func (p Period) Has(day string) bool { return p.From <= day && (p.To == "" || day <= p.To) }

// A UsageRequest asks for the work of the jobs that ended in a period.
type UsageRequest struct {
	Period
	// By is Customer or Owner.
	By Role `json:"by"`
	// After is the Next of the page before.
	After uint32 `json:"after,omitempty"`
}

// A UsageRow is one customer's or owner's work.
type UsageRow struct {
	Name string `json:"name"`
	// Merged names the other enrollments of an owner, whose work is in this row.
	Merged []string `json:"merged,omitempty"`
	Work
}

// A UsageReport has customers in the order of their names, or owners in that of their numbers.
type UsageReport struct {
	Period
	By   Role       `json:"by"`
	Rows []UsageRow `json:"rows"`
	// Unreadable counts the period's records that the blob store has damaged, whoever's they were. The rows lack their work.
	Unreadable int    `json:"unreadable,omitempty"`
	Next       uint32 `json:"next,omitempty"`
}

// Total adds up the rows.
func (r UsageReport) Total() (total Work) {
	for _, row := range r.Rows {
		total = total.Plus(row.Work)
	}
	return total
}

// Usage returns every page of a report.
func (c *Caller) Usage(ctx context.Context, by Role, period Period) (UsageReport, error) {
	report := UsageReport{Period: period, By: by}
	var err error
	report.Rows, err = AllPages(func(after uint32) ([]UsageRow, uint32, error) {
		page, err := GetUsage.Call(ctx, c, UsageRequest{period, by, after})
		report.Unreadable = max(report.Unreadable, page.Unreadable)
		return page.Rows, page.Next, err
	})
	return report, err
}
