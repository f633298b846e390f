package ledger

import (
	"context"
	"net/http"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/admission"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/mesh"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
)

const adoptWithin = time.Minute

func (n *node) newAdmission() *admission.Keeper {
	return admission.New(admission.Config{
		Node: n.config.Node, Layout: n.mesh.Layout, Post: n.mesh.PostTo, Replica: n.placerTokens, Seat: n.directorySeat, Derive: n.vault.Derive, Rotations: n.vault.Rotations(),
		Saved: n.config.AllowedPlacers(), Save: n.config.RememberAllowed,
	})
}

func (n *node) directorySeat() (seat admission.Seat) {
	if h := n.replica(layout.Directory); h != nil {
		status := h.Status()
		seat.Index, seat.Sound = status.MembersIndex, !status.Lost
		for _, member := range status.Members {
			if !member.Learner {
				seat.Voters = append(seat.Voters, layout.NodeID(member.Node))
			}
		}
	}
	return seat
}

// placerTokens keeps placers waiting while a restored directory reads the register. One that cannot read it goes by the backup,
// so that callers can be told why. It serves nothing meanwhile, and its list is replaced as it opens. No token of an earlier secret is ever listed.
func (n *node) placerTokens() (version uint64, tokens []ident.Hash) {
	if h := n.replica(layout.Directory); h != nil {
		stuck := n.control.RegisterProblem() != ""
		h.directory.group.Inspect(func() {
			if state := h.directory.state; (stuck || !state.Closed()) && state.Rotations() == n.vault.Rotations() {
				version, tokens = state.PlacerTokens()
			}
		})
	}
	return version, tokens
}

// mountAdmission serves what decides who links to whom: placers' certificates, the list of those allowed, and this incarnation's life.
func (n *node) mountAdmission(mux *http.ServeMux) {
	mux.Handle("POST "+pki.CertificatePath, n.authority().PlacerHandler(n.admission.PassFor, n.timeIsAgreed))
	mux.Handle("POST "+admission.Path, mesh.Handle(n.admission.Serve))
	mux.Handle("POST "+rollcall.AllowedPath, pki.Require(rollcall.AllowedHandler(&n.admission.Doorman), pki.Placer))
	mux.Handle("POST "+rollcall.LifePath, pki.Require(rollcall.LifeHandler(n.store.PostedLife), pki.Placer))
}

// adoptPlacers makes accounts of an earlier release's placers, if this node comes to lead a directory that has none.
func (n *node) adoptPlacers(ctx context.Context) {
	if len(n.config.PlacerTokens) > 0 && n.admission.List().Version > 0 {
		n.log.Warn("placer_token_hashes in this config no longer has any effect: see `capline placers list`, and shut a placer out with `capline placers revoke NAME`")
	}
	for warned := false; n.admission.List().Version == 0 && sleep.For(ctx, layoutEvery); {
		h := n.replica(layout.Directory)
		if h == nil || !h.IsLeader() {
			continue
		}
		if err := n.tryAdopting(ctx, h.directory); err != nil && !warned && ctx.Err() == nil {
			n.log.Warn("no placer can start until the earlier release's tokens have become accounts; still trying", "error", err)
			warned = true
		}
	}
}

func (n *node) tryAdopting(ctx context.Context, d *hostedDirectory) error {
	var due bool
	d.group.Inspect(func() { due = !d.state.KnowsPlacers() && !d.state.Closed() })
	if !due {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, adoptWithin)
	defer cancel()
	tokens, err := n.config.EarlierPlacers(ctx, n.store)
	if err != nil {
		return err
	}
	return d.do(ctx, func(*directory.State) {}, directory.Command{Adopt: &tokens})
}
