package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/submit"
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
	options.Function, options.Module, options.Data, options.Params = chosen.Spec, chosen.Module, chosen.Data, chosen.Params
	_, err = options.Terms(1)
	return options, err
}

// A treatment is the flag for a [submit.Treatment].
type treatment submit.Treatment

func (t *treatment) String() string { return string(*t) }
func (*treatment) Type() string     { return "choice" }

func (t *treatment) Set(text string) error {
	if !slices.Contains([]submit.Treatment{submit.SplitLarge, submit.KeepLarge, submit.AcceptLarge}, submit.Treatment(text)) {
		return errors.New("it must be split, local or accept")
	}
	*t = treatment(text)
	return nil
}

// jobFlags say what a job is made of and how it is run. The commands plan and submit share them.
type jobFlags struct {
	input   inputFlags
	terms   termsFlags
	large   submit.Treatment
	readers readersFlags
	// sendCopiesOf has the IDs of kept documents whose texts are no secret.
	sendCopiesOf []string
	// groupSizeGiven reports whether the user chose the size of groups.
	groupSizeGiven func() bool
}

func (f *jobFlags) addTo(cmd *cobra.Command) {
	f.input.addTo(cmd)
	f.terms.addTo(cmd)
	f.readers.addTo(cmd)
	cmd.Flags().Var((*treatment)(&f.large), "large-families", "for a family that alone is over the cap's share of the documents: split, local (run it on this machine) or accept")
	cmd.Flags().StringArrayVar(&f.sendCopiesOf, "send-copies-of", nil, "send the copies of the kept document with this `ID`, such as a placeholder; may be repeated")
	f.input.options.SplitOversized = true // arrange refuses such a family with the other large ones.
	f.groupSizeGiven = func() bool { return cmd.Flags().Changed("docs-per-group") }
}

// shape is as termsFlags.jobOptions.
func (f *jobFlags) shape(ctx context.Context) (submit.Shape, error) {
	options, err := f.terms.jobOptions(ctx, &f.input)
	return submit.Shape{
		Options: options, DocsPerGroup: f.input.options.DocsPerGroup, NoFamilies: f.input.options.NoFamilies,
		HasChosenSize: f.groupSizeGiven(), Large: f.large, SendCopiesOf: f.sendCopiesOf,
	}, err
}
