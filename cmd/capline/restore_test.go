package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/lab/porttest"
	"capline/internal/proto/api"
)

// An estate is a cluster that its operator backs up and restores.
type estate struct {
	person
	// founded is where the cluster was founded, and still has its blob store and the config that restores use.
	founded string
	// running has the servers of its present life.
	running string
	up      *process
}

func newEstate(t *testing.T) *estate { return newPerson(t).foundEstate() }

func (p person) foundEstate() *estate {
	t, dir := p.t, p.t.TempDir()
	e := &estate{person: p, founded: dir, running: dir}
	// Ports that `capline up` picked could go to another test while the cluster is stopped.
	addrs := porttest.Clusters.Addrs(t, 5)
	e.ok("init", filepath.Join(e.founded, "servers"), "--blobs", filepath.Join(e.founded, "blobs"),
		"--ledgers", strings.Join(addrs[:3], ","), "--placers", strings.Join(addrs[3:], ","))
	e.up = e.start("up", "--dir", e.founded)
	e.up.awaitOutput()
	return e
}

// logs is where the blob store has every incarnation's, and register where earlier releases kept their decisions.
func (e *estate) logs() string     { return filepath.Join(e.founded, "blobs", "logs") }
func (e *estate) config() string   { return filepath.Join(e.founded, "servers", "ledger-1") }
func (e *estate) register() string { return filepath.Join(e.founded, "blobs", "register") }

func (e *estate) backup() string {
	dir := filepath.Join(e.t.TempDir(), "backup")
	e.ok("backup", dir, "--config", e.config())
	return dir
}

// restore stops the cluster, and starts one restored from a backup. That may not be ready yet.
func (e *estate) restore(backup string, flags ...string) {
	e.up.interrupt()
	dir := e.writeRestored(backup, flags...)
	e.running, e.up = dir, e.start("up", "--dir", dir)
}

// writeRestored returns a folder for `capline up`.
func (e *estate) writeRestored(backup string, flags ...string) string {
	dir := e.t.TempDir()
	e.ok(append([]string{"restore", backup, filepath.Join(dir, "servers"), "--config", e.config()}, flags...)...)
	for _, name := range []string{"placer-1/config.json", "placer-2/config.json", "operator.token", "customer.token"} {
		to := filepath.Join(dir, "servers", name)
		must(e.t, os.MkdirAll(filepath.Dir(to), 0o700))
		must(e.t, os.Link(filepath.Join(e.founded, "servers", name), to))
	}
	return dir
}

func (e *estate) restoreAndWait(backup string, flags ...string) {
	e.restore(backup, flags...)
	e.up.awaitOutput()
}

// owners describes every owner, as in "b:active>a" for one that is merged into a.
func (e *estate) owners() string {
	var words []string
	for _, o := range ask[struct{ Owners []client.Account }](e.person, "owners", "list").Owners {
		words = append(words, strings.TrimSuffix(fmt.Sprint(o.Name, ":", o.Standing, ">", o.MergedInto), ">"))
	}
	return strings.Join(words, " ")
}

func (e *estate) expectOwners(want string) {
	e.t.Helper()
	if got := e.owners(); got != want {
		e.t.Fatalf("the owners are\n%s\nand not\n%s", got, want)
	}
}

// awaitRefusal waits until a command fails with these words.
func (e *estate) awaitRefusal(words string, args ...string) {
	eventually(e.t, func() (bool, any) {
		got := e.run(append(args, "--patience", "1ms")...)
		if got.code == 0 {
			e.t.Fatalf("capline %s was answered:\n%s", strings.Join(args, " "), got.stdout)
		}
		return got.code == 5 && strings.Contains(got.stderr, words), got
	})
}

func TestAfterARestoreMergedOwnersShareABudgetAndTheRevokedStayOut(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	workers, firm := e.addWorkers("w", 7), e.newCustomer("firm")
	backup := e.backup()

	// Only an enrollment that the backup does not know links w0 to w1.
	e.ok("invite", "link")
	e.ok("owners", "merge", "w0", "link")
	e.ok("owners", "merge", "link", "w1")
	e.ok("owners", "revoke", "w2")
	e.ok("machines", "revoke", fmt.Sprint(workers[3].status().Machine))
	late := e.addWorkers("late", 1)[0]
	e.ok("machines", "suspend", fmt.Sprint(late.status().Machine))
	e.ok("customers", "revoke", "firm")
	before := e.owners()

	e.restoreAndWait(backup)
	e.expectOwners(before)
	firm.exits(3, "revoked", "jobs")
	e.ok("cluster", "vouch") // Too few of so young a fleet may have a watermark.
	id := e.ok("submit", folderOf(t, documents(200)), "--group-size", "1", "--cap", "100%", "--wait")
	// Each of the four owners that are left must read every group, so any key for another would show.
	if status := ask[jobStatus](e.person, "status", id); status.Owners != 4 || status.Reads != 4*200 {
		t.Errorf("%d owners made %d reads", status.Owners, status.Reads)
	}
	e.ok("audit", id)
}

func TestASecondRestoreKeepsWhatBothEarlierLivesDecided(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	e.ok("invite", "a", "b", "c", "d", "e")
	early := e.backup()
	e.ok("owners", "merge", "a", "b")
	e.ok("owners", "suspend", "d")
	late := e.backup()
	// The only operator that the early backup knows is dismissed.
	e.ok("login", e.ok("invite", "--role", "operator", "successor"))
	e.ok("operators", "revoke", "admin")
	successor, err := os.ReadFile(filepath.Join(e.home, "operator.token"))
	must(t, err)
	restore := func(backup string) {
		e.restoreAndWait(backup)
		e.exits(3, "revoked", "owners", "list") // `up` has saved the founder's token again.
		e.ok("login", string(successor))
	}

	restore(early)
	e.expectOwners("a:active b:active>a c:active d:suspended e:active")
	e.ok("owners", "unsuspend", "d")
	e.ok("owners", "merge", "b", "c")
	e.ok("owners", "revoke", "e")
	for _, backup := range []string{late, early} {
		restore(backup)
		e.expectOwners("a:active b:active>a c:active>a d:active e:revoked")
	}
}

