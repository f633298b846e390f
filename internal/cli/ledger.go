package cli

import (
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"capline/internal/base/erase"
	"capline/internal/base/processors"
	"capline/internal/ledger"
	"capline/internal/ledger/setup"
)

// PrepareProcess is for the program's init function. It has a ledger overwrite the memory that it frees.
func PrepareProcess() {
	if !slices.Contains(os.Args, "ledger") {
		return
	}
	if cmd, _, err := new(app).rootCommand().Find(os.Args[1:]); err != nil || cmd.CommandPath() != "capline ledger" {
		return
	}
	processors.RelaxTimers() // for all the threads of the program that now starts again
	if err := erase.FreedMemory(); err != nil {
		fmt.Fprintf(os.Stderr, "capline: a ledger cannot start itself again (%v): start it with GODEBUG=clobberfree=1\n", err)
		os.Exit(exitFailed)
	}
}

func (a *serverCommands) ledgerCommand() *cobra.Command {
	var flags serverFlags
	cmd := &cobra.Command{
		Use:   "ledger --config PATH",
		Short: "Run a ledger, which keeps budgets, results and keys",
		Long: "Run a ledger from the config that `capline init` or `capline cluster add` wrote.\n\n" +
			"It may start on its own disk, an old copy or an empty data folder: it catches up from its peers before it serves.\n" +
			"On an interrupt or SIGTERM it hands over what it leads, and stops.",
		Example: "  capline ledger --config cluster/ledger-1",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := setup.LoadLedger(flags.config)
			if err != nil {
				return usageErrorf("%w", err)
			}
			ctx, cancel := flags.apply(cmd, &config.Server)
			defer cancel()
			go ledger.PaceCollector(ctx)
			go erase.Collect(ctx)
			go processors.OneOrAll(ctx)
			return ledger.Run(ctx, config, a.logger())
		},
	}
	flags.addTo(cmd)
	return cmd
}
