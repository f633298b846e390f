package setup

import (
	"os"
	"path/filepath"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/pki"
)

func TestAStoreWhoseJobsCannotBeOpenedFailsItsCheck(t *testing.T) {
	dir := t.TempDir()
	bare := must.Get(blob.Open(dir))
	s := GuardStore(bare, dir, pki.Root{})
	must.Get(0, bare.Create(t.Context(), s.key("identity"), []byte("ours")))
	if err := s.CheckJobs(t.Context()); err != nil {
		t.Errorf("before the first job: %v", err)
	}
	must.Get(0, os.WriteFile(filepath.Join(dir, "jobs"), nil, 0o600))
	if s.CheckJobs(t.Context()) == nil {
		t.Error("a file passes for the jobs' folder")
	}
	t.Run("in a bucket", func(t *testing.T) {
		bucket := GuardStore(struct{ blob.Store }{bare}, dir, pki.Root{})
		knownbugs.Expect(t, "unreadable-documents-leave-the-cluster-whole", bucket.CheckJobs(t.Context()) == nil, "it passes the check, whatever has become of its jobs")
	})
}
