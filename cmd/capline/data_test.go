package main

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
	"capline/internal/proto/spec"
)

func weightsFile(t *testing.T, seed byte, size int) (path string, content []byte) {
	content = make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return fileOf(t, "weights", string(content)), content
}

func (w worker) dataFiles() (paths []string, bytes int64) {
	paths, _ = filepath.Glob(filepath.Join(w.home, "worker", "function-data", "*"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			bytes += info.Size()
		}
	}
	return paths, bytes
}

// sharedBlobs lists the indexes and parts of shared data in a cluster's store.
func (p person) sharedBlobs() []string {
	blobs, _ := filepath.Glob(filepath.Join(p.home, "cluster", "blobs", "jobs", "data", "copies", "*", "*", "*"))
	return blobs
}

func (w *worker) crashAndStart(flags ...string) {
	w.kill()
	w.wait()
	w.process = w.start(append([]string{"worker"}, flags...)...)
	w.awaitOutput()
}

func TestDataReachesWorkersBeforeAnyGroupAndStaysWithinTheirDisks(t *testing.T) {
	t.Parallel()
	const size = 2*spec.DataPartBytes + 12345
	p := newCluster(t)
	workers, mail := p.addWorkers("owner", 5), folderOf(t, documents(40))
	module := fileOf(t, "reader.wasm", string(functiontest.Reactor(t, functiontest.Reader)))
	first, firstContent := weightsFile(t, 1, size)
	second, secondContent := weightsFile(t, 2, size)
	matches := func(job, data string, content []byte) {
		t.Helper()
		got := p.ok("results", job, "--with", "function")
		if want := p.ok("try", mail, "--function", module, "--data", data, "--with", "function"); got != want ||
			strings.Count(got, fmt.Sprintf(" %d,", crc32.ChecksumIEEE(content))) != 40 || !strings.Contains(got, fmt.Sprintf("+%x", sha256.Sum256(content))) {
			t.Errorf("job %s gave\n%.500s\nand this machine\n%.500s", job, got, want)
		}
	}
	workers[0].crashAndStart("--disk", "0")
	workers[1].crashAndStart("--download-rate", "8KiB")
	workers[2].crashAndStart("--download-rate", "8KiB")
	workers[3].crashAndStart("--disk", "10MiB")

	// Each run needs every owner who can get its data in time, on every group.
	p.ok("submit", mail, "--name", "first", "--function", module, "--data", first, "--cap", "100%", "--checks", "2", "--no-combine")
	waiting := p.awaitJob("first", func(s jobStatus) bool { return strings.Contains(s.Reason, "2 owners have it, and dealing starts at 3") })
	if workers[1].awaitState("fetching"); waiting.Reads > 0 || waiting.Terms.Function.Data.SHA256 != sha256.Sum256(firstContent) {
		t.Errorf("while it waits: %+v", waiting)
	}
	// A worker that crashed in the last part has only that left, which is little enough even at its rate.
	whole, _ := workers[3].dataFiles()
	var begun []string
	eventually(t, func() (bool, any) { begun, _ = workers[1].dataFiles(); return len(begun) == 1, begun })
	must(t, os.WriteFile(begun[0], firstContent[:size-100], 0o600))
	workers[1].crashAndStart()
	p.awaitJob("first", func(s jobStatus) bool { return s.Reads > 0 })
	workers[1].crashAndStart("--download-rate", "0")
	p.ok("results", "first", "--wait")
	matches("first", first, firstContent)
	if _, bytes := workers[0].dataFiles(); bytes > 0 || workers[0].status().Contributed.Tasks+workers[2].status().Contributed.Tasks > 0 {
		t.Error("a worker that lacks the data has some, or has worked")
	}

	workers[2].crashAndStart("--download-rate", "0")
	p.ok("rerun", "first", "--name", "second", "--data", second, "--checks", "3", "--wait")
	matches("second", second, secondContent)
	eventually(t, func() (bool, any) {
		now, bytes := workers[3].dataFiles()
		return len(now) == 1 && now[0] != whole[0] && bytes == size, now
	})
	must(t, os.Remove(second))
	p.ok("rerun", "second", "--name", "third", "--checks", "2", "--wait")
	if p.ok("results", "third") != p.ok("results", "second") {
		t.Error("a rerun did not keep the data")
	}
	stored := func() int { return len(p.sharedBlobs()) }
	before := stored()
	if p.ok("delete", "first", "--with-reruns", "--yes"); before != 2*(1+3) || stored() > 0 {
		t.Errorf("the store had %d parts, and %d after the jobs were deleted", before, stored())
	}
	workers[3].ok("worker", "leave")
	if left, _ := workers[3].dataFiles(); len(left) > 0 {
		t.Errorf("%q is left", left)
	}
}

func TestAnExcludedOwnerFetchesDataOnlyOnceAnotherJobAdmitsIt(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	workers := p.addWorkers("owner", 4)
	module := fileOf(t, "reader.wasm", string(functiontest.Reactor(t, functiontest.Reader)))
	data, _ := weightsFile(t, 3, 100_000)
	submit := func(from int, flags ...string) {
		p.ok(append([]string{"submit", folderOf(t, numbered(from, 10)), "--function", module, "--data", data, "--cap", "100%", "--no-combine"}, flags...)...)
	}
	submit(0, "--exclude", "owner0", "--exclude", "owner1", "--wait")
	for i, w := range workers {
		if files, _ := w.dataFiles(); len(files) != i/2 {
			t.Errorf("owner%d has %q", i, files)
		}
	}
	submit(100, "--exclude", "owner3", "--wait")
}

func TestDamagedDataStopsAJobByNameUntilItIsMended(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	workers := p.addWorkers("owner", 2)
	for i := range workers {
		workers[i].crashAndStart("--disk", "0")
	}
	weights, content := weightsFile(t, 1, 1000)
	id := p.ok("submit", folderOf(t, documents(10)), "--function", "../../internal/lab/drill/customer/lookup.wasm", "--data", weights, "--cap", "100%", "--no-combine")
	stored := filepath.Join(p.home, "cluster", "blobs", "jobs", id, "data-parts", fmt.Sprintf("%x", sha256.Sum256(content)))
	must(t, os.WriteFile(stored, content[1:], 0o600))
	for i := range workers {
		workers[i].crashAndStart("--disk", "1MB")
	}
	if s := p.awaitJob(id, func(s jobStatus) bool { return strings.Contains(s.Reason, "data from the blob store") }); s.Reads > 0 {
		t.Errorf("%d reads were spent", s.Reads)
	}
	must(t, os.WriteFile(stored, content, 0o600))
	p.ok("results", id, "--wait")
}

func TestDataThatCannotBeUsedIsRefusedByName(t *testing.T) {
	t.Parallel()
	p, mail := newPerson(t), folderOf(t, documents(2))
	unread := fileOf(t, "unread.wasm", string(functiontest.Tiny{Text: `{"abi": 1}`}.Assemble()))
	huge := fileOf(t, "huge", "")
	p.exits(2, "is empty", "try", mail, "--function", unread, "--data", huge)
	must(t, os.Truncate(huge, spec.MaxDataBytes+1))
	p.exits(2, "at most 32 GiB", "try", mail, "--function", unread, "--data", huge)
	p.exits(2, "at most 32 GiB", "try", mail, "--function", unread, "--data", mail)
	p.exits(2, "--data needs --function", "try", mail, "--data", unread)
	p.exits(2, "calls read_data", "try", mail, "--function", unread, "--data", unread)
}
