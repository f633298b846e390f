package cli

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"capline/internal/base/sleep"
	"capline/internal/ledger/mesh"
	"capline/internal/proto/layout"
	"capline/internal/proto/rollcall"
)

func (a *clusterCommands) clusterForgetCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:     "forget PLACER",
		Short:   "Stop expecting a placer that is gone for good",
		Long:    "Stop reporting a placer as down. PLACER is its address, as `capline cluster status` gives it. If it ever returns, it is listed again.",
		Example: "  capline cluster forget 10.0.1.7:443 --config /var/lib/capline-ledger",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			config, ledgers, err := a.dialLedgers(cmd.Context(), path)
			if err != nil {
				return err
			}
			health, running := awaitMissed(cmd.Context(), ledgers.Survey, args[0])
			if running {
				return usageErrorf("placer %s is running: stop it first", args[0])
			}
			var failures []error
			note := a.unfinished(config.Vault().Authority().Root(), cmd.Name(), args[0])
			known := note.exists() || health.SignedOff(args[0]) // which leaves nothing to do at the ledgers that it reached
			for _, node := range health.Nodes {
				known = known || slices.ContainsFunc(node.Replaced, func(placer netip.AddrPort) bool { return placer.String() == args[0] })
				for placer := range node.Attendance {
					if placer.String() == args[0] {
						_, err := ledgers.PostTo(cmd.Context(), node.Addr, mesh.ForgetPath, []byte(args[0]))
						known, failures = true, append(failures, err)
					}
				}
				if node.Error != "" {
					failures = append(failures, fmt.Errorf("ledger %d does not answer, and may still expect the placer: run this again when it is back", node.ID))
				}
			}
			if known {
				note.begin()
			}
			if err := errors.Join(failures...); err != nil {
				return exitErrorf(exitUnreachable, "%w", err)
			} else if !known {
				return exitErrorf(exitNotFound, "no ledger expects a placer at %q: `capline cluster status` lists them", args[0])
			}
			return note.end(a.emit(map[string]string{"forgotten": args[0]}, func(p *page) { p.linef("The ledgers no longer expect placer %s.", args[0]) }))
		},
	}
	addConfigFlag(cmd, &path)
	return cmd
}

// awaitMissed gives the ledgers time to miss a placer that has only just stopped.
func awaitMissed(ctx context.Context, survey func(context.Context) layout.Health, addr string) (health layout.Health, running bool) {
	for end := time.Now().Add(rollcall.MissedWithin + time.Second); ; {
		last := time.Now().After(end)
		health = survey(ctx)
		running = slices.ContainsFunc(health.Placers(), func(p layout.Placer) bool { return p.Addr.String() == addr && len(p.Ledgers) > 0 })
		if !running || last || !sleep.For(ctx, 250*time.Millisecond) {
			return health, running
		}
	}
}
