package ledger

import (
	"context"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/gate"
	"capline/internal/migrate/shard"
)

const adoptEvery = 250 * time.Millisecond

// adoptRules moves a shard to this release's rules, once this node leads it and every ledger can apply them.
// Until then the shard keeps the rules it has, which is what lets ledgers be upgraded one at a time.
func (n *node) adoptRules(ctx context.Context, s *gate.Shard) {
	for ; ctx.Err() == nil; sleep.For(ctx, adoptEvery) {
		var adopted bool
		if s.Do(ctx, nil, func(state *shard.State) { adopted = state.Rules() == shard.LatestRules }) != nil {
			continue
		}
		if adopted || n.allUpgraded(ctx) && s.Do(ctx, shard.AppendAdopt(nil, shard.LatestRules), nil) == nil {
			return
		}
	}
}

func (n *node) allUpgraded(ctx context.Context) bool {
	return shard.Rules(n.mesh.Survey(ctx).Rules()) >= shard.LatestRules
}
