package cli

import (
	"github.com/spf13/cobra"

	"capline/internal/base/words"
	"capline/internal/ledger/backup"
)

func (a *serverCommands) verifyCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "verify SOURCE",
		Short: "Check that a backup can be restored",
		Long: "Open every file of a backup, and do in memory all that a restore would do with it.\n" +
			"SOURCE may also be a blob store or a copy of one, whose logs must then be whole.\n" +
			"This writes nothing and contacts no server, so it is safe beside a running cluster.",
		Example: "  capline verify backups/monday --config /var/lib/capline-ledger",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			config, err := a.ledgerConfig(path)
			if err != nil {
				return err
			}
			v, err := backup.Verify(cmd.Context(), args[0], config)
			if err != nil {
				return err
			}
			return a.emit(v, func(p *page) {
				p.linef("%s can be restored. It has the state of %s: the directory and %s.", args[0], v.Origin, words.Count(v.Shards, "shard"))
				p.linef("That is %s, %s, %s and %s.", words.Count(v.Owners, "owner"), words.Count(v.Customers, "customer"),
					words.Count(v.Archived, "archived job"), words.Count(len(v.Running), "running job"))
				showLost(p, v.Lost)
				showCaveats(p, v.Caveats)
			})
		},
	}
	addConfigFlag(cmd, &path)
	return cmd
}

func showCaveats(p *page, caveats []string) {
	for _, caveat := range caveats {
		p.linef("%s", caveat)
	}
}
