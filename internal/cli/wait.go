package cli

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
)

// A waitFlag is a switch that may also carry a time limit, as in --wait=10m.
type waitFlag struct {
	on    bool
	limit time.Duration
}

func (w *waitFlag) addTo(cmd *cobra.Command, name, shorthand, usage string) {
	cmd.Flags().VarPF(w, name, shorthand, usage+", for at most a `limit` such as 30m").NoOptDefVal = "true"
	// The value is optional, so after a space it arrives as an argument. Every command that waits needs one of its own.
	withoutLimit := func(args []string) ([]string, time.Duration) {
		if w.on && w.limit == 0 && len(args) > 1 {
			for i, arg := range slices.Backward(args) {
				if limit, err := time.ParseDuration(arg); err == nil && limit > 0 {
					return slices.Delete(slices.Clone(args), i, i+1), limit
				}
			}
		}
		return args, w.limit
	}
	checkArgs, run := cmd.Args, cmd.RunE
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		args, _ = withoutLimit(args)
		return checkArgs(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		args, w.limit = withoutLimit(args)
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
		*w = waitFlag{true, limit}
		return nil
	}
	on, err := strconv.ParseBool(text)
	if err != nil || len(text) == 1 { // A bare 0 or 1 is more likely a time that lacks its unit.
		return errors.New("it must be a time above 0 with its unit, such as 30m")
	}
	*w = waitFlag{on: on}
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
