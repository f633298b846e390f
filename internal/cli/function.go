package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/customer/jobdir"
	"capline/internal/inference/shipped"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// functionFlags choose the function that a job runs.
type functionFlags struct {
	path, data, model, params string
	cost, memoryMiB           uint32
	timeLimit                 time.Duration
	// resultBytes and summaryBytes are zero unless given.
	resultBytes, summaryBytes uint32
	given                     func(flag string) bool
	patience                  func() time.Duration
	// unhashed spares a command that makes no job, and shows no hash, the reading of all the data.
	unhashed bool
}

func (f *functionFlags) addTo(cmd *cobra.Command) {
	flags := cmd.Flags()
	f.cost, f.memoryMiB, f.given = spec.DefaultCost, spec.DefaultMemoryMiB, flags.Changed
	f.patience = func() time.Duration {
		patience, _ := flags.GetDuration("patience") // Every command that takes a model has it.
		return patience
	}
	flags.StringVar(&f.model, "model", "", "a `FILE` from \"python -m capline convert\", or its s3://BUCKET/KEY; every volunteer can read it, and it is not under the cap")
	flags.StringVar(&f.params, "params", "", "a `FILE` of parameters, such as a prompt and labels; it is sealed, and every owner who gets a task reads it")
	flags.StringVar(&f.path, "function", "", "a WASI module (`FILE.wasm`) to run in place of the built-in classifier")
	flags.StringVar(&f.data, "data", "", "a `FILE` of up to 32 GiB that the module reads, such as weights; every volunteer can read it, and it is not under the cap")
	flags.Var((*positive)(&f.cost), "cost", "multiplies the built-in classifier's work")
	flags.Var((*positive)(&f.memoryMiB), "function-memory", "`MiB` of memory that the module may use on one group")
	flags.DurationVar(&f.timeLimit, "function-time", spec.DefaultSeconds*time.Second, "time that the module may take on one group")
	flags.Var((*positive)(&f.resultBytes), "result-bytes", "`bytes` in the longest line that the module prints for a document (default: as it declares, or 255)")
	flags.Var((*positive)(&f.summaryBytes), "summary-bytes", "`bytes` in the module's longest summary of a group (default: as it declares, or 4096)")
	cmd.MarkFlagsMutuallyExclusive("function", "cost", "model")
	cmd.MarkFlagsMutuallyExclusive("data", "cost", "model")
	cmd.MarkFlagsMutuallyExclusive("params", "cost")
}

func (f functionFlags) namesModule() bool { return f.path != "" || f.model != "" }

// files are those that the command reads: these, and any that the flags name.
func (f functionFlags) files(others ...string) []string {
	return append([]string{f.path, f.data, f.model, f.params}, others...)
}

// A chosenFunction is a function that is known to load. The built-in has no module.
type chosenFunction struct {
	jobdir.Function
	program function.Program
}

// open checks the flags, and reads the files that they name. Its Spec has just the limits and sizes that they, or their model, set.
func (f functionFlags) open(ctx context.Context) (named jobdir.Function, err error) {
	if f.timeLimit < time.Second || f.timeLimit > spec.MaxSeconds*time.Second {
		return named, usageErrorf("--function-time must be 1s to %ds", spec.MaxSeconds)
	}
	if f.model != "" {
		if named, err = f.openModel(ctx); err != nil {
			return named, err
		}
	}
	if f.data != "" {
		named.Data, err = f.openData(f.data)
		if err != nil {
			return named, usageErrorf("--data: %w", err)
		}
	}
	if f.path != "" {
		named.Module, err = readWhole(f.path, spec.MaxModuleBytes)
		if err != nil {
			return named, usageErrorf("--function: %w", err)
		}
	}
	if f.params != "" {
		named.Params, err = readWhole(f.params, spec.MaxParamsBytes)
		if err != nil {
			return named, usageErrorf("--params: %w", err)
		}
	}
	named.Spec.ResultBytes, named.Spec.SummaryBytes = f.resultBytes, f.summaryBytes
	if f.given("function-memory") {
		named.Spec.MemoryMiB = f.memoryMiB
	}
	if f.given("function-time") {
		named.Spec.Seconds = uint32(f.timeLimit.Seconds())
	}
	return named, nil
}

func (f functionFlags) openData(path string) (function.DataFile, error) {
	if f.unhashed {
		return function.UnhashedData(path)
	}
	return function.OpenData(path)
}

func (f functionFlags) openModel(ctx context.Context) (jobdir.Function, error) {
	path, err := shipped.Locate(ctx, f.model, f.patience())
	if err != nil {
		return jobdir.Function{}, errInput(fmt.Errorf("--model: %w", err))
	}
	var data function.DataFile
	limits, err := shipped.LimitsOf(path)
	if err == nil {
		data, err = f.openData(path)
	}
	if err != nil {
		return jobdir.Function{}, usageErrorf("--model %s: %w", blob.InputName(f.model), err)
	}
	return jobdir.Function{Spec: spec.Spec{MemoryMiB: limits.MemoryMiB, Seconds: limits.Seconds}, Module: shipped.Module(), Data: data}, nil
}

// checkBuiltIn refuses what the built-in classifier would ignore.
func (f functionFlags) checkBuiltIn() error {
	if f.resultBytes > 0 || f.summaryBytes > 0 {
		return usageErrorf("--result-bytes and --summary-bytes need --function: the built-in classifier's results have a fixed size")
	} else if f.data != "" {
		return usageErrorf("--data needs --function: the built-in classifier reads none")
	} else if f.params != "" {
		return usageErrorf("--params needs --model or --function: the built-in classifier takes none")
	}
	return nil
}

// load checks the flags and compiles the module, whose own messages will go to stderr, which may be nil.
func (f functionFlags) load(ctx context.Context, stderr io.Writer) (chosen chosenFunction, err error) {
	if err := f.checkBuiltIn(); err != nil && !f.namesModule() {
		return chosen, err
	}
	chosen.Function, err = f.open(ctx)
	if err != nil {
		return chosen, err
	}
	if !f.namesModule() {
		chosen.Spec = spec.Spec{Cost: f.cost}
	}
	chosen.Function, chosen.program, err = chosen.Pin(ctx, stderr)
	if needed := chosen.Spec.Seconds; err == nil && f.namesModule() && f.given("function-time") && needed > uint32(f.timeLimit.Seconds()) {
		err = usageErrorf("--function-time must be at least %ds, which the function declares that a document may need with these parameters", needed)
	}
	return chosen, err
}

// changesOf returns the limits and sizes that were named, or nil if none was. The client keeps the job's for the rest.
func changesOf(named jobdir.Function) *client.Function {
	if named.Spec == (client.Function{}) {
		return nil
	}
	return &named.Spec
}

func readWhole(path string, most uint64) ([]byte, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular() || uint64(info.Size()) > most:
		return nil, usageErrorf("%s is not a file of at most %s", path, humanize.IBytes(most))
	case info.Size() == 0:
		return nil, usageErrorf("%s is empty", path)
	}
	return os.ReadFile(path)
}
