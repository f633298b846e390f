package ledger

import (
	"context"
	"net/http"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
)

const placerTokensPath = "/v1/node/placer-tokens"

func (n *node) askPeersTokens(ctx context.Context, within time.Duration, hear func(layout.NodeID, []byte)) {
	n.askPeers(ctx, within, placerTokensPath, hear)
}

// mountAdmission serves what a placer asks before it links: a certificate, and the life of this incarnation.
func (n *node) mountAdmission(mux *http.ServeMux) {
	mux.Handle("POST "+pki.CertificatePath, n.authority().PlacerHandler(n.placerTokens.Accepted, n.timeIsAgreed))
	mux.Handle("POST "+rollcall.LifePath, pki.Require(rollcall.LifeHandler(n.store.PostedLife), pki.Placer))
}

// settlePlacerTokens has the blob store record an edit of the config, which no placer may ask about for an hour.
func (n *node) settlePlacerTokens(ctx context.Context) {
	for {
		agrees, err := n.placerTokens.Settle(ctx) // The probe reports a store that fails.
		if err == nil && !agrees {
			n.log.Warn("placer_token_hashes in this config differs from what the blob store has, and has not just been edited; if a rightful placer is refused, give the placers a new token, and the ledgers its hash")
		}
		if err == nil || !sleep.For(ctx, probeEvery) {
			return
		}
	}
}
