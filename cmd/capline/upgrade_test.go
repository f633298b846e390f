package main

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"capline/client"
	"capline/internal/customer/audit"
	"capline/internal/lab/long"
)

// A keepsake is a folder of all that one release stored, as keep left it:
//
//	servers, blobs   a stopped cluster, with the archived job "ended" and the running job "halfway"
//	backup           a backup of it
//	people/NAME      the profiles of the operator, the customer, and the volunteers who have read their whole share
//	said/NAME        what the release printed or saved
type keepsake struct {
	t       *testing.T
	root    string
	release string
}

// A cluster's addresses are in its logs and tokens, so a keepsake's are fixed. They lie below those of `capline up`.
const (
	keptLedgers = "127.0.0.1:7461,127.0.0.1:7462,127.0.0.1:7463"
	keptPlacer  = "127.0.0.1:7464"
	keptLock    = "127.0.0.1:7460"
	// rootMark stands for the keepsake's folder in the servers' configs.
	rootMark = "ROOT"
)

// The running job's terms. Eleven owners are exactly enough, and the early ones have each read the cap.
const (
	keptGroups, keptCap     = 60, 30
	earlyOwners, lateOwners = 3, 8
)

func TestWhatEachReleaseStoredOpensWhole(t *testing.T) {
	long.Test(t)
	t.Parallel()
	// Other runs of this test on the same machine wait their turn for the ports.
	// One run may take longer than giveUpAfter.
	lock, err := net.Listen("tcp", keptLock)
	for ; errors.Is(err, syscall.EADDRINUSE); lock, err = net.Listen("tcp", keptLock) {
		time.Sleep(time.Second)
	}
	must(t, err)
	t.Cleanup(func() { _ = lock.Close() })

	today := filepath.Join(t.TempDir(), "today.zip")
	if *release != "" {
		today = filepath.Join("testdata", *release+".zip")
	}
	paths, err := filepath.Glob("testdata/*.zip")
	must(t, err)
	if t.Run("keep", func(t *testing.T) { keep(t, today) }) {
		paths = append(paths, today)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path)+"/restart", func(t *testing.T) { unpack(t, path).checkRestart() })
		t.Run(filepath.Base(path)+"/restore", func(t *testing.T) { unpack(t, path).checkRestore(filepath.Base(path) == "990861d.zip") })
	}
	t.Run("84cb0bb.zip/killed", func(t *testing.T) {
		k := unpack(t, "testdata/84cb0bb.zip")
		k.killWhileUpgrading()
		k.checkRestart()
	})
}

// killWhileUpgrading starts the ledgers again and again, and kills them one by one, a little later each time.
// The first rounds end before any log is replayed, and the last ones after the shards have been converted.
func (k keepsake) killWhileUpgrading() {
	for lifetime := 10 * time.Millisecond; lifetime < 2*time.Second; lifetime += lifetime / 2 {
		var ledgers []*process
		for n := range strings.Count(keptLedgers, ",") + 1 {
			ledgers = append(ledgers, newPerson(k.t).start("ledger", "--config", k.path("servers", fmt.Sprint("ledger-", n+1))))
		}
		time.Sleep(lifetime)
		for _, ledger := range ledgers {
			ledger.kill()
			if code := ledger.wait(); code != -1 && runtime.GOOS != "windows" {
				k.t.Fatalf("a ledger ended by itself, with code %d: %s", code, &ledger.stderr)
			}
			time.Sleep(lifetime / 8)
		}
	}
}

func (k keepsake) checkRestart() {
	t, operator, customer := k.t, k.person("operator"), k.person("customer")
	k.up(k.root)
	k.checkAccountsAndEndedJob(audit.Verified)
	k.checkHalfway()
	if k.release != "today.zip" {
		k.checkOneBudget()
	}
	customer.refusesAgain("already has all of these documents", folderOf(t, documents(keptGroups)), "--cap", "50%")

	// Most owners return only under new invitations, whose machines have no stamps to show.
	operator.ok("cluster", "vouch")

	// The owners who read their share before the upgrade come back first, and must get nothing more.
	var early []worker
	for _, name := range strings.Fields(k.said("volunteers")) {
		owner := k.person(name)
		w := worker{owner, owner.start("worker", "--normal-priority"), name}
		w.awaitOutput()
		w.awaitState("idle")
		early = append(early, w)
	}
	for _, invitation := range strings.Fields(k.said("invitations")) {
		newPerson(t).start("worker", invitation, "--cores", "1", "--normal-priority").awaitOutput()
	}
	k.same("all-labels", customer.ok("results", "halfway", "--wait"))
	customer.checkSinceGivesAll("halfway")
	// One read more would mean that today's function or sealing disagrees with a report made before the upgrade.
	if end := ask[jobStatus](customer, "status", "halfway"); end.Reads != 4*keptGroups || end.LargestExposure != keptCap {
		t.Errorf("the job ended as %+v", end)
	}
	for _, w := range early {
		k.same(w.name, workOf(w.status()))
	}
	k.checkAudit("halfway", audit.Verified)

	operator.ok("owners", "merge", early[0].name, early[1].name)
	if status := ask[jobStatus](customer, "status", "halfway"); len(status.Overruns) != 1 {
		t.Errorf("a merge does not see what was read before the upgrade: %+v", status)
	}
	if k.release == "7781b03.zip" { // Its fresh budgets have no receipts. This is the changelog's upgrade step.
		customer.exits(6, "not known to have succeeded", "submit", folderOf(t, documents(20)), "--cap", "100%", "--fresh-budget")
		customer.ok("delete", "ended", "--yes", "--with-reruns")
		customer.ok("delete", "halfway", "--yes")
	}
	checkLikeLocalRun(customer, 20, folderOf(t, documents(20)))
}

