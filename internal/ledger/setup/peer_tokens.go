package setup

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A ledger that cannot read the store may have missed the shutting out of a placer, so it asks the others. It does
// without those that are silent, since placers must be able to start while the store and some ledgers are down.

// peersTimeout passes alongside tokensTimeout, and so adds nothing to a placer's wait for a store that hangs.
const peersTimeout = time.Second

// An AskPeers gives hear each other ledger's LastRuling that comes in time, perhaps several at once.
type AskPeers func(ctx context.Context, within time.Duration, hear func(layout.NodeID, []byte))

// LastRuling returns what this ledger last read in the store, for the others.
func (t *PlacerTokens) LastRuling(context.Context, []byte) ([]byte, error) {
	return json.Marshal(t.note.Load().Ruling)
}

// peersRulings begins to ask, unless that is under way: anybody may try a token.
func (t *PlacerTokens) peersRulings() <-chan singleflight.Result {
	return t.reading.DoChan("peers", func() (any, error) {
		var mu sync.Mutex
		var rulings []tokenRuling
		if t.AskPeers != nil {
			t.AskPeers(context.Background(), peersTimeout, func(_ layout.NodeID, answer []byte) {
				var ruling tokenRuling
				if json.Unmarshal(answer, &ruling) == nil {
					mu.Lock()
					defer mu.Unlock()
					rulings = append(rulings, ruling)
				}
			})
		}
		return rulings, nil
	})
}

// withdrawnAfter returns the tokens that the later of some rulings have withdrawn.
func (r tokenRuling) withdrawnAfter(others []tokenRuling) (withdrawn []ident.Hash) {
	for _, other := range others {
		if other.Number > r.Number {
			withdrawn = append(withdrawn, other.Withdrawn...)
		}
	}
	return withdrawn
}
