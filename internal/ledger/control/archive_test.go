package control_test

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"capline/client"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
	"capline/internal/proto/attest"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

func resultsNeverFlicker(s *site) {
	const groups = 300
	s.startFleet(12, time.Millisecond)
	var jobs []*client.Job
	var readers sync.WaitGroup
	defer readers.Wait()
	for range 6 {
		job := s.submit(groups, 1)
		jobs = append(jobs, job)
		readers.Go(func() { s.readThroughout(job, groups) })
	}
	s.await(jobs[0], func(status client.JobStatus) bool { return status.Accepted > 0 })
	leader := clustertest.Leader(s.t, s.Cluster, layout.Directory)
	leader.Kill()
	for _, job := range jobs {
		s.await(job, archived)
	}
}

// readThroughout reads a job's results again and again, until well after it is archived.
func (s *site) readThroughout(job *client.Job, groups int) {
	var seen map[ident.Task]string
	for after := 0; after < 5; time.Sleep(2 * time.Millisecond) {
		status, err := s.customer.Status(s.ctx, job.ID())
		results, readErr := s.results(job)
		if err != nil || readErr != nil || len(results) < int(status.Accepted) {
			s.t.Errorf("with %d accepted, a read gave %d results: %v, %v", status.Accepted, len(results), err, readErr)
			return
		}
		for task, sealed := range seen {
			if results[task] != sealed {
				s.t.Errorf("the result of %v changed or vanished", task)
				return
			}
		}
		if seen = results; status.Archived {
			after++
		}
	}
	if len(seen) != groups {
		s.t.Errorf("the archive has %d of %d results", len(seen), groups)
	}
}

func anArchivedJobReportsLaterMerges(s *site) {
	const owners, groups = 12, 60
	s.startFleet(owners, 0)
	job := s.submit(groups, 0.5)
	s.await(job, archived)
	results, before := must(s.results(job)), must(s.customer.Transcript(s.ctx, job.ID()))

	names := ownerNames(owners)
	preview := must(s.operator.PreviewMerge(s.ctx, names...))
	if e := preview.Effects; len(e) != 1 || e[0].Exposure != groups || e[0].Dependent != groups || len(must(s.operator.Merges(s.ctx))) != 0 {
		s.t.Errorf("the dry run gave %+v", preview)
	}
	s.check(errOf(s.operator.Merge(s.ctx, names[:7]...)))
	if merged := must(s.operator.Merge(s.ctx, names[6:]...)); !merged.Acknowledged || !slices.Equal(merged.Names, names) {
		s.t.Errorf("a chain of merges gave %+v", merged)
	}
	for _, status := range append(must(s.customer.Jobs(s.ctx)), must(s.customer.Status(s.ctx, job.ID()))) {
		if o := status.Overruns; status.State != client.Finished || len(o) != 1 || len(o[0].Groups) != groups ||
			status.Names[o[0].Owner] != names[0] || len(status.Dependent) != groups {
			s.t.Errorf("after the merge the job is %+v", status)
		}
	}
	if !maps.Equal(results, must(s.results(job))) {
		s.t.Error("the merge changed accepted results")
	}
	var public attest.Public
	after := must(s.customer.Transcript(s.ctx, job.ID()))
	s.check(json.Unmarshal(after.Head.Attest, &public))
	s.check(errOf(public.VerifyCheckpoint(before.Head.Checkpoint, job.ID(), after.Records)))
	shown := attest.NewResultsHash()
	for _, first := range []client.Task{client.GroupTask(0), client.CombineTask(0)} {
		for result, err := range s.customer.SealedResults(s.ctx, job.ID(), first) {
			s.check(err)
			shown.Add(result.Task, result.Sealed)
		}
	}
	for _, signed := range [][]byte{before.Head.Checkpoint, after.Head.Checkpoint} {
		if outcome := must(public.VerifyOutcome(signed)); outcome == nil || *outcome != (attest.Outcome{Results: shown.Sum()}) {
			s.t.Errorf("the checkpoint has the outcome %+v, and the results' digest is %v", outcome, shown.Sum())
		}
	}
	if len(after.Records) <= len(before.Records) {
		s.t.Error("the merges are not in the transcript")
	}
}

func (s *site) blobsOf(job *client.Job) (uploads, archives []string) {
	return must(filepath.Glob(filepath.Join(s.blobs, "jobs", job.ID().String(), "*", "*"))),
		must(filepath.Glob(filepath.Join(s.blobs, "archives", job.ID().String(), "*")))
}

func aDamagedArchiveIsAClearError(s *site) {
	s.startFleet(4, 0)
	job := s.submit(20, 1)
	s.await(job, archived)
	_, archives := s.blobsOf(job)
	whole := must(os.ReadFile(archives[0]))
	flipped := slices.Clone(whole)
	flipped[len(flipped)/2] ^= 1
	clustertest.DropCopies(s.t, filepath.Join(s.Ledgers[0].DataDir, "..", ".."))
	for _, damaged := range [][]byte{flipped, whole[:len(whole)-1], nil} {
		s.check(os.WriteFile(archives[0], damaged, 0o600))
		s.expect(api.Damaged, "reading a damaged archive", errOf(s.results(job)))
	}
	s.check(os.Remove(archives[0]))
	s.expect(api.Damaged, "reading a missing archive", errOf(s.results(job)))
	s.check(os.WriteFile(archives[0], whole, 0o600))
	if results, err := s.results(job); err != nil || len(results) != 20 {
		s.t.Errorf("the mended archive gave %d results, %v", len(results), err)
	}
}

func aRecentArchiveThatIsDamagedIsWrittenAgain(s *site) {
	s.startFleet(4, 0)
	job := s.submit(20, 1)
	s.await(job, archived)
	_, archives := s.blobsOf(job)
	s.check(os.WriteFile(archives[0], make([]byte, len(must(os.ReadFile(archives[0])))), 0o600))
	if results, err := s.results(job); err != nil || len(results) != 20 {
		s.t.Errorf("it gave %d results, %v", len(results), err)
	}
}

func deletingRemovesEveryBlob(s *site) {
	s.startFleet(4, 0)
	finished, input := s.seal(20, 1)
	s.check(errOf(s.customer.Submit(s.ctx, finished, input, nil)))
	s.await(finished, archived)
	for _, job := range []*client.Job{finished, s.submit(1000, 0.005)} {
		if uploads, _ := s.blobsOf(job); len(uploads) == 0 {
			s.t.Fatal("the test looks for blobs in the wrong place")
		}
		s.check(s.customer.Delete(s.ctx, job.ID()))
		s.check(s.customer.Delete(s.ctx, job.ID()))
		if uploads, archives := s.blobsOf(job); len(uploads)+len(archives) != 0 {
			s.t.Errorf("%q and %q remain", uploads, archives)
		}
		s.expect(api.NotFound, "a deleted job's results", errOf(s.results(job)))
	}
	s.expect(api.Conflict, "submitting a deleted job again", errOf(s.customer.Submit(s.ctx, finished, input, nil)))
	if jobs := must(s.customer.Jobs(s.ctx)); len(jobs) != 0 {
		s.t.Errorf("the list still has %+v", jobs)
	}
}
