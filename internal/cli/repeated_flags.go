package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// overridable are the flags that take a word and are mere settings, which a wrapper may give and its caller give again.
var overridable = []string{"format", "home", "token"}

// refuseRepeatedFlags makes it an error to give two values to a flag that names one thing, such as a column or a file.
// Both could be meant, and the parser would drop the first. Of two numbers or settings the last counts, as is usual.
func refuseRepeatedFlags(root *cobra.Command, args []string) {
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		again := pflag.NewFlagSet(cmd.Name(), pflag.ContinueOnError)
		again.SetNormalizeFunc(cmd.Flags().GetNormalizeFunc())
		again.AddFlagSet(cmd.Flags())
		given := map[string]string{}
		return again.ParseAll(args, func(flag *pflag.Flag, value string) error {
			namesOne := flag.Value.Type() == "string" && !slices.Contains(overridable, flag.Name)
			if first, isRepeated := given[flag.Name]; isRepeated && first != value && namesOne {
				return fmt.Errorf("--%s is given twice, and takes one value: leave out one of them", flag.Name)
			}
			given[flag.Name] = value
			return nil
		})
	}
}
