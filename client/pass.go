package client

import (
	"context"

	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// withPass makes a call, and makes it again with the pass if the cluster asks for that.
func withPass[R any](ctx context.Context, c *Client, call func(pass ident.Hash) (R, error)) (R, error) {
	reply, err := call(ident.Hash{})
	if api.CodeOf(err) != api.NeedsPass {
		return reply, err
	}
	pass, err := sent.Pass(ctx, c.sentDir, c.caller, c.keys)
	if err != nil {
		return reply, err
	}
	return call(pass)
}
