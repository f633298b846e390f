package control

import (
	"slices"
	"testing"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func TestARulingBarsOnlyThoseWhomAMergePutOverTheLimit(t *testing.T) {
	state, merge := withOwners(8)
	merge(0, 1)
	upload := directory.Job{Bound: state.Version()}
	merge(2, 3)
	merge(4, 5)
	slice := finding{Status: job.Status{Limit: 25}} // A rerun shows half the cap until its limit is set.
	slice.Exposures = tallyOf(slices.Values([]job.Exposure{{Owner: 1, Groups: 45}, {Owner: 3, Groups: 40}, {Owner: 5, Groups: 41}, {Owner: 7, Groups: 45}}))
	for earlierLimit, want := range map[uint32][]job.Bar{20: {{Owner: 3}, {Owner: 5}}, 40: {{Owner: 5}}} {
		upload.Archive = &directory.Archive{Status: &job.Status{Limit: earlierLimit}}
		var ruling job.Ruling
		if keepLimit(&ruling, &slice, []directory.Job{upload, {}}, state.MergedOwners(nil)); !slices.Equal(ruling.Bars(), want) {
			t.Errorf("after a run with a limit of %d, the bars are %v", earlierLimit, ruling.Bars())
		}
	}
}

func TestARerunsPlanGoesByItsNeediestSlice(t *testing.T) {
	terms, cut := job.Terms{Groups: 200, Documents: 200, Cap: 21, Checks: 1, Weight: 1}, job.Cut{100, 100}
	var all sliced
	for i, groups := range cut {
		all = append(all, directory.Job{Order: job.Order{Terms: terms.OfSlice(groups, 100), Slice: cut.Slice([16]byte{1}, terms, i)}})
	}
	weigh := func(terms job.Terms, owners int) (int, error) {
		plan := terms.PlanRerun(terms.Groups, owners, nil)
		err := weighSlices(&plan, api.PlanRerunRequest{Terms: terms, Groups: terms.Groups}, all, make([]exposed, 2), nil)
		return plan.OwnersMissing, err
	}
	terms.MergeMargin = 3 // The whole job's limit is then 7, and each slice's 3.
	enough := terms.OfSlice(100, 100).Plan(0).OwnersNeeded
	for owners, want := range map[int]int{enough: 0, enough - 2: 2} {
		if missing, err := weigh(terms, owners); missing != want || err != nil || terms.Plan(owners).OwnersMissing > 0 {
			t.Errorf("beside %d owners, %d are missing: %v", owners, missing, err)
		}
	}
	// The first slice has been read to its share, and the second not at all.
	terms.MergeMargin = 0
	var spent []job.Exposure
	for owner := range ident.Enrollment(30) {
		spent = append(spent, job.Exposure{Owner: owner + 1, Groups: 10})
	}
	parts := []exposed{{latest: finding{Exposures: tallyOf(slices.Values(spent))}}, {}}
	for _, groups := range [][]uint32{{20, 0}, {0, 20}} {
		plan := terms.PlanRerun(20, len(spent), spent)
		fitsAsAWhole := plan.OwnersMissing == 0
		err := weighSlices(&plan, api.PlanRerunRequest{Terms: terms, Groups: 20, SliceGroups: groups}, all, parts, spent)
		if short := groups[0] > 0; err != nil || !fitsAsAWhole || plan.OwnersMissing > 0 != short || plan.RoomFor == 0 != short {
			t.Errorf("a rerun of %v groups has the plan %+v: %v", groups, plan, err)
		}
	}
	terms.MergeMargin = 11
	if _, err := weigh(terms, 1000); api.CodeOf(err) != api.Refused {
		t.Errorf("a margin that leaves a slice nothing gives %v", err)
	}
}
