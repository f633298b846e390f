package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"capline/internal/base/words"
	"capline/internal/proto/layout"
)

func (a *clusterCommands) clusterZonesCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "zones ZONE=LEDGERS...",
		Short: "Say which ledgers can fail together",
		Long: "Put ledgers, by their numbers, in zones. The first time, name them all. Replicas then move, while the cluster works,\n" +
			"until no zone holds a majority of any group. That takes three zones or more. A placer's is \"zone\" in its config.",
		Example: "  capline cluster zones a=1,2 b=3,4 c=5,6 --config /var/lib/capline-ledger",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			zones, err := parseZones(args)
			if err != nil {
				return err
			}
			_, next, err := a.changeLayout(cmd.Context(), path, func(l layout.Layout) (layout.Layout, error) { return l.SetZones(zones) })
			if err != nil {
				return err
			}
			return a.emit(map[string]any{"layout": next}, func(p *page) {
				p.linef("The ledgers are in %s. %s", words.Count(len(next.Zones()), "zone"), followChange)
			})
		},
	}
	addConfigFlag(cmd, &path)
	return cmd
}

func parseZones(args []string) (map[layout.NodeID]string, error) {
	zones := map[layout.NodeID]string{}
	for _, arg := range args {
		name, numbers, cut := strings.Cut(arg, "=")
		if !cut {
			return nil, usageErrorf("%.80q is not a zone and its ledgers' numbers, such as a=1,2", arg)
		}
		zone, err := layout.ParseZone(name)
		if err != nil {
			return nil, usageErrorf("%w", err)
		}
		for number := range strings.SplitSeq(numbers, ",") {
			id, err := parseNode(number)
			if err != nil {
				return nil, err
			} else if zones[id] != "" {
				return nil, usageErrorf("ledger %d is named twice", id)
			}
			zones[id] = zone
		}
	}
	return zones, nil
}
