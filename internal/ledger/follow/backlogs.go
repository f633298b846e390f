package follow

import (
	"sync"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// backlogs passes each shard's word on what it has left to the others. It is in no log, since every poll renews it.
type backlogs struct {
	mu      sync.Mutex
	byShard []postedBacklog
}

type postedBacklog struct {
	feed.Backlog
	at time.Time
}

func (b *backlogs) post(shard ident.Shard, backlog feed.Backlog, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.byShard = roster.Grow(b.byShard, shard)
	b.byShard[shard] = postedBacklog{backlog, now}
}

// current leaves out the shards that have no work, or have stopped polling.
func (b *backlogs) current(now time.Time) (all []feed.Backlog) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, posted := range b.byShard {
		if (posted.Share > 0 || posted.Cores > 0 || len(posted.Used) > 0) && now.Sub(posted.at) < pollTimeout {
			all = append(all, posted.Backlog)
		}
	}
	return all
}
