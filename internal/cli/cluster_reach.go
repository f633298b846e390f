package cli

import (
	"context"
	"slices"
	"sync"
	"time"

	"capline/internal/cli/profile"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
)

const visitPatience = 5 * time.Second

// publicPlacers returns the addresses that a cluster's tokens carry. An earlier release's config lacks them, so the profile's token counts too.
func (a *clusterCommands) publicPlacers(config setup.LedgerConfig) []string {
	token, err := a.findToken(profile.Operator, profile.Customer)
	if err != nil || token.Cluster.CA != config.Vault().Authority().Root() {
		return config.PublicPlacers
	}
	return slices.Concat(config.PublicPlacers, token.Addrs)
}

// visitPlacers calls the given addresses and the added ones as a customer would, if some placer has lately had no visitor.
func visitPlacers(ctx context.Context, health layout.Health, cluster pki.Root, addrs []string) []layout.Visit {
	if len(health.Unvisited()) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, visitPatience)
	defer cancel()
	client := cluster.Client().HTTP(pki.Placer)
	defer client.CloseIdleConnections()
	addrs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(addrs, health.Layout.AddedPlacers))))
	visits := make([]layout.Visit, len(addrs))
	var calls sync.WaitGroup
	for i, addr := range addrs {
		calls.Go(func() {
			name, err := rollcall.AskName(ctx, client, addr)
			visits[i] = layout.Visit{Addr: addr, Placer: name}
			if err != nil {
				visits[i].Error = err.Error()
			}
		})
	}
	calls.Wait()
	return visits
}
