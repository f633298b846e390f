package main

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/customer/audit"
	"capline/internal/lab/blobtest"
	"capline/internal/lab/clustertest"
	"capline/internal/ledger/rotation"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
)

// A rotating site has its servers by name, so that a test can leave one out.
type rotating struct {
	site
	servers map[string]*process
}

var serverNames = []string{"ledger-1", "ledger-2", "ledger-3", "placer-1"}

func newRotating(t *testing.T, blobs, witness string) rotating {
	r := rotating{newSite(newPerson(t)), map[string]*process{}}
	r.ok("init", r.dir, "--blobs", blobs, "--witness", witness, "--ledgers", r.ledgers, "--placers", r.placer)
	r.restart(serverNames...)
	r.ok("login", r.token("operator"), "--patience", "2m")
	r.ok("login", r.token("customer"))
	return r
}

func (r rotating) stop(names ...string) {
	for _, name := range names {
		if server := r.servers[name]; server != nil {
			server.interrupt()
		}
	}
}

func (r rotating) restart(names ...string) {
	r.stop(names...)
	for _, name := range names {
		role, _, _ := strings.Cut(name, "-")
		r.servers[name] = r.start(role, "--config", filepath.Join(r.dir, name), "--metrics", "")
	}
}

// stolen returns a copy of a server's config as it is now.
func (r rotating) stolen(name string) string {
	return fileOf(r.t, "config.json", readFile(r.t, r.dir, name, setup.ConfigName))
}

func readFile(t *testing.T, path ...string) string {
	text, err := os.ReadFile(filepath.Join(path...))
	must(t, err)
	return string(text)
}

func (r rotating) rotate() (dir string, rotated rotation.Rotated) {
	dir = filepath.Join(r.t.TempDir(), "rotated")
	return dir, ask[rotation.Rotated](r.person, "cluster", "rotate-secret", dir, "--config", r.config())
}

// takeUp gives some servers their keys and restarts them, and logs in with the new tokens.
func (r rotating) takeUp(dir string, names ...string) {
	for _, name := range names {
		file := rotation.LedgerFile
		if strings.HasPrefix(name, "placer") {
			file = filepath.Join("placers", name+".json")
		}
		r.ok("cluster", "use-secret", filepath.Join(dir, file), "--config", filepath.Join(r.dir, name))
	}
	r.restart(names...)
	r.ok("login", readFile(r.t, dir, "operators", "admin.token"), "--patience", "2m")
	r.ok("login", readFile(r.t, dir, "customers", "default.token"))
}

func finished(s jobStatus) bool { return s.State == client.Finished && s.Archived }

func TestAfterARotationAllCarriesOnAndNothingFromBeforeGetsIn(t *testing.T) {
	t.Parallel()
	allCarriesOn(t, t.TempDir())
}

var allRotations = flag.Bool("rotations", false, "also run the slower tests of the secret's rotation")

func slowRotation(t *testing.T) {
	if !*allRotations {
		t.Skip("it runs with -rotations")
	}
}

func TestARotationOnSeaweedFS(t *testing.T) {
	slowRotation(t)
	allCarriesOn(t, blobtest.SeaweedFS(t))
}

