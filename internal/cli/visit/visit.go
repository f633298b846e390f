// Package visit tries the placers' public addresses, for `capline cluster status` and the console alike.
package visit

import (
	"context"
	"slices"
	"sync"
	"time"

	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
)

const patience = 5 * time.Second

// Placers calls the given addresses and the added ones as a customer would, if some placer has lately had no visitor.
func Placers(ctx context.Context, health layout.Health, cluster pki.Root, addrs []string) []layout.Visit {
	if len(health.Unvisited()) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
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
