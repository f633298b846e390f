package setup

import (
	"context"
	"slices"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

func TestALedgerWithoutItsStoreLearnsOfAShutOutFromTheOthers(t *testing.T) {
	ledgers := provedLedgers(t)
	kept, shutOut := ledgers[0].PlacerTokens[0], ident.Hash{1}
	start(t, ledgers[0], kept, shutOut)
	start(t, ledgers[1], kept, shutOut)
	ledgers[0].PlacerTokens, ledgers[1].PlacerTokens = []ident.Hash{kept}, []ident.Hash{kept, shutOut}
	edited, late := must.Get(ledgers[0].OpenPlacerTokens(storeOf(t, ledgers[0]))), elsewhere(t, ledgers[1])
	expect := func(when string, want []ident.Hash, answers ...[]byte) {
		tokens := must.Get(late.OpenPlacerTokens(storeOf(t, late)))
		tokens.AskPeers = func(_ context.Context, _ time.Duration, hear func(layout.NodeID, []byte)) {
			for i, answer := range answers {
				hear(layout.NodeID(i), answer)
			}
		}
		if got := acceptedBy(t, tokens); !slices.Equal(got, want) {
			t.Errorf("%s the tokens are %.4s, and not %.4s", when, got, want)
		}
	}
	before := must.Get(edited.LastRuling(t.Context(), nil))
	expect("with no other ledger", late.PlacerTokens)
	expect("before the edit", late.PlacerTokens, before)
	acceptedBy(t, edited)
	expect("after the edit", []ident.Hash{kept}, before, must.Get(edited.LastRuling(t.Context(), nil)), []byte("garbled"))
}
