package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/customer/results"
)

// A matterStatus has the State and Reason of the batch that is furthest from being finished.
type matterStatus struct {
	*results.Matter
	State  client.State `json:"state"`
	Reason string       `json:"reason,omitempty"`
}

func statusOfMatter(m *results.Matter) matterStatus {
	order := []client.State{client.Held, client.Running, client.Cancelled, client.Finished}
	worst := slices.MinFunc(m.Batches, func(a, b results.Batch) int { return slices.Index(order, a.State) - slices.Index(order, b.State) })
	return matterStatus{m, worst.State, worst.Reason}
}

func (s matterStatus) print(p *page) {
	p.linef("The matter %q is %s.", s.Name, s.State)
	p.row("BATCH", "JOB", "STATE", "SENT", "GROUPS", "DONE", "EXPOSURE/CAP", "SUBMITTED", "NAME")
	for _, b := range s.Batches {
		p.row(b.Number, words.ShortID(b.ID), stateText(b.JobStatus), words.Number(b.Terms.Documents), words.Number(groupsToRun(b.JobStatus)), jobtext.Done(b.Status), exposureText(b.JobStatus), words.Ago(b.OpenedMs), b.Name)
	}
	for _, b := range s.Batches {
		if b.Reason != "" {
			p.linef("Batch %d: %s", b.Number, b.Reason)
		}
	}
	for _, id := range s.Deleted {
		p.linef("Job %s was a batch too, and is deleted.", words.ShortID(id))
	}
	p.linef("`capline status JOB` has more of each batch.")
}

func (a *statusCommands) showMatter(m *results.Matter) error {
	status := statusOfMatter(m)
	return a.emit(status, status.print)
}

// followMatter waits for each batch in turn, shows the matter, and tells how it came out.
func (a *statusCommands) followMatter(ctx context.Context, c *client.Client, m *results.Matter, limit waitFlag) error {
	waiting, stop := limit.within(ctx)
	defer stop()
	for i := range m.Batches {
		b := &m.Batches[i]
		status, err := a.follow(waiting, c, b.ID, nil)
		if status.State != "" {
			b.JobStatus = status
		}
		if err != nil || needsCustomer(status) {
			return cmp.Or(a.showMatter(m), errorOfBatch(*b, cmp.Or(err, outcome(status))))
		}
	}
	if _, err := m.Rows(ctx); err != nil && client.CodeOf(err) != client.NotFound { // Only the customer who has the folders can read rows.
		return err
	}
	var worst error
	for _, b := range m.Batches {
		if err := a.outcomeHere(ctx, c, b.JobStatus); err != nil && (worst == nil || exitCode(err) == exitOverCap) {
			worst = errorOfBatch(b, err)
		}
	}
	return cmp.Or(a.showMatter(m), worst)
}

func errorOfBatch(b results.Batch, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("batch %d, job %s: %w", b.Number, words.ShortID(b.ID), err)
}