func allCarriesOn(t *testing.T, blobs string) {
	r := newRotating(t, blobs, t.TempDir())
	workers := r.addWorkers("owner", 3)
	unused := r.ok("invite", "late", "twin")
	r.ok("owners", "merge", "late", "twin")
	const oddName = "Smith & Søn/../.."
	smith := r.newCustomer(oddName)
	submit := func(first, count int) []string {
		return []string{"submit", jsonlOf(t, linesOf(numbered(first, count))), "--cap", "100%", "--no-combine", "--merge-margin", "1", "--group-size", "1"}
	}
	ended := smith.ok(submit(0, 10)...)
	smith.awaitJob(ended, finished)
	rows, earlierBundle := smith.ok("results", ended), filepath.Join(t.TempDir(), "bundle")
	earlier := ask[auditReport](smith, "audit", ended, "--save", earlierBundle)
	backup := filepath.Join(t.TempDir(), "backup")
	r.ok("backup", backup, "--config", r.config())

	r.ok("cluster", "slicing", "--groups", "20", "--machines", "1")
	for _, w := range workers[1:] {
		w.ok("worker", "pause")
		w.awaitState("paused")
	}
	running := r.ok(submit(100, 60)...)
	if status := r.awaitJob(running, func(s jobStatus) bool { return s.Reads > 0 }); len(status.Slices) < 2 || status.Accepted > 0 {
		t.Fatalf("the job is %+v", status)
	}
	kept := ask[auditReport](r.person, "audit", running).Kept

	ledgerConfig, placerConfig, oldOperator := r.stolen("ledger-1"), r.stolen("placer-1"), r.token("operator")
	dir, rotated := r.rotate()
	if rotated.NeedsVouch || rotated.Rotations != 1 || len(rotated.Accounts) != 4 {
		t.Errorf("the rotation gives %+v", rotated)
	}
	r.awaitProblem("under a later secret")
	r.exits(5, "", "jobs", "--patience", "1ms")
	r.takeUp(dir, "ledger-1", "ledger-2", "placer-1") // The third was away, and comes back as it was.
	r.restart("ledger-3")
	r.awaitProblem("config is from before the cluster's secret was rotated")
	for _, w := range workers[1:] {
		w.ok("worker", "resume")
	}
	r.awaitJob(running, func(s jobStatus) bool { return s.State == client.Finished })
	r.takeUp(dir, "ledger-3")
	r.wholeStatus()

	if report := ask[auditReport](r.person, "audit", running, "--against", kept); report.Verdict != audit.Verified || !report.FormerSeed || report.Reads != 120 {
		t.Errorf("the running job's audit gives %+v", report)
	}
	smith.exits(3, "has been rotated", "status", ended)
	smith.ok("login", readFile(t, dir, rotated.Accounts[slices.IndexFunc(rotated.Accounts, func(a rotation.Account) bool { return a.Name == oddName })].File))
	if report := ask[auditReport](smith, "audit", ended); smith.ok("results", ended) != rows || report.Verdict != audit.Verified || report.Cluster == earlier.Cluster {
		t.Errorf("the archived job has other rows, or the audit %+v", report)
	}
	if usage := ask[client.UsageReport](smith, "usage", "--from", "2001-01-01").Total(); usage.Jobs != 1 || usage.Documents != 10 {
		t.Errorf("the usage is %+v", usage)
	}
	colleague := newPerson(t)
	colleague.ok("login", smith.ok("login", "--share"))
	colleague.exits(6, ended[:8], submit(0, 10)...)
	if owners := r.ok("owners", "list"); !strings.Contains(owners, "late") || len(ask[struct{ Owners []client.Account }](r.person, "owners", "list").Owners) != 5 {
		t.Errorf("the owners are\n%s", owners)
	}
	late := newPerson(t)
	late.start("worker", strings.Fields(unused)[1], "--cores", "1", "--normal-priority").awaitOutput()
	rerun := smith.ok("rerun", ended, "--cost", "2")
	smith.awaitJob(rerun, finished)
	if report := ask[auditReport](smith, "audit", rerun, "--earlier-run", earlierBundle); report.Verdict != audit.Verified || report.FormerSeed {
		t.Errorf("the rerun's audit gives %+v", report)
	}

	later := filepath.Join(t.TempDir(), "backup")
	r.ok("backup", later, "--config", r.config())
	for _, readable := range []string{backup, later, blobs} {
		r.ok("verify", readable, "--config", r.config())
	}
	r.triesEveryDoor(ledgerConfig, placerConfig, oldOperator, later, blobs)
}

// triesEveryDoor has what a thief would: configs and a token from before, the store, and a later backup.
func (r rotating) triesEveryDoor(ledgerConfig, placerConfig, oldToken, backup, blobs string) {
	t, thief := r.t, newPerson(r.t)
	for _, call := range [][]string{
		{"cluster", "status"}, {"operators", "reissue", "admin", "--addr", r.placer}, {"cluster", "witness", "none"},
		{"cluster", "add", "127.0.0.1:1", filepath.Join(t.TempDir(), "joiner")}, {"backup", filepath.Join(t.TempDir(), "backup")},
		{"verify", backup}, {"verify", blobs}, {"restore", backup, filepath.Join(t.TempDir(), "restored"), "--register-lost"},
		{"restore", blobs, filepath.Join(t.TempDir(), "restored"), "--register-lost"}, {"cluster", "rotate-secret", filepath.Join(t.TempDir(), "again")},
	} {
		if got := thief.run(append(call, "--config", ledgerConfig)...); got.code == 0 || !strings.Contains(got.stdout+got.stderr, "rotated") {
			t.Errorf("capline %s with the old config gives %+v", call, got)
		}
	}
	thief.exits(3, "has been rotated", "login", oldToken)

	// The new keys are public, so the thief can put the old tokens under them.
	present, err := setup.LoadLedger(r.config())
	must(t, err)
	repinned := func(text string) string {
		token, err := api.ParseToken(text)
		must(t, err)
		token.Cluster = present.Vault().Identity()
		return token.Encode()
	}
	thief.exits(3, "has replaced it", "login", repinned(oldToken))
	thief.exits(3, "has replaced it", "login", repinned(r.token("customer")))
	placer, err := setup.LoadPlacer(placerConfig)
	must(t, err)
	thief.exits(1, "has been rotated", "placer", "--config", placerConfig, "--listen", "127.0.0.1:0", "--metrics", "")
	withOldToken := strings.Replace(readFile(t, r.dir, "placer-1", setup.ConfigName), `"token": "`+r.placerToken(), `"token": "`+repinned(placer.Token), 1)
	thief.exits(1, "refused this placer's token", "placer", "--config", fileOf(t, "config.json", withOldToken), "--listen", "127.0.0.1:0", "--metrics", "")
	r.wholeStatus()
}

