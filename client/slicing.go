package client

import (
	"context"

	"capline/internal/proto/api"
)

// Slicing is the rule by which a cluster cuts large jobs into slices.
type Slicing = api.Slicing

// SetSlicing changes those parts of the rule that are not zero, for jobs that are submitted from now on, and returns all of it.
func (c *Client) SetSlicing(ctx context.Context, change Slicing) (Slicing, error) {
	return api.SetSlicing.Call(ctx, c.caller, change)
}
