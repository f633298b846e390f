package supply

import (
	"net/http"
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

func TestAnUploadDoesNotOpenItsJobForDelivery(t *testing.T) {
	desk := newDesk(t)
	if w := desk.send(uploadRequest("PUT", pack.Packs, somePack(uploadJob))); w.Code != http.StatusOK || desk.supply.Stats().Jobs != 0 {
		t.Errorf("the upload gave %d, and left %d jobs open", w.Code, desk.supply.Stats().Jobs)
	}
}

func TestOutlinesAndOpenInputsAreBounded(t *testing.T) {
	var kept outlines
	packs := make([]outlinedPack, pack.MaxPacks)
	for i := range byte(20) {
		kept.keep(&outline{job: Job{ID: ident.Job{i}}, packs: packs})
	}
	if kept.bytes > outlineBytes || kept.get(Job{ID: ident.Job{19}}) == nil {
		t.Errorf("outlines take %d bytes, or lack the newest", kept.bytes)
	}

	f := newFixture(t, false, 1<<20)
	for i := range byte(2) {
		header := pack.Manifest{
			Job: ident.Job{i + 1}, Terms: job.Terms{Groups: pack.MaxPacks, Documents: pack.MaxPacks, Cap: 1, Checks: 1, Weight: 1},
			Packs: slices.Repeat([]pack.Ref{{Groups: 1, Size: 45}}, pack.MaxPacks),
		}
		data, hash, err := header.Encode()
		if err == nil {
			err = f.files.Create(t.Context(), pack.Manifests.Key(header.Job, hash), data)
		}
		if err != nil {
			t.Fatal(err)
		}
		if in := must.Get(f.open(t.Context(), Job{header.Job, hash})); in.retired.Load() || f.Stats().Jobs != 1 {
			t.Errorf("%d of the largest jobs are open in a small cache", f.Stats().Jobs)
		}
	}
}
