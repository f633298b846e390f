package main

import (
	"path/filepath"
	"testing"

	"capline/internal/lab/clustertest"
	"capline/internal/lab/knownbugs"
)

func TestKnownARehearsalCallsADeletedJobsArchiveMissing(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs two clusters")
	}
	t.Parallel()
	home, trial := newSite(newPerson(t)), newSite(newPerson(t))
	blobs := t.TempDir()
	home.ok("init", home.dir, "--blobs", blobs, "--ledgers", home.ledgers, "--placers", home.placer)
	home.serve()
	home.ok("login", home.token("customer"))
	backup := filepath.Join(t.TempDir(), "backup")
	home.ok("backup", backup, "--config", home.config()) // A later one would have the archive.
	fleet := home.addWorkers("w", 2)
	id := home.ok("submit", folderOf(t, numbered(0, 20)), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	home.awaitJob(id, archived)
	stopAll(fleet)

	trial.copyJobsOf(home.person)
	home.ok("restore", backup, trial.dir, "--config", home.config(), "--rehearsal", "--ledgers", trial.ledgers, "--placers", trial.placer)
	stop := trial.serve()
	trial.ok("login", trial.ok("customers", "reissue", "default"))
	home.ok("delete", id, "--yes")
	eventually(t, func() (bool, any) {
		left, _ := filepath.Glob(filepath.Join(blobs, "archives", id, "*"))
		return len(left) == 0, left
	})
	stop() // Its ledgers read the archive as they opened, and still have it in memory.
	trial.serve()
	read := trial.run("results", id)
	knownbugs.Expect(t, "rehearsal-misses-a-deleted-jobs-archive", read.code != 0, read.stderr)
}

func TestKnownAReissuedTokenGetsTheTranscriptsOfAnAccountWithNoKey(t *testing.T) {
	t.Parallel()
	operator := newPerson(t)
	operator.program = clustertest.Release(t, fourthRelease)
	e := operator.foundEstate()
	workers := e.addWorkers("w", 2)
	id := e.ok("submit", folderOf(t, numbered(0, 20)), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	e.awaitJob(id, archived)
	job := ask[jobStatus](e.person, "status", id).ID
	stopAll(workers)
	e.upgrade()
	transcript, err := clientOf(t, e.ok("customers", "reissue", "default")).Transcript(t.Context(), job)
	knownbugs.Expect(t, "reissued-token-reads-an-old-accounts-transcripts", err == nil && len(transcript.Records) > 0, "the operator gets the transcript")
}
