package cli

import (
	"strconv"

	"github.com/spf13/cobra"

	"capline/internal/proto/layout"
)

func (a *clusterCommands) clusterReplicasCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:     "replicas COUNT",
		Short:   "Keep 3 or 5 copies of each shard",
		Long:    "Keep 3 or 5 copies of the directory and of each shard, while jobs go on. For 5, first add ledgers until there are five.",
		Example: "  capline cluster replicas 5 --config /var/lib/capline-ledger",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			count, err := strconv.Atoi(args[0])
			if err != nil {
				return usageErrorf("%.40q is not a count of replicas: give 3 or 5", args[0])
			}
			_, next, err := a.changeLayout(cmd.Context(), path, func(l layout.Layout) (layout.Layout, error) { return l.SetReplicas(count) })
			if err != nil {
				return err
			}
			return a.emit(map[string]any{"layout": next}, func(p *page) { p.linef("The cluster is to keep %d replicas. %s", count, followChange) })
		},
	}
	addConfigFlag(cmd, &path)
	return cmd
}
