package ledger

import (
	"context"
	"time"

	"capline/internal/core/shard"
	"capline/internal/ledger/gate"
	"capline/internal/sleep"
)

const adoptEvery = 250 * time.Millisecond

// adoptRules moves a shard to this release's rules, once this node leads it and every ledger can apply them.
// Until then the shard keeps the rules it has, which is what lets ledgers be upgraded one at a time.
func (n *node) adoptRules(ctx context.Context, s *gate.Shard) {
	for ; ctx.Err() == nil; sleep.For(ctx, adoptEvery) {
		if !s.IsLeader() || shard.Rules(n.mesh.Survey(ctx).Rules()) < shard.LatestRules {
			continue
		}
		if s.Do(ctx, shard.AppendAdopt(nil, shard.LatestRules), nil) == nil {
			return
		}
	}
}
