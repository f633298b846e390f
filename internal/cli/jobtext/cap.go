package jobtext

import (
	"fmt"
	"slices"

	"capline/internal/base/words"
	"capline/internal/proto/job"
)

// CapSteps divides a job into hundredths of a percent, the finest caps that are advised, so that they can be typed.
const CapSteps = 10_000

// ShrunkLimit is the highest first limit of a job whose groups were made smaller for its cap. They shrink only until
// that limit allows one, and the last step halves them.
const ShrunkLimit = 2

// A Cap is one under which a job would run now. The zero one tells that none is needed, or none would do.
type Cap struct {
	Share float64
	// NoMargin tells that it also takes --merge-margin 1, since the usual limit counts on the owners who are offline.
	NoMargin bool
	// Rough tells that a smaller one may do.
	Rough bool
}

func (c Cap) String() string {
	if c.NoMargin {
		return "--cap " + words.Share(c.Share) + " --merge-margin 1"
	}
	return "--cap " + words.Share(c.Share)
}

// Under returns the terms of so many groups, under a cap of so many steps.
func Under(terms job.Terms, groups uint32, steps int) job.Terms {
	terms.Groups, terms.Cap = groups, uint32(uint64(groups)*uint64(steps)/CapSteps)
	return terms
}

// SmallestCap is the least with which the owners of a plan who are online would finish a job that they cannot now.
// runs judges the job on the terms' margin, under a cap of so many steps. A larger cap can do worse, by giving larger groups,
// so each is tried in turn.
func SmallestCap(terms job.Terms, plan job.Plan, runs func(terms job.Terms, steps int) bool) Cap {
	if terms.RunsNow(plan.Owners, plan.OwnersOffline) {
		return Cap{}
	}
	margins := []uint32{terms.MergeMargin}
	if terms.MergeMargin == 0 && plan.OwnersOffline > 0 {
		margins = append(margins, 1)
	}
	// However they are grouped, the owners' shares must add up to all the reads.
	least := max(1, CapSteps*terms.ReadsPerGroup()/max(1, plan.Owners-plan.OwnersOffline))
	for i, margin := range margins {
		terms.MergeMargin = margin
		for steps := least; steps <= CapSteps; steps++ {
			if runs(terms, steps) {
				return Cap{Share: float64(steps) / CapSteps, NoMargin: i > 0}
			}
		}
	}
	return Cap{}
}

// SmallestCapOfGroups is SmallestCap for a job whose groups stay as they are.
func SmallestCapOfGroups(terms job.Terms, plan job.Plan) Cap {
	return SmallestCap(terms, plan, func(t job.Terms, steps int) bool {
		return Under(t, t.Groups, steps).RunsNow(plan.Owners, plan.OwnersOffline)
	})
}

// SmallestCapRegrouped is SmallestCap for a job whose input is not at hand. Its groups may have been shrunk to fit its cap,
// and would be larger under another, so the cap must do for every count of them that a submit could settle on.
func SmallestCapRegrouped(terms job.Terms, plan job.Plan, docsPerGroup int) Cap {
	if terms.FirstLimit() > ShrunkLimit || terms.Documents == 0 {
		return SmallestCapOfGroups(terms, plan)
	}
	var counts []uint32
	for size := uint64(docsPerGroup); size > 0; size-- {
		counts = append(counts, uint32((terms.Documents-1)/size)+1)
	}
	hasFamilies := !slices.Contains(counts, terms.Groups)
	// Those could come to any count. With more groups than the fewest and so many, rounding costs too little to matter.
	const most = 2000
	for groups := counts[0]; hasFamilies && groups < min(terms.Groups, counts[0]+most); groups++ {
		counts = append(counts, groups)
	}
	least := SmallestCap(terms, plan, func(t job.Terms, steps int) bool {
		isHeld := func(groups uint32) bool { return !Under(t, groups, steps).RunsNow(plan.Owners, plan.OwnersOffline) }
		isAllowed := func(groups uint32) bool { return Under(t, groups, steps).Refusal() == "" }
		switch {
		case isHeld(t.Groups):
			return false
		case hasFamilies:
			return !slices.ContainsFunc(counts, func(groups uint32) bool { return groups < t.Groups && isAllowed(groups) && isHeld(groups) })
		case isAllowed(counts[0]):
			return !isHeld(counts[0])
		}
		shrunk := slices.IndexFunc(counts, func(groups uint32) bool {
			return Under(t, groups, steps).FirstLimit() > 0 || uint64(groups) == t.Documents
		})
		return !isHeld(counts[shrunk])
	})
	least.Rough = hasFamilies && least.Share > 0
	return least
}

// OtherTerms says, a sentence each, what would let a job run that cannot now.
func OtherTerms(terms job.Terms, plan job.Plan, least Cap) (advice []string) {
	if terms.RunsNow(plan.Owners, plan.OwnersOffline) {
		return nil
	}
	owners := words.Count(plan.Owners-plan.OwnersOffline, "owner")
	if plan.OwnersOffline > 0 {
		owners = fmt.Sprintf("the %s online now, of %s seen in the last day,", owners, words.Number(plan.Owners))
	}
	switch {
	case least.Rough:
		advice = append(advice, fmt.Sprintf("A cap that works with %s is %s. Given the input, capline plan finds the smallest.", owners, least))
	case least.Share > 0:
		advice = append(advice, fmt.Sprintf("The smallest cap that works with %s is %s.", owners, least))
	case plan.Refusal == "":
		needed := Under(terms, terms.Groups, CapSteps).Plan(0).OwnersNeeded
		advice = append(advice, fmt.Sprintf("On these terms no cap works with fewer than %s online.", words.Count(needed, "owner")))
	}
	if plan.Refusal == "" && terms.Combine {
		advice = append(advice, "--no-combine halves the reads, and about halves the owners needed.")
	}
	return advice
}
