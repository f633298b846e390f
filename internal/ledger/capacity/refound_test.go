package capacity

import (
	"errors"
	"testing"

	"capline/internal/base/must"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

func TestMoreReplicasMustFitTheNewLedgersMemory(t *testing.T) {
	addrs := []string{"a:1", "b:1", "c:1", "d:1", "e:1"}
	state := directory.Found(must.Get(layout.New(addrs, 3)), ident.Hash{1}, ident.Hash{2})
	order := job.Order{Terms: job.Terms{Groups: 100_000, Cap: 100_000, Checks: 1, Weight: 1}}
	for order.ID[0] = 1; order.ID[0] <= 10; order.ID[0]++ {
		state.Do(directory.Command{Bind: &directory.Bind{Customer: 1, Order: order}})
	}
	memory := 11 * order.Reservation()
	state.Do(directory.Command{Memory: &directory.SetMemory{Bytes: map[layout.NodeID]int64{1: memory}}})
	same, five := state.Layout(), must.Get(layout.New(addrs, 5))
	if err := errors.Join(CheckRefounding(state, same, 0), CheckRefounding(state, five, 2*memory)); err != nil {
		t.Error(err)
	}
	if CheckRefounding(state, five, 0) == nil {
		t.Error("five replicas are taken on the same hosts")
	}
}
