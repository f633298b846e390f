package main

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"capline/internal/ledger/mirror"
	"capline/internal/proto/spec"
)

func (p person) submitArgs(seed int, weights string) []string {
	return []string{
		"submit", folderOf(p.t, documentsFrom(seed, 10)), "--cap", "100%", "--no-combine", "--fresh-budget",
		"--function", "../../internal/lab/drill/customer/lookup.wasm", "--data", weights,
	}
}

func TestCustomersShareOneCopyOfDataWhichGoesWithItsLastJob(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	ann, bob := p.newCustomer("ann"), p.newCustomer("bob")
	weights, _ := weightsFile(t, 1, 2*spec.DataPartBytes+1)
	anns := ann.ok(ann.submitArgs(1, weights)...)
	stored := p.sharedBlobs()
	if len(stored) != 1+3 {
		t.Fatalf("the store has %q", stored)
	}
	must(t, os.Remove(stored[0]))
	bobs := bob.ok(bob.submitArgs(2, weights)...)
	ann.ok("cancel", anns)
	if ann.ok("delete", anns, "--yes"); !slices.Equal(p.sharedBlobs(), stored) {
		t.Fatalf("the store has %q, and should have %q", p.sharedBlobs(), stored)
	}
	p.addWorkers("owner", 2)
	bob.ok("results", bobs, "--wait")

	p.ok("customers", "quota", "bob", "--stored", "12MiB")
	bob.exits(6, "your quota", bob.submitArgs(3, weights)...)
}

func TestWorkersTakeDataFromAMirrorThatFollowsTheStore(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it names a certificate authority by SSL_CERT_FILE")
	}
	t.Parallel()
	p, folder := newCluster(t), t.TempDir()
	var asked atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		http.FileServer(http.Dir(folder)).ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	p.exits(2, "https://", "cluster", "add-mirror", strings.Replace(server.URL, "https", "http", 1))
	if p.ok("cluster", "add-mirror", server.URL+"/"); !strings.Contains(p.wholeStatus(), server.URL) {
		t.Error("the status does not name the mirror")
	}
	weights, _ := weightsFile(t, 1, 2*spec.DataPartBytes+1)
	id := p.ok(p.submitArgs(1, weights)...)
	must(t, os.WriteFile(filepath.Join(folder, "robots.txt"), nil, 0o600))
	if first, again := ask[mirror.Filled](p, "cluster", "fill-mirror", folder), ask[mirror.Filled](p, "cluster", "fill-mirror", folder); first.CopiedBytes == 0 || again != (mirror.Filled{Files: 1}) {
		t.Errorf("it filled %+v, and then %+v", first, again)
	}
	stored := p.sharedBlobs()
	for _, path := range stored { // so that no placer can send any
		must(t, os.WriteFile(path, []byte("rot"), 0o600))
	}
	trusted := fileOf(t, "authority.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	for _, name := range []string{"ann", "bob"} {
		owner := newPerson(t)
		owner.env = []string{"SSL_CERT_FILE=" + trusted}
		owner.start("worker", p.ok("invite", name), "--cores", "1", "--normal-priority").awaitOutput()
	}
	if p.ok("results", id, "--wait"); asked.Load() < 2*4 {
		t.Errorf("the mirror had %d requests", asked.Load())
	}

	p.ok("cluster", "remove-mirror", server.URL)
	p.ok("delete", id, "--yes")
	p.ok("cluster", "fill-mirror", folder)
	if left, _ := os.ReadDir(folder); len(left) != 1 || len(p.sharedBlobs()) > 0 {
		t.Errorf("the mirror has %v, and the store %q", left, p.sharedBlobs())
	}
	// A part may land after the deletion.
	must(t, os.MkdirAll(filepath.Dir(stored[0]), 0o700))
	must(t, os.WriteFile(stored[0], []byte("late"), 0o600))
	eventually(t, func() (bool, any) { return len(p.sharedBlobs()) == 0, p.sharedBlobs() })
}

func TestPlanSaysHowLongAModuleWouldTakeOnTheCoresThatAreOnline(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("owner", 3)
	weights, _ := weightsFile(t, 1, 1000)
	args := append([]string{"plan"}, slices.DeleteFunc(p.submitArgs(1, weights)[1:], func(arg string) bool { return arg == "--fresh-budget" })...)
	eventually(t, func() (bool, any) {
		text := p.run(args...).stdout
		return strings.Contains(text, "s on 3 cores, if they are free"), text
	})
}

func TestASubmitMendsDamagedDataForEveryJobThatSharesIt(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	ann, bob := p.newCustomer("ann"), p.newCustomer("bob")
	weights, _ := weightsFile(t, 1, 2*spec.DataPartBytes+1)
	rot := func() {
		for _, path := range p.sharedBlobs() {
			content, err := os.ReadFile(path)
			must(t, err)
			content[0]++
			must(t, os.WriteFile(path, content, 0o600))
		}
	}
	first := ann.submitArgs(1, weights)
	anns := ann.ok(first...)
	rot()
	bobs := bob.ok(bob.submitArgs(2, weights)...)
	rot()
	p.addWorkers("owner", 2)
	ann.awaitJob(anns, func(s jobStatus) bool { return strings.Contains(s.Reason, "data from the blob store") })
	ann.ok(slices.DeleteFunc(first, func(arg string) bool { return arg == "--fresh-budget" })...)
	ann.ok("results", anns, "--wait")
	bob.ok("results", bobs, "--wait")
	if filled := ask[mirror.Filled](p, "cluster", "fill-mirror", t.TempDir()); filled.CopiedBytes != 2*spec.DataPartBytes+1+3*32 {
		t.Errorf("a mirror gets %+v", filled)
	}
}
