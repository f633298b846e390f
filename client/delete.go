package client

import (
	"context"
	"fmt"
	"strings"
	"time"

	"capline/internal/proto/api"
)

// A Remnant is a part of a deletion that is still to be done: "dealing", "key", "documents", "archive" or "record".
type Remnant = api.Remnant

// A PendingDeletion is the error of a Delete that the cluster has taken on, and will finish by itself.
// Its code is Unavailable. Calling Delete again shows how far it has got.
type PendingDeletion struct {
	Pending []Remnant `json:"pending"`
	// Problem says what holds it up, if anything but its size does.
	Problem string `json:"problem,omitempty"`
}

var remnantWords = map[Remnant]string{
	api.Dealing: "stop dealing it", api.JobKey: "destroy its key", api.Documents: "remove its sealed documents",
	api.Archive: "remove its results and transcript", api.Record: "record the deletion in the blob store",
}

func (p *PendingDeletion) Error() string {
	steps := make([]string, len(p.Pending))
	for i, remnant := range p.Pending {
		steps[i] = remnantWords[remnant]
	}
	text := "the job is being deleted, and the cluster will finish that by itself. It has yet to " + strings.Join(steps, ", ")
	if p.Problem != "" {
		text += fmt.Sprintf(" (%s)", p.Problem)
	}
	return text
}

func (p *PendingDeletion) Unwrap() error { return api.Errorf(Unavailable, "%s", p.Error()) }

// Delete ends a job if need be, and removes its input, results and transcript from the cluster. It returns nil
// only once they are gone, and a *PendingDeletion if that is held up. It leaves the job's folder, which has a sample of the documents.
func (c *Client) Delete(ctx context.Context, id JobID) error {
	for start := time.Now(); ; {
		deletion, err := api.Delete.Call(ctx, c.caller, api.JobRef{Job: id})
		if err != nil || len(deletion.Pending) == 0 {
			return err
		}
		if deletion.Problem != "" || time.Since(start) >= c.caller.Patience {
			return new(PendingDeletion(deletion))
		}
	}
}

// DeleteRuns has the cluster take on the deletion of a job and of the reruns that [Client.Reruns] gave for it.
// For a job that uploaded its documents that needs no room in the blob store, as deleting its last rerun alone does.
// It does not wait: call [Client.Delete] on each to know that it is gone.
func (c *Client) DeleteRuns(ctx context.Context, id JobID, reruns []JobID) error {
	_, err := api.DeleteRuns.Call(ctx, c.caller, api.DeleteRunsRequest{Job: id, Reruns: reruns})
	return err
}
