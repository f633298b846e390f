package cli

import (
	"context"
	"slices"

	"capline/client"
	"capline/internal/cli/jobtext"
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
)

// smallestCap judges each cap by the input as it is arranged under that cap. fates are as they were before any arranging.
func (a *app) smallestCap(ctx context.Context, in *intake.Input, fates []sent.Fate, flags jobFlags, options jobdir.Options, terms client.Terms, plan client.Plan) jobtext.Cap {
	quiet, last, asked, hasLargeFamily := a.quiet(), terms, options.Cap.Fraction(), false
	return jobtext.SmallestCap(terms, plan, func(t client.Terms, steps int) bool {
		options.Cap, options.MergeMargin = jobdir.Percent(100*float64(steps)/jobtext.CapSteps), t.MergeMargin
		// Arranging takes a pass over the input. So unless groups may shrink, which only few do, a cap must first do for the last arrangement's.
		t = jobtext.Under(t, last.Groups, steps)
		mayShrink := !flags.groupSizeGiven() && min(t.FirstLimit(), last.FirstLimit()) <= jobtext.ShrunkLimit
		if !mayShrink && !t.RunsNow(plan.Owners, plan.OwnersOffline) || hasLargeFamily && options.Cap.Fraction() < asked {
			return false
		}
		r, err := quiet.arrange(ctx, in, slices.Clone(fates), flags, options)
		if err != nil {
			hasLargeFamily = true
			return false
		}
		last = jobtext.Under(t, uint32(r.sent.Groups), steps)
		return last.RunsNow(plan.Owners, plan.OwnersOffline)
	})
}
