package placer

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// Calls of bulkyCall or more take turns to be read, bulkyBytes at a time. Until then TCP holds their senders back.
	bulkyCall, bulkyBytes = 256 << 10, 32 << 20
	// So that slow senders hold up nobody, a turn ends after bulkyTurn, and a call does without one well before its caller would give up.
	bulkyTurn, bulkyPatience = time.Second, 5 * time.Second
)

// awaitBulkyTurn returns once a call may be read, with the function that ends its turn.
func awaitBulkyTurn(ctx context.Context, turns *semaphore.Weighted, bytes int64) (end func()) {
	if bytes = min(bytes, bulkyBytes); bytes < bulkyCall {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, bulkyPatience)
	defer cancel()
	if turns.Acquire(ctx, bytes) != nil {
		return func() {}
	}
	end = sync.OnceFunc(func() { turns.Release(bytes) })
	time.AfterFunc(bulkyTurn, end)
	return end
}
