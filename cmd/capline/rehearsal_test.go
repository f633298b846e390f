package main

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/drill/s3front"
	"capline/internal/lab/porttest"
	"capline/internal/proto/api"
)

// A site is the folder and the addresses of three ledgers and a placer.
type site struct {
	person
	dir, ledgers, placer string
}

func newSite(p person) site {
	port := porttest.Clusters.Reserve(p.t, 0, 4)
	ledgers := []string{porttest.Loopback(port), porttest.Loopback(port + 1), porttest.Loopback(port + 2)}
	return site{p, filepath.Join(p.t.TempDir(), "servers"), strings.Join(ledgers, ","), porttest.Loopback(port + 3)}
}

func (s site) config() string { return filepath.Join(s.dir, "ledger-1") }

func (s site) token(role string) string {
	text, err := os.ReadFile(filepath.Join(s.dir, role+".token"))
	must(s.t, err)
	return strings.TrimSpace(string(text))
}

func (s site) serve() (stop func()) {
	var servers []*process
	for _, name := range []string{"ledger-1", "ledger-2", "ledger-3", "placer-1"} {
		role, _, _ := strings.Cut(name, "-")
		servers = append(servers, s.start(role, "--config", filepath.Join(s.dir, name), "--metrics", ""))
	}
	s.ok("login", s.token("operator"), "--patience", "2m")
	return func() {
		for _, server := range servers {
			server.interrupt()
		}
	}
}

func (s site) copyJobsOf(p person) {
	for _, folder := range []string{"jobs", "sent"} {
		must(s.t, os.CopyFS(filepath.Join(s.home, folder), os.DirFS(filepath.Join(p.home, folder))))
	}
}

// pointedAt returns a token with another placer's address.
func pointedAt(t *testing.T, text, placer string) string {
	token, err := api.ParseToken(text)
	must(t, err)
	token.Addrs = []string{placer}
	return token.Encode()
}

