package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"capline/internal/base/words"
	"capline/internal/worker/function"
	"capline/internal/worker/gpu"
	"capline/internal/worker/volunteer"
)

const untestedGPU = "Capline checks a GPU's results, but " + gpu.Untested + "."

// gpuFlags are those of every command that can use a GPU.
type gpuFlags struct {
	on            bool
	memory, share string
}

func (f *gpuFlags) declare(flags *pflag.FlagSet, defaultShare float64) {
	flags.BoolVar(&f.on, "gpu", false, "run models on this machine's NVIDIA GPU, with the same results; "+gpu.Untested)
	flags.StringVar(&f.memory, "gpu-memory", "", "`size` of the GPU's memory to use at most (default: three quarters of it)")
	flags.StringVar(&f.share, "gpu-share", words.Share(defaultShare), "`percentage` of the time for which the GPU may work")
}

func (f *gpuFlags) limits(flags *pflag.FlagSet) (gpu.Limits, error) {
	memory, err := parseSize(f.memory)
	if flags.Changed("gpu-memory") && (err != nil || memory < gpu.LeastMemory || memory > math.MaxInt64) {
		return gpu.Limits{}, usageErrorf("--gpu-memory must be a size of at least %s, such as 6GiB", humanize.IBytes(gpu.LeastMemory))
	}
	var part share
	if !strings.HasSuffix(f.share, "%") || part.Set(f.share) != nil || part < 0.01 {
		return gpu.Limits{}, usageErrorf("--gpu-share must be from 1%% to 100%%, with its sign")
	}
	return gpu.Limits{Memory: int64(memory), Share: float64(part)}, nil
}

// addTo puts the flags that were given into a change of the worker's settings.
func (f *gpuFlags) addTo(change *volunteer.Change, flags *pflag.FlagSet) error {
	limits, err := f.limits(flags)
	change.GPU = ifGiven(flags, "gpu", f.on)
	change.GPUMemory, change.GPUShare = ifGiven(flags, "gpu-memory", limits.Memory), ifGiven(flags, "gpu-share", limits.Share)
	return err
}

// withGPU gives the flags to a command that runs a function on this machine.
func (a *streams) withGPU(cmd *cobra.Command) *cobra.Command {
	var f gpuFlags
	f.declare(cmd.Flags(), 1)
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		limits, err := f.limits(cmd.Flags())
		switch {
		case err != nil:
			return err
		case !f.on && (cmd.Flags().Changed("gpu-memory") || cmd.Flags().Changed("gpu-share")):
			return usageErrorf("--gpu-memory and --gpu-share go with --gpu")
		case !f.on:
			return run(cmd, args)
		}
		return runOnGPU(cmd.Context(), limits, a.notef, func(ctx context.Context) error {
			cmd.SetContext(ctx)
			return run(cmd, args)
		})
	}
	return cmd
}

// runOnGPU stops at the GPU's first fault, since no second owner checks a customer's own machine.
func runOnGPU(ctx context.Context, limits gpu.Limits, notef func(string, ...any), run func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	lender, err := gpu.Open(ctx, gpu.Config{Faulted: func(err error) { stop(fmt.Errorf("%w: %w", function.ErrFaultyDevice, err)) }})
	if err != nil {
		return fmt.Errorf("--gpu cannot be used: %w", err)
	}
	defer lender.Close()
	lender.SetLimits(limits)
	notef("Using the %s. %s", lender.Status().Name, untestedGPU)
	err = run(function.SideBySide(ctx, lender))
	switch status, cause := lender.Status(), context.Cause(ctx); {
	case errors.Is(cause, function.ErrFaultyDevice):
		return fmt.Errorf("%w\nRows that were not yet written are dropped. Run the command again without --gpu", cause)
	case status.Declined != "":
		notef("The processors did what the GPU did not take: %s.", status.Declined)
	case err == nil && status.Batches == 0:
		notef("The GPU was not needed: it runs models, and modules that import capline_tensor_2 and declare `each`.")
	}
	return err
}

// gpuText describes the GPU of a worker whose settings lend one.
func gpuText(status volunteer.Status) string {
	s := status.Lent
	switch {
	case s == nil:
		return "lent while the worker works"
	case s.Fault != "":
		return "not used until the worker is started again: " + s.Fault
	}
	text := fmt.Sprintf("%s, with %s of its %s, for up to %s of the time; %s so far",
		s.Name, humanize.IBytes(uint64(s.Memory)), humanize.IBytes(uint64(s.Total)), words.Share(s.Share), batchesText(s.Batches))
	switch {
	case s.Yielding:
		return text + "; left to other programs for now"
	case s.Working:
		return text + "; a job has it now"
	}
	return text + "; free now"
}

func batchesText(n int) string {
	if n == 1 {
		return "1 batch"
	}
	return words.Number(n) + " batches"
}
