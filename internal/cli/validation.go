package cli

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"capline/internal/base/words"
	"capline/internal/customer/export"
	"capline/internal/customer/validation"
)

// addJoinFlags adds those that bring an input's other columns to the rows.
func addJoinFlags(f *export.Options, cmd *cobra.Command) {
	flags, j := cmd.Flags(), &f.Joined
	j.Recall = validation.DefaultRecall
	flags.StringArrayVar(&j.Carry, "carry", nil, "copy the input's column of this `name` into the rows; repeat it for others")
	flags.StringArrayVar(&j.Truth, "truth", nil, "measure the labels against the right answers in the input's `column`, or a field's with FIELD=COLUMN; repeat it for other fields")
	flags.StringVar(&f.TablePath, "input", "", "the `PATH` of another table than the documents' own, with their IDs and the columns of --carry and --truth")
	flags.StringVar(&j.Positive, "positive", "", "the `label` that is sought, where the truth says only yes or no")
	flags.Var((*percentage)(&j.Recall), "recall", "with --truth, find the cutoff in the scores that reaches this recall")
}

func checkJoinFlags(f export.Options, cmd *cobra.Command) error {
	j := f.Joined
	if len(j.Columns()) == 0 && f.TablePath+f.TableOptions.IDColumn+f.TableOptions.Encoding != "" {
		return usageErrorf("--input, and the flags that say how to read it, are for --carry and --truth")
	}
	if len(j.Truth) == 0 && (j.Positive != "" || cmd.Flags().Changed("recall")) {
		return usageErrorf("--positive and --recall need --truth, which names the column of right answers")
	}
	return nil
}

// A percentage is a flag for a share that is seldom small, so that 0.8 can only mean 80%.
type percentage float64

func (p *percentage) String() string { return words.Share(float64(*p)) }
func (*percentage) Type() string     { return "share" }

func (p *percentage) Set(text string) error {
	number, isPercent := strings.CutSuffix(text, "%")
	if isPercent {
		number += "e-2"
	}
	value, err := strconv.ParseFloat(number, 64)
	if err != nil || !(value > 0 && value <= 1) {
		return fmt.Errorf("it must be above 0 and at most 100%%, such as 80%% or 0.8")
	}
	*p = percentage(value)
	return nil
}

// printFields counts each field's labels, and points out those that nearly every document got.
func printFields(p *page, r export.Report) {
	for _, f := range r.Fields {
		var counts []string
		for _, label := range slices.Sorted(maps.Keys(f.Counts)) {
			counts = append(counts, label+" "+words.Number(f.Counts[label]))
		}
		p.row("  "+f.Field, strings.Join(counts, ", "))
	}
	for _, l := range r.Lopsided {
		p.linef("Nearly every document got one %s: %q, for %s of %s. Unless that is to be expected, the function does not tell them apart. --truth measures it against right answers.",
			l.Field, l.Label, words.Number(l.Documents), words.Number(l.Of))
	}
	if r.Uncarried > 0 {
		p.linef("The input has no row for %s, whose carried columns are empty.", words.Count(r.Uncarried, "document"))
	}
}

func printValidations(p *page, reports []validation.Report) {
	for _, v := range reports {
		p.linef("%s against the column %q, on %s, with 95%% intervals:", v.Field, v.Column, words.Count(v.Documents, "document"))
		for _, m := range v.Labels[:min(len(v.Labels), summaryLines)] {
			p.linef("  %q as it was given:", m.Label)
			printRates(p, m.Rates)
			if c := m.Cutoff; c != nil {
				p.linef("  %q from a score of %v for it on, which reaches a recall of %s here:", m.Label, c.Score, words.Share(c.WantedRecall))
				printRates(p, c.Rates)
			} else if m.Recall.Of > 0 {
				p.linef(`  No cutoff, since the rows lack a score for it. A model gives every label's with "scores": true.`)
			}
		}
		if v.Unlabelled > 0 {
			p.linef("  Left out: %s with a right answer and no label.", words.Count(v.Unlabelled, "document"))
		}
	}
}

func printRates(p *page, r validation.Rates) {
	for i, rate := range []validation.Rate{r.Recall, r.Precision, r.Elusion} {
		text := "unknown, of none"
		if rate.Value != nil {
			text = fmt.Sprintf("%5.1f%%  (%.1f to %.1f%%)  %s of %s", 100**rate.Value, 100*rate.Low, 100*rate.High, words.Number(rate.Count), words.Number(rate.Of))
		}
		p.row("    "+[...]string{"recall", "precision", "elusion"}[i], text)
	}
}
