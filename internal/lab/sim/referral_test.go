package sim

import (
	"bytes"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

func TestResultsGoAroundTheDirectorysLeaderAndOnlyToTheirCustomer(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(4)
		leader := w.health().Leader(layout.Directory)
		j := w.submitLarge(400, 16<<10)
		for status := w.awaitFinished(j); w.health().Leader(status.Shard) == leader; status = w.awaitFinished(j) {
			w.submitLarge(400, 16<<10) // It runs beside the next, which then gets another shard.
			j = w.submitLarge(400, 16<<10)
		}
		w.resultsOf(j)
		later := api.ResultsRequest{Job: j.ID(), From: client.GroupTask(1)}
		expectSpared := func(what string, read func() int) {
			sent := &w.ledgers[leader-1].sent
			before := sent.Load()
			if total := read(); sent.Load()-before > int64(total)/2 {
				w.failf("the directory's leader sent %d bytes while %d of %s were read", sent.Load()-before, total, what)
			}
		}
		expectSpared("records", func() int { return len(w.recordsOf(j)) * 16 << 10 })
		expectSpared("pages", func() (total int) {
			first := must.Get(api.Results.Call(w.ctx, w.customer.Caller(), api.ResultsRequest{Job: j.ID()})).Page
			for range 50 {
				page := must.Get(api.Results.Call(w.ctx, w.customer.Caller(), later)).Page
				if total += len(page); len(page) == 0 || !bytes.HasSuffix(first, page) {
					w.failf("a later page is not the rest of the first")
				}
			}
			return total
		})

		_, stranger := w.account(client.Customer, "stranger")
		segments := api.SegmentsRequest{Job: j.ID()}
		expectRefused := func(c *client.Client, want api.Code) {
			_, ofPage := api.Results.Call(w.ctx, c.Caller(), later)
			if _, ofSegments := api.Segments.Call(w.ctx, c.Caller(), segments); api.CodeOf(ofPage) != want || api.CodeOf(ofSegments) != want {
				w.failf("the calls give %v and %v, and not %s", ofPage, ofSegments, want)
			}
		}
		expectRefused(stranger, api.NotFound)
		expectRefused(w.operator, api.Forbidden)
		w.endToken(client.Customer, "default", client.Suspended)
		expectRefused(w.customer, api.Barred)
	})
}
