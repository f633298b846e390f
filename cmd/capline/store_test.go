package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/safefile"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/drill/s3front"
	"capline/internal/lab/functiontest"
)

// An amazon is a cluster on a bucket with Object Lock, whose servers have the policies in the docs and nothing more.
type amazon struct {
	person
	front    *s3front.Store
	cluster  *localcluster.Cluster
	location string
	rules    s3front.Rules
}

// newBucket returns one that has no keys and no cluster yet.
func newBucket(t *testing.T) *amazon {
	front, err := s3front.Start(s3front.Options{Dir: filepath.Join(t.TempDir(), "objects"), Counted: func(string) bool { return false }})
	must(t, err)
	t.Cleanup(front.Close)
	return &amazon{person: newPerson(t), front: front, location: strings.Replace(front.URL(), "?", "/capline?", 1)}
}

func (a *amazon) credentialsOf(role string) []string {
	return []string{"AWS_ACCESS_KEY_ID=", "AWS_PROFILE=", "AWS_SHARED_CREDENTIALS_FILE=" + filepath.Join(a.home, role)}
}

func newAmazon(t *testing.T) *amazon { return newBucket(t).startCluster() }

func (a *amazon) startCluster() *amazon {
	t := a.t
	a.issueKeys("1")
	var err error
	a.cluster, err = localcluster.Start(t.Context(), localcluster.Options{Dir: t.TempDir(), Blobs: a.location, Env: func(name string) []string {
		role, _, _ := strings.Cut(name, "-")
		return append(a.credentialsOf(role), asCapline+"=1", "GOMAXPROCS=4")
	}})
	must(t, err)
	t.Cleanup(a.cluster.Stop)
	a.ok("login", a.cluster.OperatorToken)
	a.ok("login", a.cluster.CustomerToken)
	return a
}

// issueKeys writes each role's file of credentials, and lets every earlier key expire.
func (a *amazon) issueKeys(number string) {
	page, err := os.ReadFile("../../docs/blob-stores.md")
	must(a.t, err)
	a.issueKeysAfter(page, number)
}

// issueKeysAfter gives the keys the policies in some release's page on blob stores.
func (a *amazon) issueKeysAfter(page []byte, number string) {
	accounts := map[string]s3front.Account{}
	for key := range a.rules.Accounts {
		accounts[key] = s3front.Account{Expired: true}
	}
	for _, found := range regexp.MustCompile("(?s)For (ledger|placer)s:\n\n```json(.*?)```").FindAllStringSubmatch(string(page), -1) {
		var account s3front.Account
		role, policy := found[1], json.NewDecoder(strings.NewReader(strings.NewReplacer("BUCKET", "drill", "PREFIX", "capline").Replace(found[2])))
		policy.DisallowUnknownFields()
		must(a.t, policy.Decode(&account.Policy))
		accounts[role+number] = account
		must(a.t, safefile.Write(filepath.Join(a.home, role), fmt.Appendf(nil, "[default]\naws_access_key_id=%s%s\naws_secret_access_key=s\naws_session_token=t\n", role, number)))
	}
	a.rules = s3front.Rules{Accounts: accounts, ObjectLock: true}
	a.front.Enforce(a.rules)
}

func (a *amazon) slowDown(prefix string) {
	rules := a.rules
	rules.SlowDown = func(accessKey, key string) bool {
		return strings.HasPrefix(accessKey, "placer") && strings.Contains(key, prefix)
	}
	a.front.Enforce(rules)
}

func (a *amazon) openAs(role string) blob.Store {
	a.t.Setenv("AWS_ACCESS_KEY_ID", "")
	a.t.Setenv("AWS_PROFILE", "")
	a.t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(a.home, role))
	store, err := blob.Open(a.location)
	must(a.t, err)
	return store
}

