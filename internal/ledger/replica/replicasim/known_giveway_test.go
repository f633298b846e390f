package replicasim

import (
	"fmt"
	"testing"
	"time"

	"capline/internal/lab/knownbugs"
	"capline/internal/ledger/replica/internal/wire"
)

func TestABusyLeaderGivesWayThoughItsMarkIsSlow(t *testing.T) {
	kept := 0
	for seed := range uint64(5) {
		f := newPreferring(t, seed)
		f.Conditions.Store = 2 * time.Second
		f.Run(5 * time.Second)
		f.handicap(wire.Unfit)
		if !f.RunUntil(20*time.Second, func() bool { return !f.IsLeader(1) }) {
			kept++
		}
	}
	knownbugs.Expect(t, "busy-shard-cannot-leave-a-slow-store", kept > 0, fmt.Sprint(kept, " of 5 unfit leaders still lead after 20 s"))
}
