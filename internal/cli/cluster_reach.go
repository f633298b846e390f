package cli

import (
	"slices"

	"capline/internal/cli/profile"
	"capline/internal/ledger/setup"
)

// publicPlacers returns the addresses that a cluster's tokens carry. An earlier release's config lacks them, so the profile's token counts too.
func (a *clusterCommands) publicPlacers(config setup.LedgerConfig) []string {
	token, err := a.findToken(profile.Operator, profile.Customer)
	if err != nil || token.Cluster.CA != config.Vault().Authority().Root() {
		return config.PublicPlacers
	}
	return slices.Concat(config.PublicPlacers, token.Addrs)
}
