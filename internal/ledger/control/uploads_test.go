package control_test

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"capline/client"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

// uploadOnly has a submit refused once its header is stored.
func (s *site) uploadOnly(root string, fingerprint byte) (*client.Job, client.Input) {
	_, input := s.seal(20, 1)
	input.Fingerprint[0] = fingerprint
	job := must(client.NewJob(root, input, client.JobOptions{Cap: client.Percent(100), FreshBudget: true}))
	s.check(s.operator.SetQuota(s.ctx, client.QuotaRequest{Stored: new(int64(1))}))
	_, err := s.customer.Submit(s.ctx, job, input, nil)
	s.check(s.operator.SetQuota(s.ctx, client.QuotaRequest{Stored: new(int64)}))
	if uploads, _ := s.blobsOf(job); err == nil || len(uploads) == 0 {
		s.t.Fatalf("the refused submit gave %v and stored %q", err, uploads)
	}
	return job, input
}

func (s *site) notesOf(job *client.Job) []string {
	return must(filepath.Glob(filepath.Join(s.blobs, "uploads", "*", job.ID().String(), "*", "*")))
}

func (s *site) backdate(job *client.Job, days int) {
	for _, note := range s.notesOf(job) {
		s.check(os.Rename(note, filepath.Join(filepath.Dir(note), fmt.Sprint(time.Now().AddDate(0, 0, -days).Unix()))))
	}
}

func onlyUploadsLongGivenUpAreRemoved(s *site) {
	root := s.t.TempDir()
	stale, staleInput := s.uploadOnly(root, 1)
	recent, recentInput := s.uploadOnly(root, 2)
	submitted := s.submit(20, 1)
	s.backdate(stale, 8)
	s.backdate(recent, 6)
	s.backdate(submitted, 8)

	clustertest.Leader(s.t, s.Cluster, layout.Directory).Kill() // A new leader sweeps at once.
	s.await(submitted, func(client.JobStatus) bool { return len(s.notesOf(stale))+len(s.notesOf(submitted)) == 0 })
	for job, kept := range map[*client.Job]bool{stale: false, recent: true, submitted: true} {
		if uploads, _ := s.blobsOf(job); (len(uploads) > 0) != kept {
			s.t.Errorf("an upload that should be kept (%t) has %q", kept, uploads)
		}
	}
	if jobs := must(s.operator.Jobs(s.ctx)); len(jobs) != 1 {
		s.t.Errorf("the list has %+v", jobs)
	}
	s.check(errOf(s.customer.Submit(s.ctx, recent, recentInput, nil)))
	s.expect(api.Conflict, "carrying on an abandoned upload", errOf(s.customer.Submit(s.ctx, stale, staleInput, nil)))
	if again := must(client.FindUnsubmitted(root, staleInput, client.JobOptions{Cap: client.Percent(100)})); again != nil {
		s.t.Error("the next submit would take up the abandoned job again")
	}
}
