package main

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/customer/audit"
	"capline/internal/lab/clustertest"
	"capline/internal/ledger/archive"
	"capline/internal/proto/pack"
)

func TestAnHonestAuditPassesWhileAMergeIsOnItsWayToARerun(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	workers := p.addWorkers("owner", 10)
	first := ask[submitted](p, "submit", jsonlOf(t, linesOf(numbered(0, 300))), "--cap", "100%", "--docs-per-group", "1", "--no-combine", "--wait")
	p.awaitJob(first.ID.String(), archived)

	// A shard whose tasks take long has long rounds, and so is slow to apply a merge.
	for _, w := range workers {
		must(t, w.cmd.Process.Signal(syscall.SIGSTOP))
		t.Cleanup(w.kill)
	}
	p.awaitJob(p.ok("rerun", first.ID.String()), func(s jobStatus) bool { return s.Grants > 0 })
	time.Sleep(6 * time.Second)

	c := clientOf(t, p.ok("login", "--share"))
	var auditors sync.WaitGroup
	for _, w := range workers[1:] {
		// They begin at different moments of a round.
		for n := range 8 {
			auditors.Go(func() {
				time.Sleep(time.Duration(n) * 30 * time.Millisecond)
				if report, _, err := audit.Job(t.Context(), c, audit.Known{Job: first.ID}); err != nil && client.CodeOf(err) != client.Unavailable {
					t.Error(err)
				} else if err == nil && report.Violation != nil {
					t.Error(report.Violation)
				}
			})
		}
		p.ok("owners", "merge", workers[0].name, w.name)
		auditors.Wait()
	}
}

func TestAnAuditThatADeletionOvertakesDoesNotBlameTheStore(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	// The job finishes, since the deletion of a cancelled one with no manifest waits 45 s, and again after each election.
	p.addWorkers("owner", 2)
	c, job := clientOf(t, p.ok("login", "--share")), ask[submitted](p, "submit", folderOf(t, numbered(0, 10)), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	p.awaitJob(job.ID.String(), archived)
	clustertest.DropCopies(t, localcluster.Home(filepath.Join(p.home, "cluster"))) // or a ledger would mend the spare

	manifest := filepath.Join(p.home, "cluster", "blobs", pack.Manifests.Key(job.ID, job.Manifest))
	for _, path := range []string{manifest, filepath.Join(p.home, "cluster", "blobs", archive.SpareKey(job.ID, job.Manifest))} {
		must(t, errors.Join(os.Remove(path), os.WriteFile(path, []byte("damaged"), 0o600)))
	}
	p.exits(1, "damaged the manifest", "audit", job.ID.String())

	// With a pipe for its manifest, the ledger's read of that lasts until the job has been deleted.
	must(t, errors.Join(os.Remove(manifest), syscall.Mkfifo(manifest, 0o600)))
	answer := make(chan error, 1)
	go func() {
		_, err := c.Transcript(t.Context(), job.ID)
		answer <- err
	}()
	pipe, err := os.OpenFile(manifest, os.O_WRONLY, 0)
	must(t, err)
	eventually(t, func() (bool, any) { // A write of the register may have met the loss of the copies, and is tried again.
		err = c.Delete(t.Context(), job.ID)
		return !errors.As(err, new(*client.PendingDeletion)), err
	})
	must(t, errors.Join(err, pipe.Close()))
	if err := <-answer; client.CodeOf(err) != client.NotFound {
		t.Errorf("got %v", err)
	}
}