// rehearse tries a restore while the real cluster is down with a job to run. watch returns a check that the real store was only read.
func rehearse(p person, blobs string, watch func() (check func()), flags ...string) {
	t, home := p.t, newSite(p)
	p.ok("init", home.dir, "--blobs", blobs, "--ledgers", home.ledgers, "--placers", home.placer)
	stop := home.serve()
	p.ok("login", home.token("customer"))
	backup := filepath.Join(t.TempDir(), "backup")
	p.ok("cluster", "add-placer", home.placer, "--config", home.config())
	p.ok("backup", backup, "--config", home.config())
	p.ok("cluster", "add-placer", strings.Replace(home.placer, "127.0.0.1", "localhost", 1), "--config", home.config())
	submit := func(p person, first int) string {
		return p.ok("submit", folderOf(t, numbered(first, 20)), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	}
	fleet := p.addWorkers("w", 2)
	ended := submit(p, 0)
	p.awaitJob(ended, archived)
	labels := p.ok("results", ended)
	stopAll(fleet)
	running := submit(p, 20)
	stop()

	trial := newSite(newPerson(t))
	trial.env = p.env
	trial.copyJobsOf(p)
	check := watch()
	restore := []string{"restore", backup, trial.dir, "--config", home.config(), "--rehearsal", "--placers", trial.placer, "--ledgers"}
	p.exits(2, "is a server of the real cluster", append(restore, home.ledgers)...)
	p.exits(2, "overlaps the real blob store", append(restore, trial.ledgers, "--blobs", blobs)...)
	p.ok(append(append(restore, trial.ledgers), flags...)...)
	trial.serve()
	customer := trial.ok("customers", "reissue", "default")
	if token, _ := api.ParseToken(customer); fmt.Sprint(token.Addrs) != "["+trial.placer+"]" {
		t.Errorf("the rehearsal tells of the placers %v", token.Addrs)
	}
	trial.ok("login", customer)
	if restored := trial.ok("results", ended); restored != labels {
		t.Errorf("the results were\n%s\nand in the rehearsal are\n%s", labels, restored)
	}
	trial.ok("audit", ended)
	trial.addWorkers("tester", 2)
	trial.exits(6, "only rehearses a restore", "rerun", ended, "--cost", "2")
	trial.exits(6, "only rehearses a restore", "delete", ended, "--yes")
	trial.ok("owners", "revoke", "w0")
	tester := trial.newCustomer("tester")
	own := submit(tester, 40)
	tester.awaitJob(own, archived)
	tester.ok("delete", own, "--yes")
	check()

	home.serve()
	p.exits(3, "a profile of its own", "login", trial.token("operator"))
	p.exits(3, "a profile of its own", "results", ended, "--token", customer)
	newPerson(t).exits(5, "another cluster", "owners", "list", "--patience", "1s", "--token", pointedAt(t, trial.token("operator"), home.placer))
	newPerson(t).exits(5, "another cluster", "owners", "list", "--patience", "1s", "--token", pointedAt(t, home.token("operator"), trial.placer))
	p.exits(5, "another cluster", "cluster", "add-placer", trial.placer, "--config", home.config())
	p.exits(5, "another cluster", "cluster", "add-placer", home.placer, "--config", trial.config())
	rehearsed := filepath.Join(t.TempDir(), "backup")
	trial.ok("backup", rehearsed, "--config", trial.config())
	p.exits(2, "of a rehearsal", "restore", rehearsed, t.TempDir(), "--config", home.config())
	p.exits(2, "is a rehearsal's", "restore", backup, t.TempDir(), "--config", trial.config())
	if owners := p.ok("owners", "list"); strings.Contains(owners, "revoked") || strings.Contains(owners, "tester") {
		t.Errorf("the real cluster's owners are\n%s", owners)
	}
	p.ok("cluster", "vouch") // The fleet from before the stop has gone.
	p.addWorkers("later", 2)
	p.awaitJob(running, archived)
	p.ok("results", running)
}

func TestARehearsalTakesNeitherARunningJobsSeedNorAFoundingPlacersPort(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs two clusters")
	}
	t.Parallel()
	home, trial := newSite(newPerson(t)), newSite(newPerson(t))
	home.ok("init", home.dir, "--blobs", t.TempDir(), "--ledgers", home.ledgers, "--placers", home.placer)
	stop := home.serve()
	home.ok("login", home.token("customer"))
	running := home.ok("submit", folderOf(t, numbered(0, 20)), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	backup := filepath.Join(t.TempDir(), "backup")
	home.ok("backup", backup, "--config", home.config())
	stop()

	trial.copyJobsOf(home.person)
	restore := []string{"restore", backup, "--config", home.config(), "--rehearsal", "--ledgers", trial.ledgers, "--placers"}
	home.ok(append(restore, trial.placer, trial.dir)...)
	trial.serve()
	trial.ok("login", trial.ok("customers", "reissue", "default"))
	trial.exits(6, "only rehearses a restore", "audit", running)
	trial.awaitJob(running, archived)
	trial.exits(6, "only rehearses a restore", "audit", running)
	home.exits(2, "is a server of the real cluster", append(restore, home.placer, t.TempDir())...)
}

func TestARehearsalLeavesAStoppedClusterAndItsFolderAsTheyWere(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs two clusters")
	}
	t.Parallel()
	blobs := t.TempDir()
	describe := func() string {
		var tree strings.Builder
		must(t, filepath.Walk(blobs, func(path string, info fs.FileInfo, err error) error {
			if err == nil {
				fmt.Fprintln(&tree, path, info.Size(), info.ModTime())
			}
			return err
		}))
		return tree.String()
	}
	rehearse(newPerson(t), blobs, func() func() {
		before := describe()
		return func() {
			if after := describe(); after != before {
				t.Errorf("the real store was\n%s\nand is now\n%s", before, after)
			}
		}
	})
}

func TestARehearsalOnABucketNeedsOnlyToReadTheRealStoreAndNotItsKeys(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs two clusters")
	}
	t.Parallel()
	a := newBucket(t)
	a.env = a.credentialsOf("ledger")
	allow := func(statements string) {
		var account s3front.Account
		must(t, json.Unmarshal([]byte(`{"Statement": [`+statements+`]}`), &account.Policy))
		a.rules.Accounts = map[string]s3front.Account{"ledger1": account}
		a.front.Enforce(a.rules)
	}
	const all = `{"Effect": "Allow", "Action": ["s3:*"], "Resource": ["*"]}`
	a.issueKeys("1")
	allow(all)
	rehearse(a.person, a.location, func() func() {
		a.rules.SlowDown = func(_, key string) bool {
			if strings.HasPrefix(key, "capline/keys") {
				t.Errorf("the rehearsal asks for %s", key)
			}
			return false
		}
		allow(`{"Effect": "Allow", "Action": ["s3:GetObject"], "Resource": ["*"]},
			{"Effect": "Allow", "Action": ["s3:*"], "Resource": ["arn:aws:s3:::drill", "arn:aws:s3:::drill/trial/*"]}`)
		return func() {
			a.rules.SlowDown = nil
			allow(all)
		}
	}, "--blobs", strings.Replace(a.location, "/capline", "/trial", 1))
}
