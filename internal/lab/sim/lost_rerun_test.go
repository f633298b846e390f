package sim

import (
	"slices"
	"testing"

	"capline/client"
	"capline/internal/base/must"
)

func TestARerunThatARestoreLostIsListedAfterAMergeWithAnExcludedOwner(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(3)
		owners := must.Get(w.operator.Accounts(w.ctx, client.Owner))
		without := func(owner int) client.Readers {
			return must.Get(w.customer.Readers(w.ctx, client.ReadersRequest{Exclude: []string{owners[owner].Name}}))
		}
		input := client.InputOf([][]client.Document{{{ID: "a", Bytes: []byte("a text")}}})
		j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100), NoCombine: true, Readers: without(0)}))
		must.Get(w.customer.Submit(w.ctx, j, input, nil))
		must.Get(w.customer.Wait(w.ctx, j.ID()))
		w.resultsOf(j)
		deleted := must.Get(w.customer.Rerun(w.ctx, j, client.RerunOptions{Name: "deleted"}))
		w.demand(w.customer.Delete(w.ctx, deleted.Job.ID()), "deleting a rerun")
		w.backUp()
		rerun := must.Get(w.customer.Rerun(w.ctx, j, client.RerunOptions{Name: "again", Readers: without(1)})) // It lacks a second reader.
		w.restoreFrom(0)
		must.Get(w.operator.Merge(w.ctx, owners[0].Name, owners[1].Name))
		status, err := w.customer.Status(w.ctx, rerun.Job.ID())
		w.demand(err, "asking for the lost rerun")
		if !slices.ContainsFunc(must.Get(w.customer.Jobs(w.ctx)), func(s client.JobStatus) bool { return s.ID == status.ID }) || status.State != client.Cancelled {
			w.failf("the rerun is %s, or is not listed", status.State)
		}
	})
}
