package sim

import (
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
)

func TestARerunThatAwaitsItsChargesCanBeSubmittedAgain(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		j := w.finish(w.customer)
		w.resultsOf(j)
		w.bucket.watch(func(_ *host, a access) {
			if !a.writes && strings.HasPrefix(a.key, "archives/") {
				time.Sleep(time.Second)
			}
		})
		rerun := must.Get(w.customer.Rerun(w.ctx, j, client.RerunOptions{Name: "again"}))
		status, err := w.customer.Submit(w.ctx, rerun.Job, client.Input{}, nil)
		if err != nil || status.Stored > 0 {
			w.failf("a submit before the charges have come gives %v, with %d groups stored", err, status.Stored)
		}
	})
}
