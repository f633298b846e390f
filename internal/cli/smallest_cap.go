package cli

import (
	"context"

	"capline/client"
	"capline/internal/cli/jobtext"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/submit"
)

// smallestCap judges each cap by the input as it is arranged under that cap.
func smallestCap(ctx context.Context, arranged *submit.Arrangement, terms client.Terms, plan client.Plan) jobtext.Cap {
	options, last, asked, hasLargeFamily := arranged.Options, terms, arranged.Options.Cap.Fraction(), false
	return jobtext.SmallestCap(terms, plan, func(t client.Terms, steps int) bool {
		options.Cap, options.MergeMargin = jobdir.Percent(100*float64(steps)/jobtext.CapSteps), t.MergeMargin
		// Arranging takes a pass over the input. So unless groups may shrink, which only few do, a cap must first do for the last arrangement's.
		t = jobtext.Under(t, last.Groups, steps)
		mayShrink := !arranged.HasChosenSize && min(t.FirstLimit(), last.FirstLimit()) <= jobtext.ShrunkLimit
		if !mayShrink && !t.RunsNow(plan.Owners, plan.OwnersOffline) || hasLargeFamily && options.Cap.Fraction() < asked {
			return false
		}
		r, err := arranged.Under(ctx, options)
		if err != nil {
			hasLargeFamily = true
			return false
		}
		last = jobtext.Under(t, uint32(r.Sent.Groups), steps)
		return last.RunsNow(plan.Owners, plan.OwnersOffline)
	})
}
