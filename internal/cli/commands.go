package cli

import "github.com/spf13/cobra"

// A section is a heading of the top-level help, with the commands under it.
type section struct {
	title    string
	commands []*cobra.Command
}

// sections lists every command, in the order that the help shows them.
func (a *app) sections() []section {
	return []section{
		{"Try it", []*cobra.Command{a.demoCommand(), a.drillCommand(), a.upCommand()}},
		{"Customers", []*cobra.Command{
			a.loginCommand(), a.tryCommand(), a.readersCommand(), a.planCommand(), a.submitCommand(), a.rerunCommand(), a.jobsCommand(), a.statusCommand(),
			a.resultsCommand(), a.finishCommand(), a.auditCommand(), a.givenCommand(), a.cancelCommand(), a.resumeCommand(), a.deleteCommand(),
		}},
		{"Volunteers", []*cobra.Command{a.workerCommand()}},
		{"Operators", []*cobra.Command{a.inviteCommand(), a.ownersCommand(), a.machinesCommand(), a.customersCommand(), a.operatorsCommand(), a.placersCommand(), a.consoleCommand()}},
		{"Servers", []*cobra.Command{
			a.initCommand(), a.ledgerCommand(), a.placerCommand(), a.clusterCommand(), a.backupCommand(), a.restoreCommand(),
		}},
	}
}
