package client

import (
	"context"

	"capline/internal/proto/api"
)

// Types of the record of work.
type (
	// A Period is whole days in UTC, with both ends.
	Period = api.Period
	// A UsageReport has a UsageRow for each customer or owner, with its Work.
	UsageReport = api.UsageReport
	UsageRow    = api.UsageRow
	Work        = api.Work
)

// Usage returns the work of the jobs that ended in a period, by Customer or by Owner. A customer gets only its own row.
func (c *Client) Usage(ctx context.Context, by Role, period Period) (UsageReport, error) {
	return c.caller.Usage(ctx, by, period)
}
