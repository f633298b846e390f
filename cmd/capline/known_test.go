package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/clustertest"
	"capline/internal/lab/functiontest"
	"capline/internal/lab/knownbugs"
)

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

func TestKnownTheStatusSaysNothingOfRowsThatWereMadeApart(t *testing.T) {
	t.Parallel()
	p, module, params := newCluster(t), filepath.Join(t.TempDir(), "f.wasm"), filepath.Join(t.TempDir(), "params")
	must(t, os.WriteFile(module, functiontest.Reactor(t, functiontest.Family), 0o600))
	must(t, os.WriteFile(params, []byte("first"), 0o600))
	p.addWorkers("w", 2)
	input := exportOf(t, []string{"f BIG 1", "f BIG 2", "f BIG 3", "f BIG 4"}, func(int) string { return "f" })
	id := p.ok("submit", input, "--cap", "100%", "--no-combine", "--merge-margin", "1", "--large-families", "accept", "--function", module, "--params", params, "--function-memory", "64")
	p.awaitJob(id, archived)
	rows, status := p.run("results", id), p.run("status", id)
	knownbugs.Expect(t, "status-omits-apart-rows", strings.Contains(rows.stdout, "apart") && !strings.Contains(status.stdout, "apart"), status.stdout)
}
