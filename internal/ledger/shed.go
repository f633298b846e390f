package ledger

import (
	"context"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/kernel"
	"capline/internal/ledger/replica"
	"capline/internal/proto/ident"
)

const (
	shedEvery = 250 * time.Millisecond
	// shedPercent of a ledger's memory is the most that its replicas' disks keep, between them, of jobs that have been dropped.
	shedPercent = 5
)

// shedDropped has a shard snapshotted soon after it drops much, until ctx ends. A job's room goes to others once it is
// archived, but a ledger that starts loads all that its snapshots and logs hold.
func (n *node) shedDropped(ctx context.Context, g *replica.Group[kernel.Outcome], k *kernel.Kernel) {
	var before map[ident.Job]int64
	for dropped := int64(0); sleep.For(ctx, shedEvery); {
		now := map[ident.Job]int64{}
		g.Inspect(func() {
			for _, j := range k.Jobs() {
				now[j.Order().ID] = j.Order().Reservation()
			}
		})
		for id, bytes := range before {
			if _, held := now[id]; !held {
				dropped += bytes
			}
		}
		if before = now; dropped > n.control.Memory/100*shedPercent/int64(max(1, len(n.replicas()))) {
			g.RequestSnapshot()
			dropped = 0
		}
	}
}
