package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/customer/jobdir"
)

// A share is a flag that reads "0.5%", or "0.005".
type share float64

// leastDoubtful is the least bare number that may well be a percentage without its sign. As a percentage,
// anything lower would take more than 40,000 owners.
const leastDoubtful = 0.01

func (s *share) String() string { return words.Share(float64(*s)) }
func (*share) Type() string     { return "share" }

// Set refuses to guess at "0.5", since a wrong guess exposes a hundred times as much and cannot be taken back.
func (s *share) Set(text string) error {
	number, isPercent := strings.CutSuffix(text, "%")
	if isPercent {
		number += "e-2" // Dividing afterwards would round twice.
	}
	value, err := strconv.ParseFloat(number, 64)
	switch {
	case err == nil && value > 0 && (value < leastDoubtful || isPercent && value <= 1):
		*s = share(value)
		return nil
	case err == nil && value > 0 && value <= 1:
		return fmt.Errorf("it could mean %v%% or %s of the job: write --cap %[1]v%% or --cap %[2]s", value, (*share)(&value))
	}
	return errors.New("it must be a percentage above 0 and at most 100%, with its sign, such as 0.5%")
}

// A positive is a flag that refuses 0, which the client would take for its default.
type positive uint32

func (p *positive) String() string { return fmt.Sprint(uint32(*p)) }
func (*positive) Type() string     { return "uint32" }

func (p *positive) Set(text string) error {
	value, err := strconv.ParseUint(text, 0, 32)
	if err != nil || value == 0 {
		return errors.New("it must be a whole number, at least 1")
	}
	*p = positive(value)
	return nil
}

// termsFlags say how a job is to be run. The commands plan and submit share them.
type termsFlags struct {
	options jobdir.Options
	cap     share
	run     functionFlags
}

func (f *termsFlags) addTo(cmd *cobra.Command) {
	flags, o := cmd.Flags(), &f.options
	f.cap, o.Checks = share(client.DefaultCap.Fraction()), 1
	flags.Var(&f.cap, "cap", "most of the job that one owner may ever read, as a percentage with its sign")
	flags.Var((*positive)(&o.Checks), "checks", "further owners who must agree with each result")
	flags.Var((*positive)(&o.MergeMargin), "merge-margin", "deal an owner at most 1/`k` of the cap, strictly (default: half, lifted only as far as finishing needs)")
	flags.BoolVar(&o.NoCombine, "no-combine", false, "sum the results up on this machine, which halves what volunteers read")
	flags.Float64Var(&o.Weight, "weight", 1, "the job's share of the fleet, relative to your other jobs")
	f.run.addTo(cmd)
}

// jobOptions checks the flags, and that the function loads, before any document is read. It fits input to that function.
func (f termsFlags) jobOptions(ctx context.Context, input *inputFlags) (jobdir.Options, error) {
	options := f.options
	options.Cap = jobdir.Percent(100 * float64(f.cap))
	if options.Weight == 0 {
		return options, usageErrorf("--weight must be above 0")
	}
	chosen, err := f.run.load(ctx, nil)
	if err != nil {
		return options, err
	}
	input.readFor(chosen.program)
	options.Function, options.Module, options.Data = chosen.Spec, chosen.Module, chosen.Data
	_, err = options.Terms(1)
	return options, err
}
