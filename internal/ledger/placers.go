package ledger

import (
	"context"
	"errors"
	"net/http"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/control"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

const placerTokensPath = "/v1/node/placer-tokens"

func (n *node) askPeersTokens(ctx context.Context, within time.Duration, hear func(layout.NodeID, []byte)) {
	n.askPeers(ctx, within, placerTokensPath, hear)
}

// mountAdmission serves what a placer asks before it links: a certificate, and proof that the two share a blob store.
func (n *node) mountAdmission(mux *http.ServeMux) {
	mux.Handle("POST "+pki.CertificatePath, n.authority().PlacerHandler(n.placerTokens.Accepted, n.timeIsAgreed))
	witness, marks := setup.NewWitness(n.store, n.config.Node), control.Marks(n.store, n.vault)
	mux.Handle("POST "+setup.WitnessPath, pki.Require(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		setup.NameLedgers(w, n.mesh.Layout())
		switch err := marks.CheckUnretired(r.Context(), replica.GroupID(layout.Directory)); {
		case errors.Is(err, replica.ErrRetired):
			http.Error(w, err.Error(), http.StatusGone)
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			witness.ServeHTTP(w, r)
		}
	}), pki.Placer))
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
