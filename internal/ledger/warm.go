package ledger

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A replica that has just started, or lost its placers, would hold a muster if it came to lead. It need not if another replica
// of the shard is warm: that one has stayed linked to placers since a muster ended. So an ordinary election does not wait.

const (
	warmPath                    = "/v1/node/warm"
	askWarmEvery, askWarmWithin = 200 * time.Millisecond, 1500 * time.Millisecond
	catchUpEvery                = 20 * time.Millisecond
)

// inDoubt is no shard's key in an answer. It tells that the muster may have ended with too few owners heard.
const inDoubt = layout.Directory

// serveWarm tells how far each of this node's warm replicas has applied its log. One that has just resumed from a snapshot only seems warm.
func (n *node) serveWarm(ctx context.Context, _ []byte) ([]byte, error) {
	applied, unbroken := map[ident.Shard]uint64{}, n.gate.AwaitContinuity(ctx)
	for _, h := range n.replicas() {
		if h.shard != nil && h.shard.Muster().Call() == 0 && unbroken {
			applied[h.id] = h.Status().AppliedIndex
			if h.shard.Muster().Roll.MayBeOpen() {
				applied[inDoubt] = 1
			}
		}
	}
	return json.Marshal(applied)
}

// seekWarmth asks the other ledgers for as long as any replica here is cold, until ctx ends.
func (n *node) seekWarmth(ctx context.Context) {
	for sleep.For(ctx, askWarmEvery) {
		// The calls are read first, so that no answer excuses a later one.
		cold := map[*hosted]uint64{}
		for _, h := range n.replicas() {
			if h.shard != nil && h.shard.Muster().Call() != 0 {
				cold[h] = h.shard.Muster().Call()
			}
		}
		if len(cold) == 0 || n.gate.Placers() == 0 {
			continue
		}
		var excusing sync.WaitGroup
		n.askPeers(ctx, askWarmWithin, warmPath, func(_ layout.NodeID, answer []byte) {
			var warm map[ident.Shard]uint64
			if json.Unmarshal(answer, &warm) != nil {
				return
			}
			for h, call := range cold {
				if index, isWarm := warm[h.id]; isWarm {
					if warm[inDoubt] != 0 {
						h.shard.Muster().Roll.Suspect()
					}
					excusing.Go(func() { h.excuseAt(ctx, index, call) })
				}
			}
		})
		excusing.Wait()
	}
}

// excuseAt takes a warm replica's word only once this one has come as far. A ledger that a rollback has spared says nothing for the rest.
func (h *hosted) excuseAt(ctx context.Context, index, call uint64) {
	ctx, cancel := context.WithTimeout(ctx, askWarmWithin)
	defer cancel()
	for h.Status().AppliedIndex < index {
		if !sleep.For(ctx, catchUpEvery) {
			return
		}
	}
	h.shard.Muster().End(call)
}
