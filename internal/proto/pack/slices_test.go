package pack_test

import (
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

func TestARerunKeepsItsUploadsCutThoughItsOwnTermsWouldChooseAnother(t *testing.T) {
	terms := job.Terms{Groups: 158, Documents: 158, Cap: 79, Checks: 1, Combine: true, Weight: 1}
	cut := terms.Cut(2)
	terms.Checks = 2
	if len(cut) != 2 || terms.CheckCut(cut) == nil {
		t.Fatalf("the cut %v suits both runs", cut)
	}
	for _, rerun := range []*pack.Source{nil, {}} {
		var manifests []*pack.Manifest
		for i, groups := range cut {
			manifests = append(manifests, &pack.Manifest{
				Job: ident.Job{byte(i + 1)}, Terms: terms.OfSlice(groups, uint64(groups)), Slice: cut.Slice(ident.Job{1}, terms, i), Rerun: rerun,
			})
		}
		manifests[0].Later = []pack.Source{{Job: ident.Job{2}}}
		if err := pack.CheckSlices(manifests); (err == nil) != (rerun != nil) {
			t.Errorf("as a rerun (%v) the check gives %v", rerun != nil, err)
		}
	}
}
