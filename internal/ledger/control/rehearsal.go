package control

import (
	"context"
	"slices"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/ident"
)

// followRealDeletion is for a job whose archive cannot be read. A rehearsal reads the real cluster's store,
// so it deletes the job too if the real register now says that it was deleted.
func (c *caller) followRealDeletion(ctx context.Context, j *directory.Job) error {
	var runs []directory.Job
	c.directory.Inspect(func(state *directory.State) {
		if state.IsReal(j) {
			runs = state.Runs(j.Order.Input())
		}
	})
	if len(runs) == 0 {
		return nil
	}
	deleted := map[ident.Job]bool{}
	for facts, err := range c.register.Earlier(ctx, directory.Expected{Waived: true}) {
		if err != nil {
			return err
		}
		for _, fact := range facts {
			if fact.Job != nil && fact.Job.Place.Gone() {
				deleted[fact.Job.Order.ID] = true
			}
		}
	}
	own, cancel := context.WithTimeout(context.Background(), rpc.AnswerWithin) // The caller's token may delete no real job.
	defer cancel()
	for _, run := range slices.Backward(runs) {
		if deleted[run.Order.ID] {
			if _, err := c.directory.Commit(own, directory.Command{Delete: &directory.Delete{Job: run.Order.ID}}, nil); err != nil {
				return err
			}
		}
	}
	return nil
}
