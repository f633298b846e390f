package control_test

import (
	"os"
	"path/filepath"
	"strings"

	"capline/client"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

func aSweepLeavesAnotherClustersJob(s, other *site) {
	s.startFleet(4, 0)
	unclaimed := s.submit(20, 1)
	s.check(os.RemoveAll(filepath.Join(s.blobs, "clusters", "claims"))) // as if an earlier release had opened it
	claimed := s.submit(20, 1)
	unopened, input := s.uploadOnly(s.t.TempDir(), 1)
	s.await(unclaimed, archived)
	s.await(claimed, archived)

	// The other cluster gave a ticket for each of them, 8 days ago.
	own, _ := other.uploadOnly(s.t.TempDir(), 2)
	other.backdate(own, 8)
	notes := other.notesOf(own)
	for _, job := range []*client.Job{unclaimed, claimed, unopened} {
		note := strings.Replace(notes[0], own.ID().String(), job.ID().String(), 1)
		s.check(os.MkdirAll(filepath.Dir(note), 0o700))
		s.check(os.WriteFile(note, nil, 0o600))
		notes = append(notes, note)
	}
	clustertest.Leader(s.t, other.Cluster, layout.Directory).Kill() // A new leader sweeps at once.
	for _, note := range notes {
		s.await(claimed, func(client.JobStatus) bool { return os.IsNotExist(errOf(os.Stat(note))) })
	}

	if uploads, _ := s.blobsOf(own); len(uploads) > 0 {
		s.t.Errorf("the other cluster's own upload has %q", uploads)
	}
	for _, job := range []*client.Job{unclaimed, claimed, unopened} {
		if uploads, archives := s.blobsOf(job); len(uploads) == 0 || job != unopened && len(archives) == 0 {
			s.t.Errorf("a job is left with %q and %q", uploads, archives)
		}
	}
	s.check(errOf(s.customer.Submit(s.ctx, unopened, input, nil)))
	s.expect(api.Conflict, "submitting another cluster's job", errOf(other.customer.Submit(s.ctx, unopened, input, nil)))
	if notes := s.notesOf(unopened); len(notes) != 1 {
		s.t.Errorf("the refused submit left a note: %q", notes)
	}
}
