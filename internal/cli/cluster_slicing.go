package cli

import (
	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/profile"
)

func (a *clusterCommands) clusterSlicingCommand() *cobra.Command {
	var change client.Slicing
	cmd := &cobra.Command{
		Use:   "slicing",
		Short: "Show or set when a large job is spread over several shards",
		Long: `A large job is cut into slices, which several shards deal side by side. Its customer sees one job.

It gets one slice for each --groups of the job and for each --machines of the fleet, whichever is fewer, and at most one for each shard.
It gets fewer, or stays in one piece, if dividing its cap would make it need more owners. A change holds for jobs that are submitted later.`,
		Example: `  capline cluster slicing
  capline cluster slicing --groups 1000000 --machines 5000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if flags := cmd.Flags(); flags.Changed("groups") && change.Groups == 0 || flags.Changed("machines") && change.Machines == 0 {
				return usageErrorf("--groups and --machines must be at least 1; to cut no job, give --groups more than any has")
			}
			c, err := a.connect(profile.Operator)
			if err != nil {
				return err
			}
			rule, err := c.SetSlicing(cmd.Context(), change)
			if err != nil {
				return err
			}
			return a.emit(rule, func(p *page) {
				p.linef("A new job gets one slice for each %s that it has and each %s in the fleet, whichever is fewer.",
					words.Count(rule.Groups, "group"), words.Count(rule.Machines, "machine"))
			})
		},
	}
	cmd.Flags().Uint32Var(&change.Groups, "groups", 0, "the fewest groups in a slice; at first 500,000")
	cmd.Flags().Uint32Var(&change.Machines, "machines", 0, "the fewest machines in the fleet for each slice; at first 2,000")
	return cmd
}
