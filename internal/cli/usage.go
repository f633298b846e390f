package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"capline/internal/base/words"
)

// markAccepted sets *accepted once cobra has passed a command's flags and arguments, which is the only way to
// tell its complaints from the command's own errors. It also makes a mistyped subcommand an error.
func markAccepted(cmd *cobra.Command, accepted *bool) {
	if cmd.HasParent() && !cmd.Runnable() {
		cmd.Args = cobra.NoArgs
		cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			*accepted = true
			if err := checkLocalPaths(cmd, args); err != nil {
				return err
			}
			return run(cmd, args)
		}
	}
	nameArguments(cmd)
	for _, sub := range cmd.Commands() {
		markAccepted(sub, accepted)
	}
}

// nameArguments makes a wrong number of arguments say which ones the command takes.
func nameArguments(cmd *cobra.Command) {
	check := cmd.Args
	if _, wanted, takesAny := strings.Cut(cmd.Use, " "); takesAny && check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if check(cmd, args) != nil {
				return fmt.Errorf("%s takes %s, and got %s", cmd.Name(), wanted, words.Count(len(args), "argument"))
			}
			return nil
		}
	}
}

// oneLine undoes the layout of cobra's suggestions for a mistyped command.
var oneLine = strings.NewReplacer("\n\nDid you mean this?\n\t", ": try ", "\n\t", " or ", "\n", "")

// mistyped rewords one of cobra's complaints.
func mistyped(cmd *cobra.Command, err error) error {
	return usageErrorf("%s; see `%s --help`", oneLine.Replace(err.Error()), cmd.CommandPath())
}

// asksForJSON finds the flag in a command line whose parsing stopped before it.
func asksForJSON(args []string) bool {
	if end := slices.Index(args, "--"); end >= 0 {
		args = args[:end]
	}
	return slices.Contains(args, "--json") || slices.Contains(args, "--json=true")
}
