package placer

import (
	"time"

	"capline/internal/placer/bids"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A shard is crowded for crowdedFor after one of its answers has taken lateAnswer, or lateness has held its credit down.
const lateAnswer, crowdedFor = time.Second, 2 * time.Second

func (rt *route) noteAnswer(took time.Duration, now bids.Moment) {
	if took >= lateAnswer {
		rt.crowdedUntil = now + crowdedFor
	}
}

// findCrowded lists the crowded shards. Those concern only their own machines, unless forAll is set:
// the directory is among them, or they are most of the shards that have work, so that the cause is likely one which all share.
func findCrowded(routes []*route, book *bids.Book, now bids.Moment) (shards []ident.Shard, forAll bool) {
	healthy := 0
	for id, route := range routes {
		shard := ident.Shard(id)
		if book.Crowded(shard, now) {
			route.crowdedUntil = now + crowdedFor
		}
		switch crowded := now < route.crowdedUntil; {
		case shard == layout.Directory:
			forAll = crowded
		case crowded:
			shards = append(shards, shard)
		case book.HasJob(shard):
			healthy++
		}
	}
	return shards, forAll || len(shards) > healthy
}
