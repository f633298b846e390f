// Package jobtext holds what the terminal and the console both say of a job, so that they never disagree.
package jobtext

import (
	"fmt"
	"math"
	"sort"
	"strings"
	"time"

	"capline/internal/base/words"
	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

// MinPrefix is the fewest digits of an ID that name a job. It keeps a slip of the finger from naming some job.
const MinPrefix = 4

// Names reports whether text is a job's name, or the start of its ID.
func Names(text string, j api.JobStatus) bool {
	return text != "" && j.Name == text || len(text) >= MinPrefix && strings.HasPrefix(j.ID.String(), strings.ToLower(text))
}

// GroupsToRun leaves out those that a rerun has from an earlier job.
func GroupsToRun(s job.Status) uint32 { return s.Terms.Groups - s.Skipped }

// InDoubt reports whether a merge has left any of a job's results without independent agreement.
func InDoubt(s job.Status) bool { return len(s.Dependent)+len(s.Disputed) > 0 }

// Warnings says, in a few words each, what a job's state alone would hide. The gravest is first.
func Warnings(s job.Status) (warnings []string) {
	if len(s.Overruns) > 0 {
		warnings = append(warnings, "over the cap")
	}
	if InDoubt(s) {
		warnings = append(warnings, "in doubt")
	}
	if s.Stalled {
		warnings = append(warnings, "not moving")
	}
	if s.State == job.Finished && s.Failed+s.Faulty > 0 {
		warnings = append(warnings, "incomplete")
	}
	return warnings
}

// Pace writes "about 3m left, at 1,200 groups a second", or nothing while that is not known.
func Pace(s job.Status) string {
	if s.Rate == 0 || s.Stalled {
		return ""
	}
	left := time.Duration(math.Ceil(min(s.SecondsLeft, math.MaxInt32))) * time.Second
	rate := words.Count(int(math.Round(s.Rate)), "group") + " a second"
	if s.Rate < 10 {
		rate = words.Count(int(math.Ceil(60*s.Rate)), "group") + " a minute"
	}
	return fmt.Sprintf("about %s left, at %s", words.Span(left), rate)
}

// SmallestCap is the least share with which a plan's owners could run a job whose cap is too small. Otherwise it is zero.
func SmallestCap(terms job.Terms, plan job.Plan) float64 {
	runs := func(p job.Plan) bool { return p.Refusal == "" && p.OwnersMissing == 0 }
	if runs(plan) {
		return 0
	}
	least := sort.Search(int(terms.Groups)+1, func(cap int) bool {
		terms.Cap = uint32(cap)
		return runs(terms.Plan(plan.Owners))
	})
	if least > int(terms.Groups) {
		return 0
	}
	// Rounded up to a hundredth of a percent, so that it can be typed and still gives as many groups.
	return math.Ceil(float64(least)*1e4/float64(terms.Groups)) / 1e4
}

// SmallestCapRegrouped is SmallestCap for a job whose input is not at hand. Its groups may have been shrunk to fit its cap,
// and would be larger under another, so the share must do for any count of them.
func SmallestCapRegrouped(terms job.Terms, plan job.Plan, docsPerGroup int) float64 {
	const (
		// Groups shrink only until the first limit allows one, and the last step halves them.
		shrunkLimit = 2
		// With more groups than the fewest and so many, rounding costs too little to matter.
		counts = 2000
	)
	least := SmallestCap(terms, plan)
	if least == 0 || terms.FirstLimit() > shrunkLimit || terms.Documents == 0 {
		return least
	}
	fewest := uint32((terms.Documents-1)/uint64(docsPerGroup)) + 1
	for groups := fewest; groups < min(terms.Groups, fewest+counts); groups++ {
		fewer := terms
		fewer.Groups, fewer.Cap = groups, 0
		least = max(least, SmallestCap(fewer, fewer.Plan(plan.Owners)))
	}
	return least
}

// OtherTerms says, a sentence each, what would let a job run that a plan holds or refuses. least is the smallest cap that works, if any does.
func OtherTerms(terms job.Terms, plan job.Plan, least float64) (advice []string) {
	if least > 0 {
		advice = append(advice, fmt.Sprintf("The smallest cap that works with %s is --cap %s.", words.Count(plan.Owners, "owner"), words.Share(least)))
	} else if terms.Cap = terms.Groups; plan.OwnersMissing > 0 {
		advice = append(advice, fmt.Sprintf("On these terms no cap works with fewer than %s.", words.Count(terms.Plan(0).OwnersNeeded, "owner")))
	}
	if plan.OwnersMissing > 0 && terms.Combine {
		advice = append(advice, "--no-combine halves the reads, and about halves the owners needed.")
	}
	return advice
}
