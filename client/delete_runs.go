package client

import (
	"context"

	"capline/internal/proto/api"
)

// DeleteRuns has the cluster take on the deletion of a job and of the reruns that [Client.Reruns] gave for it.
// For a job that uploaded its documents that needs no room in the blob store, as deleting its last rerun alone does.
// It does not wait: call [Client.Delete] on each to know that it is gone.
func (c *Client) DeleteRuns(ctx context.Context, id JobID, reruns []JobID) error {
	_, err := api.DeleteRuns.Call(ctx, c.caller, api.DeleteRunsRequest{Job: id, Reruns: reruns})
	return err
}
