package cli

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// A waitFlag is a switch that may also carry a time limit, as in --wait=10m.
type waitFlag struct {
	on    bool
	limit time.Duration
	// afterSpace is the limit as it was written, if it arrived as an argument.
	afterSpace string
	// argsBefore counts the arguments that flags had when it came to this one.
	flags      *pflag.FlagSet
	argsBefore int
}

func (w *waitFlag) addTo(cmd *cobra.Command, name, shorthand, usage string) {
	cmd.Flags().VarPF(w, name, shorthand, usage+", for at most a `limit` such as 30m").NoOptDefVal = "true"
	w.flags = cmd.Flags()
	checkArgs, run := cmd.Args, cmd.RunE
	// The value is optional, so after a space it arrives as an argument. A job may have such a name too, so it must
	// follow the flag, unless the command has no room for it. Every command that waits needs an argument of its own.
	withoutLimit := func(args []string) ([]string, string) {
		if w.on && w.limit == 0 && len(args) > 1 {
			places := []int{w.argsBefore}
			if checkArgs(cmd, args) != nil {
				places = append(places, len(args)-1, 0)
			}
			for _, i := range slices.DeleteFunc(places, func(i int) bool { return i >= len(args) }) {
				if limit, err := time.ParseDuration(args[i]); err == nil && limit > 0 {
					return slices.Delete(slices.Clone(args), i, i+1), args[i]
				}
			}
		}
		return args, ""
	}
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		args, _ = withoutLimit(args)
		return checkArgs(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		args, w.afterSpace = withoutLimit(args)
		if w.afterSpace != "" {
			w.limit, _ = time.ParseDuration(w.afterSpace) // It has been parsed once.
		}
		return run(cmd, args)
	}
}

func (*waitFlag) Type() string { return "limit" }

func (w *waitFlag) String() string {
	if w.limit == 0 {
		return ""
	}
	return w.limit.String()
}

func (w *waitFlag) Set(text string) error {
	if limit, err := time.ParseDuration(text); err == nil && limit > 0 {
		w.on, w.limit = true, limit
		return nil
	}
	on, err := strconv.ParseBool(text)
	if err != nil || len(text) == 1 { // A bare 0 or 1 is more likely a time that lacks its unit.
		return errors.New("it must be a time above 0 with its unit, such as 30m")
	}
	w.on, w.limit, w.argsBefore = on, 0, w.flags.NArg()
	return nil
}

var errWaitedEnough = errors.New("the time limit passed")

// within starts the time limit.
func (w waitFlag) within(ctx context.Context) (context.Context, context.CancelFunc) {
	if w.limit == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, w.limit, errWaitedEnough)
}
