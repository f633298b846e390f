package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// dialectFlags are for files that cannot be read as they look. A refusal names the one that a file needs.
var dialectFlags = []string{"encoding", "separator", "quote", "escapes", "newline-mark", "no-header", "irregular-rows", "joined", "joined-families"}

// groupFlags has a command's help show the usual flags first, in this order, and the dialects' last.
func groupFlags(cmd *cobra.Command, usual ...string) {
	const allFlags = "Flags:\n{{.LocalFlags.FlagUsages | trimTrailingWhitespaces}}"
	grouped := "Usual flags:\n{{flagsNamed .LocalFlags `" + strings.Join(usual, " ") + "`}}\n\n" +
		"Further flags:\n{{flagsBut .LocalFlags `" + strings.Join(slices.Concat(usual, dialectFlags), " ") + "`}}\n\n" +
		"Dialects of load files, which are needed only if a refusal names one:\n{{flagsNamed .LocalFlags `" + strings.Join(dialectFlags, " ") + "`}}"
	cmd.SetUsageTemplate(strings.Replace(cmd.UsageTemplate(), allFlags, grouped, 1))
}

func init() {
	cobra.AddTemplateFunc("flagsNamed", func(all *pflag.FlagSet, names string) string { return usagesOf(all, strings.Fields(names)) })
	cobra.AddTemplateFunc("flagsBut", func(all *pflag.FlagSet, names string) string {
		var others []string
		all.VisitAll(func(flag *pflag.Flag) {
			if !slices.Contains(strings.Fields(names), flag.Name) {
				others = append(others, flag.Name)
			}
		})
		return usagesOf(all, others)
	})
}

func usagesOf(all *pflag.FlagSet, names []string) string {
	some := pflag.NewFlagSet("", pflag.ContinueOnError)
	some.SortFlags = false
	for _, name := range names {
		some.AddFlag(all.Lookup(name))
	}
	return strings.TrimRight(some.FlagUsages(), "\n")
}