func (r rotating) placerToken() string {
	config, err := setup.LoadPlacer(filepath.Join(r.dir, "placer-1"))
	must(r.t, err)
	return config.Token
}

func TestAStoppedLocalClusterIsRotatedTwiceAndRestoredFromBefore(t *testing.T) {
	slowRotation(t)
	t.Parallel()
	e := newEstate(t)
	e.addWorkers("owner", 2)
	backup, first, second := e.backup(), filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	founding := e.ok("login", "--share")
	e.up.interrupt()
	for _, dir := range []string{first, first, second} {
		if rotated := ask[rotation.Rotated](e.person, "cluster", "rotate-secret", dir, "--config", e.config()); !rotated.NeedsVouch {
			t.Errorf("with no witness and no word from the cluster, the rotation gives %+v", rotated)
		}
		e.ok("cluster", "use-secret", dir, "--config", e.founded)
	}
	e.exits(2, "a secret that the file lacks", "cluster", "use-secret", first, "--config", e.founded)
	e.up = e.start("up", "--dir", e.founded)
	e.up.awaitOutput()
	id := e.ok("submit", folderOf(t, documents(20)), "--cap", "100%", "--no-combine")
	if status := e.awaitJob(id, func(j jobStatus) bool { return j.Reason != "" }); status.Grants > 0 {
		t.Errorf("the job has had %d grants", status.Grants)
	}
	e.ok("cluster", "vouch")
	e.awaitJob(id, finished)

	e.up.interrupt()
	must(t, os.RemoveAll(e.logs()))
	e.restoreAndWait(backup, "--register-lost")
	e.expectOwners("owner0:active owner1:active")
	for _, text := range []string{founding, readFile(t, first, "customers", "default.token")} {
		token, err := api.ParseToken(text)
		must(t, err)
		present, err := api.ParseToken(readFile(t, second, "customers", "default.token"))
		must(t, err)
		token.Cluster = present.Cluster
		newPerson(t).exits(3, "has replaced it", "login", token.Encode())
	}
}

func TestAWorkerOfTheLastReleaseWaitsOutARotationUntilItIsUpgraded(t *testing.T) {
	slowRotation(t)
	t.Parallel()
	a := newAmazon(t)
	owner := newPerson(t)
	owner.program = clustertest.Release(t, "525c198")
	old := owner.start("worker", a.ok("invite", "old"), "--cores", "1", "--normal-priority")
	old.awaitOutput()
	present := a.addWorkers("present", 1)[0]
	machine := worker{person: owner}.status().Machine

	// The documented policies are all that the rotation needs, and the keys of the store change with it.
	dir, operator := filepath.Join(t.TempDir(), "rotated"), a.person
	operator.env = a.credentialsOf("ledger")
	rotated := ask[rotation.Rotated](operator, "cluster", "rotate-secret", dir, "--config", a.cluster.Ledgers[0].Config)
	a.issueKeys("2")
	a.ok("cluster", "use-secret", dir, "--config", filepath.Dir(filepath.Dir(a.cluster.Ledgers[0].Config)))
	for _, server := range a.cluster.Processes() {
		server.Kill()
		must(t, server.Start())
	}
	a.ok("login", readFile(t, dir, "operators", "admin.token"), "--patience", "2m")
	a.ok("login", readFile(t, dir, "customers", "default.token"))
	if rotated.NeedsVouch { // A slow machine may not have answered in time.
		eventually(t, func() (bool, any) { got := a.run("cluster", "vouch"); return got.code == 0, got })
	}
	present.awaitState("idle")
	if state := (worker{person: owner}).status().State; state != "connecting" {
		t.Errorf("the old worker is %s", state)
	}
	old.interrupt()

	owner.program = ""
	owner.start("worker", "--normal-priority").awaitOutput()
	a.awaitJob(a.ok("submit", folderOf(t, documents(10)), "--cap", "100%", "--no-combine"), finished)
	if now := (worker{person: owner}).status().Machine; now != machine {
		t.Errorf("machine %d has become %d", machine, now)
	}
}

func TestAClusterWhoseRotationIsLostGoesOnOnceItsMarksAreDeleted(t *testing.T) {
	slowRotation(t)
	t.Parallel()
	blobs, witness := t.TempDir(), t.TempDir()
	r := newRotating(t, blobs, witness)
	r.ok("invite", "alice")
	r.rotate()
	r.stop(serverNames...)
	for _, store := range []string{blobs, witness} {
		must(t, os.RemoveAll(filepath.Join(store, "marks")))
	}
	r.restart(serverNames...)
	if owners := r.ok("owners", "list", "--patience", "2m"); !strings.Contains(owners, "alice") {
		t.Errorf("the owners are\n%s", owners)
	}
	dir := filepath.Join(t.TempDir(), "again")
	eventually(t, func() (bool, any) { // The ledgers first mend the logs.
		got := r.run("cluster", "rotate-secret", dir, "--config", r.config())
		return got.code == 0, got
	})
	r.takeUp(dir, serverNames...)
}
