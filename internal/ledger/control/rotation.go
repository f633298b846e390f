package control

import (
	"context"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

// tokensInCommand keeps a Rotate well within an entry.
const tokensInCommand = 1000

var errRotating = api.Errorf(api.Unavailable, "the cluster's secret was rotated, and it has yet to replace the tokens from before")

// awaitsRotation reports a directory that would still take the tokens of an earlier secret.
func (s *Server) awaitsRotation(state *directory.State) bool {
	return state.Rotations() < s.Vault.Rotations()
}

// rotateTokens brings the directory to the config's secret. That is due after a rotation, and after any restore or rollback to before one.
func (s *Server) rotateTokens(ctx context.Context, d *dirlog.Log) {
	for s.Vault.Rotations() > 0 {
		command, closed, due := directory.Rotate{Rotations: s.Vault.Rotations()}, false, false
		err := d.Barrier(ctx, func(state *directory.State) {
			stale := state.StaleAfter(command.Rotations)
			for _, account := range stale[:min(len(stale), tokensInCommand)] {
				command.Tokens = append(command.Tokens, directory.NewToken{First: account.First, Hash: s.Vault.RotatedToken(account.First).Hash()})
			}
			closed, due = state.AwaitsRegister(), len(stale) > 0 || s.awaitsRotation(state)
		})
		if err == nil && !closed {
			if !due {
				return
			}
			if _, err = d.Commit(ctx, directory.Command{Rotate: &command}, nil); err == nil {
				s.Logger.Info("tokens from before the secret's rotation are replaced", "rotations", command.Rotations, "tokens", len(command.Tokens))
				continue
			}
		}
		if !sleep.For(ctx, rpc.RetryPause) { // The status says what the directory waits for.
			return
		}
	}
}

var settledRPC = rpc.Path[api.None, bool]("/v1/control/settled")

// IsSettled asks a cluster whether it serves, and waits for no machine to show its stamps.
func IsSettled(ctx context.Context, ledgers *mesh.Mesh) (bool, error) {
	return settledRPC.Call(ctx, ledgers, layout.Directory, api.None{})
}

func (s *Server) serveSettled(ctx context.Context, _ api.None) (settled bool, _ error) {
	d, err := s.hosted.Leading()
	if err == nil {
		err = s.feed.LogColdStart(ctx, d)
	}
	if err != nil {
		return false, err
	}
	err = d.Barrier(ctx, func(state *directory.State) {
		settled = s.feed.Footing().Serving && !state.IsCold() && !state.Doubt().Open() && !state.Inquest().AwaitsMachines()
	})
	return settled, err
}
