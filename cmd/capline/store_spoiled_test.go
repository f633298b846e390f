package main

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"capline/internal/lab/blobtest"
)

var spoilSeeds = flag.Int("spoil-seeds", 2, "how many seeds the test of spoilt requests runs")

// A proxied is a cluster that reaches its bucket through a rule, if one is set.
type proxied struct {
	*amazon
	rule atomic.Pointer[blobtest.Rule]
}

func newProxied(t *testing.T) *proxied {
	p := &proxied{amazon: newBucket(t)}
	p.location = blobtest.Proxy(t, p.location, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if rule := p.rule.Load(); rule != nil {
			(*rule)(w, r, store)
		} else {
			store.ServeHTTP(w, r)
		}
	})
	p.startCluster()
	return p
}

func (p *proxied) impose(rule blobtest.Rule) { p.rule.Store(&rule) }

// direct reaches the bucket past the rule, with a ledger's or a placer's first key.
func (p *proxied) direct(role string) *minio.Core {
	_, address, _ := strings.Cut(p.front.URL(), "endpoint=http://")
	address, region, _ := strings.Cut(address, "&region=")
	core, err := minio.NewCore(address, &minio.Options{Creds: credentials.NewStaticV4(role+"1", "s", ""), Region: region})
	must(p.t, err)
	return core
}

// stored names the versions and unfinished uploads that have a word in their keys, but for what outlasts a deletion.
func (p *proxied) stored(word string) (keys []string) {
	ledger := p.direct("ledger")
	for object := range ledger.ListObjectsIter(p.t.Context(), "drill", minio.ListObjectsOptions{Prefix: "capline/", Recursive: true, WithVersions: true}) {
		must(p.t, object.Err)
		keys = append(keys, object.Key)
	}
	for upload := range ledger.ListIncompleteUploads(p.t.Context(), "drill", "capline/", true) {
		must(p.t, upload.Err)
		keys = append(keys, upload.Key)
	}
	return slices.DeleteFunc(keys, func(key string) bool {
		return !strings.Contains(key, word) || strings.Contains(key, "/uploads/") || strings.Contains(key, "/sent/") || isTrial(key)
	})
}

// isTrial knows the blob that a ledger writes beside the others after a request has failed. It holds only its own name.
func isTrial(key string) bool { return strings.HasPrefix(path.Base(key), "trial-") }

func (p *proxied) awaitGone(word string) {
	p.t.Helper()
	eventually(p.t, func() (bool, any) { left := p.stored(word); return len(left) == 0, left })
}

// insist repeats a command for as long as it says that it is safe to try again.
func (p *proxied) insist(args ...string) string {
	p.t.Helper()
	var e exit
	if eventually(p.t, func() (bool, any) { e = p.run(args...); return e.code != 5, e }); e.code != 0 {
		p.t.Fatalf("capline %s: %+v", args[0], e)
	}
	return strings.TrimSpace(e.stdout)
}

func (p *proxied) runJob() string {
	p.addWorkers("w", 4)
	id := p.insist("submit", folderOf(p.t, documents(20)), "--cap", "100%", "--no-combine", "--merge-margin", "1")
	p.awaitArchive(id)
	return id
}

func (p *proxied) awaitArchive(id string) {
	eventually(p.t, func() (bool, any) {
		status := decode[jobStatus](p.t, p.insist("status", id, "--json"))
		return status.Archived, status
	})
}

// spoilEach spoils the first request of every kind for every key, and one in twenty of the rest, in a way that the seed picks.
func spoilEach(seed int) blobtest.Rule {
	var mu sync.Mutex
	seen, ways, dice := map[string]bool{}, slices.Sorted(maps.Keys(blobtest.Spoilers)), rand.New(rand.NewPCG(uint64(seed), 0))
	return func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		mu.Lock()
		spoilt, way := !seen[r.Method+r.RequestURI] || dice.IntN(20) == 0, ways[dice.IntN(len(ways))]
		seen[r.Method+r.RequestURI] = true
		if mu.Unlock(); spoilt {
			blobtest.Spoilers[way](w, r, store)
		} else {
			store.ServeHTTP(w, r)
		}
	}
}

func TestACommandThatSucceedsOnASpoilingStoreHasHadItsEffect(t *testing.T) {
	t.Parallel()
	for seed := range *spoilSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p := newProxied(t)
			p.env = p.credentialsOf("ledger")
			config, backup, restored := filepath.Dir(p.cluster.Ledgers[0].Config), filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "restored")
			p.ok("invite", "someone")
			p.ok("backup", backup, "--config", config)

			p.impose(spoilEach(seed))
			id := p.runJob()
			labels := p.insist("results", id)
			p.insist("owners", "revoke", "someone")
			for _, ledger := range p.cluster.Ledgers {
				ledger.Kill()
			}

			p.impose(spoilEach(^seed))
			p.insist("restore", backup, restored, "--config", config)
			for i := range p.cluster.Ledgers {
				p.start("ledger", "--config", filepath.Join(restored, fmt.Sprint("ledger-", i+1)))
			}
			if owners := p.insist("owners", "list"); !strings.Contains(owners, "revoked") {
				t.Errorf("the revocation is lost:\n%s", owners)
			}
			if again := p.insist("results", id); again != labels || strings.Count(labels, "\n") != 20 {
				t.Errorf("the results were\n%s\nand are now\n%s", labels, again)
			}
			if p.insist("delete", id, "--yes"); len(p.stored(id)) > 0 {
				t.Errorf("the deletion left %q", p.stored(id))
			}
		})
	}
}

func TestTrialsAtOnceAllPass(t *testing.T) {
	t.Parallel()
	p, folder := newPerson(t), t.TempDir()
	var trials sync.WaitGroup
	for range 5 {
		trials.Go(func() {
			if e := p.run("cluster", "try-store", folder); e.code != 0 {
				t.Error(e.stderr)
			}
		})
	}
	trials.Wait()
}
