package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pack"
)

// A begunUpload has joined a copy of some data, and was never submitted.
type begunUpload struct {
	api.Prepared
	index ident.Hash
}

func (r *rig) beginUpload(data byte) begunUpload {
	prepared, err := api.Prepare.Call(r.t.Context(), r.customer.Caller(), api.PrepareRequest{Secret: api.NewSecret()})
	check(r.t, err)
	index := pack.Index{{data}, {}}.Encode()
	if status := r.putBlob(0, prepared.Ticket, pack.DataIndexes.Key(prepared.Job, sha256.Sum256(index)), index); status != http.StatusOK {
		r.t.Fatalf("the index got %d", status)
	}
	return begunUpload{prepared, sha256.Sum256(index)}
}

func (r *rig) notesOf(u begunUpload) []string {
	return r.stored("uploads", u.Incarnation.String(), u.Job.String())
}

func TestAnUploadThatARestoreInterruptedIsRemovedAfterAWeek(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	stale, recent, archived, opened := r.beginUpload(1), r.beginUpload(2), r.beginUpload(3), r.beginUpload(4)
	backup := filepath.Join(t.TempDir(), "backup")
	r.capline("backup", backup, "--config", r.Ledgers[1].Config)
	for _, p := range r.Ledgers {
		p.Kill()
	}
	r.restore(backup)
	check(t, os.MkdirAll(r.inStore("archives", archived.Job.String()), 0o700))
	check(t, os.WriteFile(r.inStore("archives", archived.Job.String(), "forgotten"), nil, 0o600))
	config, err := setup.LoadLedger(r.Ledgers[0].Config)
	check(t, err)
	root := config.Vault().Root()
	check(t, os.MkdirAll(r.inStore("clusters", "claims"), 0o700))
	check(t, os.WriteFile(r.inStore("clusters", "claims", fmt.Sprintf("%x", sha256.Sum256(opened.Job[:]))), root[:], 0o600))
	for u, days := range map[*begunUpload]int{&stale: 8, &recent: 6, &archived: 8, &opened: 8} {
		for _, note := range r.notesOf(*u) {
			check(t, os.Rename(note, filepath.Join(filepath.Dir(note), fmt.Sprint(time.Now().AddDate(0, 0, -days).Unix()))))
		}
	}
	clustertest.Leader(t, r.Cluster, layout.Directory).Kill() // A new leader sweeps at once.
	r.await("the old notes to go", func() bool { return len(r.notesOf(stale))+len(r.notesOf(archived))+len(r.notesOf(opened)) == 0 })
	for u, kept := range map[*begunUpload]bool{&stale: false, &recent: true, &archived: true, &opened: true} {
		data, own := r.stored("jobs", "data", "copies", u.index.String()), r.stored("jobs", u.Job.String())
		if len(data) > 0 != kept || len(own) > 0 != kept {
			t.Errorf("an upload that should be kept (%t) has %q and %q", kept, data, own)
		}
	}
}
