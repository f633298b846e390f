package control

import (
	"context"
	"fmt"

	"capline/internal/base/words"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

const howToVouch = "If they are gone, and the operator is sure that nothing was put back from a copy, `capline cluster vouch` ends the wait"

const howToVouchForRestore = "No witness shows that the blob store is the latest. If the operator is sure that it is the one that the cluster last used, " +
	"and no copy, `capline cluster vouch` ends the wait"

func (c *caller) vouch(ctx context.Context, _ api.None) (api.None, error) {
	outcome, err := c.directory.Commit(ctx, directory.Command{Vouch: &directory.Vouch{Seen: c.seen}}, nil)
	if err != nil {
		return api.None{}, err
	}
	c.Logger.Warn("the operator vouches that ledgers and blob store have lost nothing, so no job waits for machines to show that", "by", c.name)
	return api.None{}, c.awaitInForce(ctx, outcome.Version, directory.Operator)
}

// checkInquest has the caller try again while a restored cluster cannot tell whether it knows every run of an upload.
func (c *caller) checkInquest(upload ident.Job) (err error) {
	c.directory.Inspect(func(state *directory.State) {
		if state.AwaitsInquest(upload) {
			err = api.Errorf(api.Unavailable, "the cluster was restored, and if its blob store is an old copy, job %s may have had runs that it lacks. "+
				howToVouchForRestore, upload)
		}
	})
	return err
}

// checkWarned stops a customer, and each of its profiles, once before it sends what a list that went back with the store might have named.
// A client repeats a call whose reply was lost, so only its own word shows that the stop has reached it.
func (c *caller) checkWarned(ctx context.Context, heeded uint64) error {
	if err := c.Restore.AwaitInquest(ctx, c.directory); err != nil {
		return err
	}
	var suspect, due bool
	c.directory.Inspect(func(state *directory.State) { suspect = state.SuspectsLists() })
	if suspect {
		if _, err := c.directory.Commit(ctx, directory.Command{Suspect: new(struct{})}, nil); err != nil {
			return err
		}
	}
	c.directory.Inspect(func(state *directory.State) {
		due = state.MustWarn(c.id) || state.LastLoss() > 0 && heeded != state.LastLoss()
	})
	if !due {
		return nil
	}
	return api.Errorf(api.Warning, "nothing was sent, since the cluster was restored on what may be an old copy of its blob store, and would not know what you or a colleague sent after that copy. "+
		"To send those documents again would let an owner read twice the share of them. If these are none of them, repeat the command: you are stopped only this once")
}

// heed waits a while for the blob store, or a restore just afterwards would repeat the stop.
func (c *caller) heed(ctx context.Context, _ api.None) (loss uint64, _ error) {
	c.directory.Inspect(func(state *directory.State) { loss = state.LastLoss() })
	var noted uint64
	_, err := c.directory.Commit(ctx, directory.Command{Warn: c.id}, func(state *directory.State, _ directory.Outcome) { noted = state.LastFact() })
	if err == nil {
		_, err = c.directory.AwaitSaved(ctx, noted)
	}
	return loss, err
}

// doubtTroubles says nothing while no job waits, since owners may stay away for good.
func doubtTroubles(d *dirlog.Log) (troubles []string) {
	d.Inspect(func(state *directory.State) {
		whole := map[ident.Job]bool{}
		for _, j := range state.DoubtedJobs() {
			whole[j.Order.WholeID()] = true
		}
		jobs, doubt := len(whole), state.HoldingDoubt()
		waiting := "so nothing is dealt of " + words.Count(jobs, "job") + " with earlier documents. " + howToVouch
		switch needed := state.Inquest().Needed; {
		case jobs == 0:
		case needed > 0:
			troubles = append(troubles, fmt.Sprintf("the cluster was restored, and nothing is dealt of %s with earlier documents. %s", words.Count(jobs, "job"), howToVouchForRestore))
		default:
			troubles = append(troubles, fmt.Sprintf("only %d of the owners from before the last cold start have shown that no record was lost. It takes %d, or as many as a job needs, %s", doubt.Heard, doubt.Needed, waiting))
		}
	})
	return troubles
}
