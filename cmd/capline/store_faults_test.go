package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"capline/internal/cli/localcluster"
	"capline/internal/lab/drill/s3front"
	"capline/internal/lab/functiontest"
)

// awaitClusterStatus waits for the status to say these words.
func (a *amazon) awaitClusterStatus(words string) {
	a.t.Helper()
	eventually(a.t, func() (bool, any) {
		status := a.run("cluster", "status", "--config", a.cluster.Ledgers[0].Config)
		return strings.Contains(status.stdout, words), status
	})
}

func (a *amazon) enforce(change func(*s3front.Rules)) {
	rules := a.rules
	change(&rules)
	a.front.Enforce(rules)
}

func (a *amazon) restartLedgers() {
	for _, ledger := range a.cluster.Ledgers {
		ledger.Kill()
		must(a.t, ledger.Start())
	}
}

func TestTryStoreNamesWhatAStoreOrItsCredentialsLack(t *testing.T) {
	a := newAmazon(t)
	a.cluster.Stop()
	a.openAs("placer")
	a.exits(0, "", "cluster", "try-store", a.location, "--placer")
	a.exits(1, "AccessDenied", "cluster", "try-store", a.location)
	a.openAs("ledger")
	a.exits(0, "", "cluster", "try-store", a.location)
	a.exits(0, "", "cluster", "try-store", t.TempDir())
	a.enforce(func(r *s3front.Rules) { r.Accounts = nil })
	a.exits(1, "may replace", "cluster", "try-store", a.location, "--placer")
	a.enforce(func(r *s3front.Rules) { r.Retention = true })
	a.exits(1, "default retention", "cluster", "try-store", a.location)
}

func TestAClusterWorksOnAStoreThatKeepsVersionsAndWantsBareETags(t *testing.T) {
	t.Parallel()
	a := newAmazon(t)
	a.enforce(func(r *s3front.Rules) { r.BareETags = true })
	a.restartLedgers()
	const register = "capline/register/"
	firstTerm := a.directoryTerm()
	// A quota is acknowledged only once the register has it, and so after this leader's first writes.
	eventually(t, func() (bool, any) {
		set := a.run("customers", "quota", "--default", "--stored", "1TiB")
		return set.code == 0, set
	})
	a.addWorkers("owner", 4)
	piecesBefore, othersBefore := a.front.OldVersions(register)
	a.ok("submit", folderOf(t, documents(200)), "--cap", "100%", "--wait")
	eventually(t, func() (bool, any) {
		// Each leader of the directory starts by writing two of the register's blobs again, and a busy machine moves the lead.
		pieces, others := a.front.OldVersions(register)
		pieces, others = pieces-piecesBefore, others-othersBefore
		newLeaders := int(a.directoryTerm() - firstTerm)
		return others <= 2 && pieces+others <= 2+2*newLeaders, fmt.Sprintf("%d old versions in the register after %d new leaders, and %d others", pieces, newLeaders, others)
	})
}

func TestTheStatusNamesAStoreThatCannotKeepMarks(t *testing.T) {
	for words, change := range map[string]func(*s3front.Rules){
		"default retention":       func(r *s3front.Rules) { r.Retention = true },
		"several writes a second": func(r *s3front.Rules) { r.OneWriteASecond = true },
	} {
		t.Run(words, func(t *testing.T) {
			t.Parallel()
			a := newAmazon(t)
			a.enforce(change)
			a.restartLedgers()
			a.awaitClusterStatus(words)
			a.front.Enforce(a.rules)
			must(t, a.cluster.WaitReady(t.Context()))
		})
	}
}

func TestTheStatusNamesAStoreThatTakesNoUploads(t *testing.T) {
	t.Parallel()
	a := newAmazon(t)
	a.enforce(func(r *s3front.Rules) { r.Full = 16 << 10 })
	texts := make([]string, 100)
	for i := range texts {
		for range 20 {
			texts[i] += rand.Text() + " "
		}
	}
	input := folderOf(t, texts)
	ctx, giveUp := context.WithCancel(t.Context())
	submit := a.command(ctx, "submit", input, "--cap", "100%")
	must(t, submit.Start())
	a.awaitClusterStatus("StorageFull")
	giveUp()
	_ = submit.Wait()
	a.exits(1, "", "cluster", "status")

	a.front.Enforce(a.rules)
	a.ok("submit", folderOf(t, documents(10)), "--cap", "100%")
	eventually(t, func() (bool, any) {
		status := a.run("cluster", "status")
		return strings.Contains(status.stdout, "LEDGER") && !strings.Contains(status.stdout, "upload"), status
	})
}

func TestDamagedInputStopsItsJobByNameUntilItIsPutBack(t *testing.T) {
	module := fileOf(t, "probe.wasm", string(functiontest.Reactor(t, functiontest.Probe)))
	overwrite := func(path string, was []byte) error { return os.WriteFile(path, make([]byte, len(was)), 0o600) }
	remove := func(path string, _ []byte) error { return os.Remove(path) }
	for name, c := range map[string]struct {
		kind   string
		damage func(string, []byte) error
	}{"overwritten packs": {"packs", overwrite}, "missing packs": {"packs", remove}, "a missing module": {"modules", remove}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, blobs := newPerson(t), t.TempDir()
			cluster, err := localcluster.Start(t.Context(), localcluster.Options{
				Dir: t.TempDir(), Blobs: blobs, Placers: 1, Env: func(string) []string { return []string{asCapline + "=1", "GOMAXPROCS=4"} },
			})
			must(t, err)
			t.Cleanup(cluster.Stop)
			p.ok("login", cluster.OperatorToken)
			p.ok("login", cluster.CustomerToken)
			const groups = 500
			id := p.ok("submit", folderOf(t, numbered(0, groups)), "--cap", "100%", "--docs-per-group", "1", "--no-combine", "--function", module, "--result-bytes", "255")
			paths, err := filepath.Glob(filepath.Join(blobs, "jobs", id, c.kind, "*"))
			must(t, err)
			sound := map[string][]byte{}
			for _, path := range paths {
				sound[path], err = os.ReadFile(path)
				must(t, errors.Join(err, c.damage(path, sound[path])))
			}

			p.addWorkers("first", 4)
			namesTheStore := func(s jobStatus) bool { return s.Stalled && strings.Contains(s.Reason, "from the blob store") }
			before := p.awaitJob(id, namesTheStore)
			p.addWorkers("second", 4)
			time.Sleep(2 * time.Second)
			if after := p.awaitJob(id, namesTheStore); after.Reads != before.Reads || after.Reads > groups/5 {
				t.Errorf("it had spent %d reads, and now %d", before.Reads, after.Reads)
			}
			t.Log(before.Reads, "reads were spent")
			if log, _ := os.ReadFile(cluster.Placers[0].LogPath); !strings.Contains(string(log), id+"/"+c.kind+"/") {
				t.Errorf("the placer's log names no blob:\n%s", log)
			}

			for path, data := range sound {
				must(t, os.WriteFile(path, data, 0o600))
			}
			p.ok("results", id, "--wait")
		})
	}
}