func (k keepsake) checkRestore(firstRelease bool) {
	restored := k.t.TempDir()
	servers := filepath.Join(restored, "servers")
	said := k.person("operator").ok("restore", k.path("backup"), servers, "--config", k.path("servers", "ledger-1"))
	verified := k.person("operator").ok("verify", k.path("backup"), "--config", k.path("servers", "ledger-1"))
	withoutAttendance := slices.Contains([]string{"990861d.zip", "84cb0bb.zip", "ce0ed8b.zip", "59ac79b.zip", "7781b03.zip"}, k.release)
	for _, said := range []string{said, verified} {
		if warned := strings.Contains(said, "still ran the first release"); warned != firstRelease {
			k.t.Errorf("the command must warn exactly if the ledgers kept no register, and it said:\n%s", said)
		}
		if warned := strings.Contains(said, "who was away only in its backups"); warned != withoutAttendance {
			k.t.Errorf("the command must warn exactly if the register did not say who was away, and it said:\n%s", said)
		}
	}
	for _, name := range []string{"placer-1", "operator.token", "customer.token"} {
		must(k.t, os.Rename(k.path("servers", name), filepath.Join(servers, name)))
	}
	k.up(restored)
	verdict := audit.Verified
	if slices.Contains([]string{"990861d.zip", "84cb0bb.zip", "ce0ed8b.zip"}, k.release) { // No register had their jobs, so nothing rules out a run after the backup.
		verdict = audit.Partial
	}
	k.checkAccountsAndEndedJob(verdict)
	k.checkHalfway()
	if status := ask[jobStatus](k.person("customer"), "status", "halfway"); status.State != client.Cancelled {
		k.t.Errorf("a restore left the running job %s", status.State)
	}
}

func (k keepsake) checkAccountsAndEndedJob(verdict audit.Verdict) {
	k.same("owners", ownersOf(k.person("operator")))
	customer := k.person("customer")
	k.same("ended-labels", customer.ok("results", "ended"))
	customer.checkSinceGivesAll("ended")
	if was, is := decode[summaryReport](k.t, k.said("ended-summary")), ask[summaryReport](customer, "results", "ended", "--summary"); !reflect.DeepEqual(was, is) {
		k.t.Errorf("the summary was %+v, and is now %+v", was, is)
	}
	k.checkAudit("ended", verdict)
	if ask[jobStatus](customer, "status", "ended").Terms.Documents == 0 {
		customer.exits(6, "earlier capline", "rerun", "ended")
	}
	if report := ask[auditReport](newPerson(k.t), "audit", "--bundle", k.path("said", "bundle")); report.Verdict != audit.Verified {
		k.t.Errorf("the saved bundle gives %+v", report)
	}
}

func (k keepsake) checkHalfway() {
	customer := k.person("customer")
	k.same("halfway-labels", customer.ok("results", "halfway", "--partial"))
	if status := ask[jobStatus](customer, "status", "halfway"); status.Reads != earlyOwners*keptCap || status.Owners != earlyOwners {
		k.t.Fatalf("charges were lost: %+v", status)
	}
}

// checkAudit also demands that the transcript carry on from the checkpoint that the release signed.
func (k keepsake) checkAudit(job string, verdict audit.Verdict) {
	if report := ask[auditReport](k.person("customer"), "audit", job); report.Verdict != verdict || report.EarlierCheckpoints == 0 || !report.ResultsCompared {
		k.t.Errorf("the audit of %q gives %+v", job, report)
	}
}

func (k keepsake) path(parts ...string) string { return filepath.Join(k.root, filepath.Join(parts...)) }

func (k keepsake) person(name string) person { return person{t: k.t, home: k.path("people", name)} }

// up starts the servers in dir without touching anybody's saved tokens.
func (k keepsake) up(dir string) *process {
	cluster := newPerson(k.t).start("up", "--dir", dir)
	cluster.awaitOutput()
	return cluster
}

func (k keepsake) said(name string) string {
	text, err := os.ReadFile(k.path("said", name))
	must(k.t, err)
	return string(text)
}

func (k keepsake) same(name, today string) {
	k.t.Helper()
	if released := k.said(name); today != released {
		k.t.Errorf("%s: the release gave\n%s\nand today's code gives\n%s", name, released, today)
	}
}

func unpack(t *testing.T, path string) keepsake {
	k := keepsake{t, t.TempDir(), filepath.Base(path)}
	archive, err := zip.OpenReader(path)
	must(t, err)
	must(t, os.CopyFS(k.root, archive))
	must(t, archive.Close())
	k.rewriteConfigs(rootMark, filepath.ToSlash(k.root))
	return k
}

func (k keepsake) rewriteConfigs(from, to string) {
	configs, err := filepath.Glob(k.path("servers", "*", "config.json"))
	must(k.t, err)
	for _, path := range configs {
		text, err := os.ReadFile(path)
		must(k.t, err)
		must(k.t, os.WriteFile(path, bytes.Replace(text, []byte(`"`+from+`/`), []byte(`"`+to+`/`), 1), 0o600))
	}
}
