package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"capline/internal/cli/localcluster"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/api"
	"capline/internal/proto/pack"
)

func TestAnUploadThatARestoreInterruptedCanBeRemoved(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	prepared, err := api.Prepare.Call(t.Context(), r.customer.Caller(), api.PrepareRequest{Secret: api.NewSecret()})
	check(t, err)
	index := pack.Index{{1}, {2}}.Encode()
	if status := r.putBlob(0, prepared.Ticket, pack.DataIndexes.Key(prepared.Job, sha256.Sum256(index)), index); status != http.StatusOK {
		t.Fatalf("the index got %d", status)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	r.capline("backup", backup, "--config", r.Ledgers[1].Config)
	for _, p := range r.Ledgers {
		p.Kill()
	}
	r.restore(backup)
	next, err := api.Prepare.Call(t.Context(), r.customer.Caller(), api.PrepareRequest{Secret: api.NewSecret()})
	check(t, err)
	err = r.customer.Delete(t.Context(), prepared.Job)
	willBeSwept := len(r.stored("uploads", next.Incarnation.String(), prepared.Job.String())) > 0
	left := r.stored("jobs", "data", "copies")
	knownbugs.Expect(t, "restore-strands-an-unsubmitted-upload", len(left) > 0 && !willBeSwept, fmt.Sprintf("its deletion gave %v, and left %d blobs of data", err, len(left)))
}
