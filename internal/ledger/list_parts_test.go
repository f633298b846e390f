package ledger_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
)

func TestNoLedgerCarriesAllOfALongListAndItOutlastsTheStoresLoss(t *testing.T) {
	const parts = 100
	blobs := filepath.Join(t.TempDir(), "blobs")
	r := newRig(t, localcluster.Options{Blobs: blobs, Ledgers: 4})
	r.whole()
	ctx, caller := t.Context(), r.customer.Caller()
	prepared := must.Get(api.Prepare.Call(ctx, caller, api.PrepareRequest{Secret: api.NewSecret()}))
	part := func(number uint32) api.ListPart {
		return api.ListPart{Job: prepared.Job, Number: number, Sealed: bytes.Repeat([]byte{byte(number)}, api.ListPartBytes)}
	}
	for n := range uint32(parts) {
		must.Get(api.PutList.Call(ctx, caller, part(1+n)))
	}
	for i, ledger := range r.Ledgers {
		if copies := len(filesUnder(must.Get(setup.LoadLedger(ledger.Config)).CopiesDir())); copies == 0 || copies >= parts*9/10 {
			t.Errorf("ledger %d has %d copies", i+1, copies)
		}
	}
	for range 10 { // so that they reach other ledgers than the directory's leader
		if _, err := api.PutList.Call(ctx, r.operator.Caller(), part(parts+1)); api.CodeOf(err) != api.Forbidden {
			t.Errorf("a token that is no customer's gets %v", err)
		}
		if _, err := api.PutList.Call(ctx, caller, part(api.MaxListParts)); api.CodeOf(err) != api.Invalid {
			t.Errorf("a part too many gets %v", err)
		}
	}
	check(t, os.Rename(filepath.Join(blobs, "archives", "sent"), filepath.Join(t.TempDir(), "lost"))) // A removal could meet a write-back.
	for n := range uint32(parts) {
		stored, err := api.GetList.Call(ctx, caller, api.ListPart{Job: prepared.Job, Number: 1 + n, StoredBy: prepared.Incarnation})
		if !bytes.Equal(stored, part(1+n).Sealed) {
			t.Fatalf("part %d is not as it was sent: %v", 1+n, err)
		}
	}
}

func TestNoLedgerReplacesAPartOfAListOrTakesOneFromAnEndedToken(t *testing.T) {
	const tries = 12 // so that they reach other ledgers than the directory's leader
	blobs := filepath.Join(t.TempDir(), "blobs")
	r := newRig(t, localcluster.Options{Blobs: blobs, Ledgers: 4})
	r.whole()
	ctx, caller, sent := t.Context(), r.customer.Caller(), filepath.Join(blobs, "archives", "sent")
	prepared := must.Get(api.Prepare.Call(ctx, caller, api.PrepareRequest{Secret: api.NewSecret()}))
	part := func(number uint32, fill byte) api.ListPart {
		return api.ListPart{Job: prepared.Job, Number: number, Sealed: bytes.Repeat([]byte{fill}, api.ListPartBytes)}
	}
	for fill := range byte(tries) {
		must.Get(api.PutList.Call(ctx, caller, part(1, fill)))
		stored, err := api.GetList.Call(ctx, caller, api.ListPart{Job: prepared.Job, Number: 1, StoredBy: prepared.Incarnation})
		if !bytes.Equal(stored, part(1, 0).Sealed) {
			t.Fatalf("try %d has replaced the part: %v", fill, err)
		}
		if fill == 0 {
			check(t, os.RemoveAll(sent))
		}
	}
	name := must.Get(api.WhoAmI.Call(ctx, caller, api.None{})).Name
	successor := connect(t, must.Get(r.operator.Reissue(ctx, client.Customer, name))).Caller()
	for range tries {
		if _, err := api.PutList.Call(ctx, caller, part(2, 0)); api.CodeOf(err) != api.Unauthorized {
			t.Errorf("a token that has ended gets %v", err)
		}
	}
	if _, err := api.GetList.Call(ctx, successor, api.ListPart{Job: prepared.Job, Number: 2, StoredBy: prepared.Incarnation}); api.CodeOf(err) != api.Damaged {
		t.Errorf("a read of the part that was refused gets %v", err)
	}
}
