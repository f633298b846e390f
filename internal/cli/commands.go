package cli

import "github.com/spf13/cobra"

// A section is a heading of the top-level help, with the commands under it.
type section struct {
	title    string
	commands []*cobra.Command
}

// sections lists every command, in the order that the help shows them.
func (a *app) sections() []section {
	var (
		cluster   = &clusterCommands{&a.session}
		servers   = &serverCommands{&a.session}
		accounts  = &accountCommands{&a.session}
		input     = &inputCommands{&a.session}
		folders   = &jobFolders{session: &a.session}
		audits    = &auditCommands{folders}
		status    = &statusCommands{folders}
		decisions = &decisionCommands{status}
		results   = &resultCommands{status, input}
		submits   = &submitCommands{status, input}
		lab       = &labCommands{status, input}
	)
	a.worker.session = &a.session
	clusterCommand := cluster.clusterCommand()
	clusterCommand.AddCommand(cluster.clusterReplicasCommand(), cluster.clusterPublishCommand())
	return []section{
		{"Try it", []*cobra.Command{lab.demoCommand(), lab.drillCommand(), servers.upCommand()}},
		{"Customers", []*cobra.Command{
			folders.loginCommand(), a.withGPU(results.tryCommand()), accounts.readersCommand(), input.planCommand(), submits.submitCommand(), submits.rerunCommand(), status.jobsCommand(), status.statusCommand(),
			results.resultsCommand(), a.withGPU(results.finishCommand()), audits.auditCommand(), audits.givenCommand(), folders.depositCommand(), decisions.cancelCommand(), decisions.resumeCommand(), decisions.deleteCommand(), accounts.usageCommand(),
		}},
		{"Volunteers", []*cobra.Command{a.worker.workerCommand()}},
		{"Operators", []*cobra.Command{accounts.inviteCommand(), accounts.ownersCommand(), accounts.machinesCommand(), accounts.customersCommand(), accounts.operatorsCommand(), accounts.placersCommand(), servers.consoleCommand()}},
		{"Servers", []*cobra.Command{
			servers.initCommand(), servers.ledgerCommand(), servers.placerCommand(), clusterCommand, servers.backupCommand(), servers.verifyCommand(), servers.restoreCommand(),
		}},
	}
}
