package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"capline/client"
)

// A share is a flag that reads "0.005" or "0.5%".
type share float64

func (s *share) String() string { return strconv.FormatFloat(float64(*s)*100, 'g', 10, 64) + "%" }
func (*share) Type() string     { return "share" }

func (s *share) Set(text string) error {
	if digits, isPercent := strings.CutSuffix(text, "%"); isPercent {
		text = digits + "e-2" // Dividing afterwards would round twice.
	}
	value, err := strconv.ParseFloat(text, 64)
	if err != nil || !(value > 0 && value <= 1) {
		return errors.New("it must be a share above 0 and at most 1, such as 0.005, or a percentage such as 0.5%")
	}
	*s = share(value)
	return nil
}

// A capFlag is a share that remembers how it was written.
type capFlag struct {
	*share
	written *string
}

func (f capFlag) Set(text string) error {
	*f.written = text
	return f.share.Set(text)
}

// wideCap is the least cap that is more likely a percentage without its sign than a share.
const wideCap = 0.1

// confirmCap asks before a cap of "0.5" is taken as 50%, since what has been read cannot be unread.
// A script is taken at its word.
func (a *app) confirmCap(ctx context.Context, f termsFlags) error {
	if f.options.Cap < wideCap || strings.HasSuffix(f.capAsWritten, "%") || !isTerminal(a.stdin) || !isTerminal(a.stderr) {
		return nil
	}
	return a.confirm(ctx, fmt.Sprintf("--cap %[1]s lets one owner read %[2]s of the job. For %[1]s%%, write --cap %[1]s%%.\nGo on at %[2]s?",
		f.capAsWritten, (*share)(&f.options.Cap)))
}

// termsFlags say how a job is to be run. The commands plan and submit share them.
type termsFlags struct {
	options client.JobOptions
	run     functionFlags
	// capAsWritten is empty for the default.
	capAsWritten string
}

func (f *termsFlags) addTo(cmd *cobra.Command) {
	flags, o := cmd.Flags(), &f.options
	o.Cap = client.DefaultCap
	flags.Var(capFlag{(*share)(&o.Cap), &f.capAsWritten}, "cap", "most of the job that one owner may ever read, as 0.5% or 0.005")
	flags.Uint32Var(&o.Checks, "checks", 1, "further owners who must agree with each result")
	flags.Uint32Var(&o.MergeMargin, "merge-margin", 0, "deal an owner at most 1/`k` of the cap, strictly (default: half, lifted if the job cannot finish otherwise)")
	flags.BoolVar(&o.NoCombine, "no-combine", false, "sum the results up on this machine, which halves what volunteers read")
	flags.Float64Var(&o.Weight, "weight", 1, "the job's share of the fleet, relative to other jobs")
	f.run.addTo(cmd)
}

// jobOptions checks the flags, and that the function loads, before any document is read.
func (f termsFlags) jobOptions(ctx context.Context) (client.JobOptions, error) {
	options := f.options
	if options.Checks == 0 || options.Weight == 0 {
		return options, usageErrorf("--checks must be at least 1, and --weight above 0")
	}
	chosen, err := f.run.load(ctx, io.Discard)
	if err != nil {
		return options, err
	}
	options.Function, options.Module = chosen.spec, chosen.module
	_, err = options.Terms(1)
	return options, err
}
