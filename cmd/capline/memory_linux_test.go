//go:build !race

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"capline/internal/lab/functiontest"
)

// familyBytes is the memory of a process and its children that belongs to no file on a disk. A shared page counts once.
func familyBytes(pid string) (bytes int64) {
	rollup, _ := os.ReadFile("/proc/" + pid + "/smaps_rollup") // A process may have ended.
	for line := range strings.Lines(string(rollup)) {
		var name string
		var kiB int64
		if _, err := fmt.Sscan(line, &name, &kiB); err == nil && (name == "Pss_Anon:" || name == "Pss_Shmem:") {
			bytes += kiB << 10
		}
	}
	threads, _ := filepath.Glob("/proc/" + pid + "/task/*/children")
	for _, path := range threads {
		children, _ := os.ReadFile(path)
		for child := range strings.FieldsSeq(string(children)) {
			bytes += familyBytes(child)
		}
	}
	return bytes
}

// Release 59ac79b held such a module's memory twice as it started.
func TestAWorkerAndItsSandboxStayWithinItsMemoryWithALargeModel(t *testing.T) {
	t.Parallel()
	const memory = 384 << 20
	p := newCluster(t)
	workers := p.addWorkers("owner", 2)
	for i := range workers {
		workers[i].crashAndStart("--memory", "384MiB", "--cores", "2")
	}
	var peak int64
	done, measured := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(measured)
		for {
			select {
			case <-done:
				return
			case <-time.After(5 * time.Millisecond):
				peak = max(peak, familyBytes(fmt.Sprint(workers[0].cmd.Process.Pid)))
			}
		}
	}()
	model := fileOf(t, "model.wasm", string(functiontest.Reactor(t, functiontest.Model)))
	id := p.ok("submit", folderOf(t, []string{"a", "b", "c", "d"}), "--docs-per-group", "1", "--cap", "100%", "--no-combine", "--function", model)
	p.awaitJob(id, func(s jobStatus) bool { return s.State == "finished" })
	close(done)
	if <-measured; peak > memory || peak == 0 {
		t.Errorf("a worker and its sandboxes took %d MiB", peak>>20)
	}
	t.Logf("%d MiB", peak>>20)
}
