package cli

import (
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"capline/internal/worker/function"
)

// compileTime is how long a worker may spend on the trial of a module.
const compileTime = 2 * time.Minute

// trialsIn returns trials that run in the given capline binary.
func trialsIn(binary string) func(memory int64) function.Trial {
	return func(memory int64) function.Trial {
		command := []string{binary, "worker", "trial", "--memory", strconv.FormatInt(memory, 10)}
		return function.Trial{Command: command, Memory: memory, Time: compileTime}
	}
}

func (a *app) trialCommand() *cobra.Command {
	trial := function.Trial{Time: compileTime}
	cmd := &cobra.Command{
		Use:    "trial",
		Short:  "Compile the module on standard input within limits, for a worker",
		Hidden: true,
		Args:   cobra.NoArgs,
		Run:    func(*cobra.Command, []string) { os.Exit(trial.Serve(a.stdin)) },
	}
	cmd.Flags().Int64Var(&trial.Memory, "memory", 0, "`bytes` that compiling may take")
	return cmd
}
