package control

import (
	"context"

	"capline/internal/base/erase"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
)

// A call that holds a secret runs on a large stack, which is erased afterwards. A burst of submits would pass a ledger's memory
// with those alone. So they take secretsPercent of it, or room for leastSecrets, and the rest wait on their small stacks.
const secretsPercent, leastSecrets, secretParts = 8, 64, 2

// newSecretShares returns the room for such calls on a ledger with so much memory.
func newSecretShares(memory int64) *shares {
	return newShares("submits", max(memory/100*secretsPercent/erase.StackBytes, leastSecrets), secretParts, rpc.AnswerWithin)
}

func (c *caller) serveInRoom(ctx context.Context, call api.Call, h handler) (any, error) {
	if call.Inner != nil {
		give, err := c.secretShares.take(ctx, call.Token.Hash(), 1)
		if err != nil {
			return nil, err
		}
		defer give()
	}
	return h.serve(c, ctx, call)
}