func TestTheDocumentedPoliciesRunAClusterAndKeepPlacersToJobs(t *testing.T) {
	a := newAmazon(t)
	a.addWorkers("owner", 6)
	ledger, placer, ctx := a.openAs("ledger"), a.openAs("placer"), t.Context()
	seen := map[string]bool{}
	tryAsPlacer := func() {
		for info, err := range ledger.List(ctx, "") {
			must(t, err)
			top, _, _ := strings.Cut(info.Key, "/")
			seen[top] = true
			attempts := []error{placer.Delete(ctx, info.Key), placer.Put(ctx, info.Key, strings.NewReader("x"), 1)}
			if top != "jobs" && !strings.HasSuffix(info.Key, "/identity") && !strings.HasSuffix(info.Key, "/ledgers") {
				_, err := placer.Get(ctx, info.Key)
				attempts = append(attempts, err, placer.DeletePrefix(ctx, top))
			}
			if err := errors.Join(attempts...); err == nil || strings.Count(err.Error(), "answered AccessDenied") != len(attempts) {
				t.Errorf("a placer could touch %s: %v", info.Key, err)
			}
		}
	}
	// A finished job's key is soon destroyed, so one job needs more owners than there are.
	a.ok("submit", folderOf(t, numbered(1000, 200)), "--cap", "10%")
	id := a.ok("submit", folderOf(t, numbered(200, 200)), "--cap", "100%", "--wait")
	eventually(t, func() (bool, any) { tryAsPlacer(); return seen["archives"] || t.Failed(), seen })
	if len(seen) < 6 || !seen["keys"] || !seen["logs"] || !seen["marks"] {
		t.Errorf("the store held only %v", seen)
	}

	a.issueKeys("2")
	a.cluster.Ledgers[0].Kill()
	must(t, a.cluster.Ledgers[0].Start())
	second := a.ok("submit", folderOf(t, numbered(0, 200)), "--cap", "100%", "--wait")
	a.ok("audit", id)
	if rows := strings.Count(a.ok("results", id), "\n"); rows != 200 {
		t.Errorf("the archive gave %d rows", rows)
	}
	a.ok("delete", id, "--yes")
	a.ok("delete", second, "--yes")
	for info, err := range ledger.List(ctx, "") {
		if must(t, err); strings.Contains(info.Key, id) && !strings.HasPrefix(info.Key, "uploads/") && !strings.HasPrefix(info.Key, "archives/sent/") {
			t.Errorf("%s is left", info.Key)
		}
	}
	must(t, a.cluster.WaitReady(ctx))
	for _, server := range a.cluster.Processes() {
		if log, err := os.ReadFile(server.LogPath); err != nil || strings.Contains(string(log), "AccessDenied") {
			t.Errorf("%s lacked a right: %v\n%s", server.Name, err, log)
		}
	}
}

func TestAJobThatTheStoreWillNotServeSaysSoAndSpendsNothingMeanwhile(t *testing.T) {
	module := fileOf(t, "probe.wasm", string(functiontest.Reactor(t, functiontest.Probe)))
	for _, refused := range []string{"/packs/", "/modules/"} {
		t.Run(strings.Trim(refused, "/"), func(t *testing.T) {
			t.Parallel()
			a := newAmazon(t)
			id := a.ok("submit", folderOf(t, numbered(0, 500)), "--cap", "100%", "--no-combine", "--function", module, "--result-bytes", "255")
			a.slowDown(id + refused)
			a.addWorkers("first", 8)
			namesTheStore := func(s jobStatus) bool { return s.Stalled && strings.Contains(s.Reason, "from the blob store") }
			before := a.awaitJob(id, namesTheStore)

			a.ok("submit", folderOf(t, numbered(550, 50)), "--cap", "100%", "--no-combine", "--wait")

			// New owners would each be dealt tasks, and so would the old ones by a new leader.
			a.addWorkers("second", 4)
			for _, ledger := range a.cluster.Ledgers {
				ledger.Kill()
				must(t, ledger.Start())
			}
			a.ok("submit", folderOf(t, numbered(500, 50)), "--cap", "100%", "--no-combine", "--wait")
			time.Sleep(3 * time.Second)
			if after := a.awaitJob(id, namesTheStore); after.Reads != before.Reads || after.State != "running" {
				t.Errorf("it was %+v, and is now %+v", before, after)
			}

			a.front.Enforce(a.rules)
			a.ok("results", id, "--wait")
		})
	}
}
