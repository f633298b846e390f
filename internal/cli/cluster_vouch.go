package cli

import (
	"github.com/spf13/cobra"

	"capline/internal/cli/profile"
)

func (a *clusterCommands) clusterVouchCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "vouch",
		Short: "Say that nothing was lost, if too few machines are left to show it",
		Long: `After a cold start or a restore, earlier uploads wait until enough owners' machines have shown that no record was lost.
If those machines are gone, this ends the wait on your word, and the ledgers log that.

It is also needed, beside a muster, after a recovery that no witness could check: the ledgers caught up from the blob store,
or healed a mark there, or the witness was empty or could not be read. ` + "`capline cluster status`" + ` says when.

Give it only if the ledgers or the blob store have all that the cluster ever confirmed, and are no copy or snapshot.
Otherwise an owner may read more than the cap, and no audit will show it.`,
		Example: "  capline cluster vouch",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.connect(profile.Operator)
			if err != nil {
				return err
			}
			if err := c.Vouch(cmd.Context()); err != nil {
				return err
			}
			return a.emit(map[string]bool{"vouched": true}, func(p *page) {
				p.linef("No upload waits any longer for machines that are gone. After a recovery, those that are online still get up to a minute to answer.")
			})
		},
	}
}