func TestARestoredClusterTakesNoCallWhileTheEarlierLogIsMissingOrDamaged(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	e.ok("invite", "a", "b")
	e.ok("owners", "suspend", "a")
	backup := e.backup()
	e.ok("owners", "revoke", "b")
	e.exits(2, "not empty", "restore", backup, e.founded, "--config", e.config())
	e.exits(2, "not a folder that", "restore", e.founded, t.TempDir(), "--config", e.config())
	e.exits(2, "at least 5 ledgers", "restore", backup, t.TempDir(), "--config", e.config(), "--replicas", "5")
	e.up.interrupt()
	snapshots, err := filepath.Glob(filepath.Join(e.logs(), "*", "*", "0", "snapshot-*"))
	must(t, err)
	earlier, away := filepath.Dir(filepath.Dir(snapshots[0])), filepath.Join(e.founded, "away")
	sound := contentsUnder(t, filepath.Dir(snapshots[0]))
	for path, content := range sound {
		must(t, os.WriteFile(path, []byte(content[1:]), 0o600))
	}
	must(t, os.Rename(earlier, away))

	e.restore(backup)
	e.awaitRefusal("--register-lost", "owners", "list")
	must(t, os.Rename(away, earlier))
	time.Sleep(time.Second) // in which it is read again
	e.awaitRefusal("--register-lost", "owners", "list")
	for path, content := range sound {
		must(t, os.WriteFile(path, []byte(content), 0o600))
	}
	e.expectOwners("a:suspended b:revoked")

	e.up.interrupt()
	must(t, os.RemoveAll(e.logs()))
	e.restoreAndWait(backup, "--register-lost")
	e.expectOwners("a:suspended b:active")
}

func TestAReissuedTokenReplacesTheOldOneAndKeepsTheJobsEvenAfterARestore(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	e.addWorkers("w", 4)
	firm := e.newCustomer("firm")
	id := firm.ok("submit", folderOf(t, documents(20)), "--cap", "100%", "--wait")
	labels, backup := firm.ok("results", id), e.backup()
	saved := func(p person, role string) string {
		text, err := os.ReadFile(filepath.Join(p.home, role+".token"))
		must(t, err)
		return string(text)
	}
	oldFirm, oldAdmin := saved(firm, "customer"), saved(e.person, "operator")

	firm.ok("login", e.ok("customers", "reissue", "firm"))
	ownAdmin := e.ok("operators", "reissue", "admin")
	e.exits(3, "replaced", "owners", "list")
	e.ok("owners", "list", "--token", ownAdmin)
	// That one is lost in turn, and a ledger's config is all that is left.
	parsed, err := api.ParseToken(ownAdmin)
	must(t, err)
	e.exits(2, "--addr", "operators", "reissue", "admin", "--config", e.config())
	e.exits(4, "nobody", "operators", "reissue", "nobody", "--config", e.config(), "--addr", parsed.Addrs[0])
	e.ok("login", e.ok("operators", "reissue", "admin", "--config", e.config(), "--addr", parsed.Addrs[0]))

	check := func() {
		firm.exits(3, "replaced", "jobs", "--token", oldFirm)
		e.exits(3, "replaced", "owners", "list", "--token", oldAdmin)
		e.exits(3, "replaced", "owners", "list", "--token", ownAdmin)
		firm.exits(3, "operator", "customers", "reissue", "firm")
		e.exits(4, "nobody", "customers", "reissue", "nobody")
		if firm.ok("results", id) != labels {
			t.Error("the new token gets other results")
		}
	}
	check()
	e.restoreAndWait(backup)
	check()
}

func TestTheAuditOfAJobThatARestoreEndedGivesNoBound(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	id := e.ok("submit", folderOf(t, documents(10)), "--group-size", "1", "--cap", "100%")
	e.restoreAndWait(e.backup())
	bundle := filepath.Join(t.TempDir(), "bundle")
	for _, audit := range [][]string{{"audit", id, "--save", bundle}, {"audit", "--bundle", bundle}} {
		if said := e.ok(audit...); strings.Contains(said, "No owner could read") || !strings.Contains(said, "MAY BE TOO LOW") {
			t.Errorf("%s says:\n%s", audit, said)
		}
	}
	if said := e.ok("audit", "--bundle", bundle, "--json"); !strings.Contains(said, "exposure_incomplete") {
		t.Errorf("the bundle's audit is %s", said)
	}
}

// loseDisks stops the cluster, and starts it again with no ledger's data.
func (e *estate) loseDisks() {
	e.up.interrupt()
	disks, err := filepath.Glob(filepath.Join(e.running, "servers", "ledger-?", "data"))
	must(e.t, err)
	for _, disk := range disks {
		must(e.t, os.RemoveAll(disk))
	}
	e.up = e.start("up", "--dir", e.running)
	eventually(e.t, func() (bool, any) { // A word that comes before a log has reported its catch-up does not count for it.
		e.ok("cluster", "vouch")
		status := e.run("cluster", "status")
		return status.code == 0, status
	})
	e.up.awaitOutput()
}
