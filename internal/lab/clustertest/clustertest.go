// Package clustertest gives tests a cluster of real processes.
package clustertest

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"capline/internal/cli/localcluster"
	"capline/internal/lab/built"
	"capline/internal/lab/long"
	"capline/internal/lab/remains"
	"capline/internal/lab/turn"
	"capline/internal/proto/ident"
)

// Binary builds capline for a test.
func Binary(t testing.TB) string {
	t.Helper()
	long.Test(t)
	dependOnSources(t)
	binary := filepath.Join(t.TempDir(), "capline.exe")
	given.Lock()
	defer given.Unlock()
	if !slices.ContainsFunc(given.paths, func(other string) bool { return os.Link(other, binary) == nil }) {
		if err := built.Copy(binary, "capline/cmd/capline", nil); err != nil {
			t.Fatal(err)
		}
	}
	given.paths = append(given.paths, binary)
	return binary
}

// given has the binaries that tests were given, each of which goes with its test. Tests that run side by side share
// one file, and so its pages in memory.
var given struct {
	sync.Mutex
	paths []string
}

// dependOnSources looks at every source file of the binary. go test sees what a test looks at but not what
// a child process does, so without this it would repeat a cached pass after the servers' code had changed.
func dependOnSources(t testing.TB) {
	t.Helper()
	const folderOfOurs = `{{if and .Module .Module.Main}}{{.Dir}}{{"\n"}}{{end}}`
	folders, err := exec.Command("go", "list", "-buildvcs=false", "-deps", "-f", folderOfOurs, "capline/cmd/capline").Output()
	if err != nil {
		t.Fatalf("listing capline's packages: %v", err)
	}
	for folder := range strings.Lines(string(folders)) {
		if _, err := os.ReadDir(strings.TrimSpace(folder)); err != nil { // opening a folder records its files' sizes and times
			t.Fatal(err)
		}
	}
}

// Start waits for the test's turn, and runs a cluster until the test ends. It fills in Binary and Dir if they are empty.
// A server that crashes fails the test, and a test that fails shows the servers' logs and keeps its folders.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = Binary(t)
	}
	if options.Dir == "" {
		options.Dir = t.TempDir()
	}
	turn.Take(t)
	remains.Keep(t)
	cluster, err := localcluster.Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		cluster.Stop()
		for _, p := range cluster.Processes() {
			if err := p.Failure(); err != nil {
				t.Error(err)
			}
			if log, _ := os.ReadFile(p.LogPath); t.Failed() {
				t.Logf("the end of %s's log:\n%s", p.Name, log[max(0, len(log)-4000):])
			}
		}
	})
	return cluster
}

// Leader returns the ledger that leads a group. It waits for one, since a busy machine moves leads at any time.
func Leader(t testing.TB, cluster *localcluster.Cluster, group ident.Shard) *localcluster.Process {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		health := cluster.Health(t.Context())
		if leader := cluster.Ledger(health.Leader(group)); leader != nil {
			return leader
		}
		if time.Now().After(deadline) {
			t.Fatalf("group %d has no leader: %q", group, health.Problems())
		}
	}
}

// DropCopies removes the copies of recent blobs from the ledgers of the cluster in a folder, so that what its store then loses stays lost.
func DropCopies(t testing.TB, dir string) {
	t.Helper()
	folders, _ := filepath.Glob(filepath.Join(dir, "ledger-*", "data", "copies"))
	if len(folders) == 0 {
		t.Fatalf("no ledger in %s has copies", dir)
	}
	for _, folder := range folders {
		if err := os.Rename(folder, folder+"-"+rand.Text()); err != nil { // A removal could meet a write.
			t.Fatal(err)
		}
	}
}
