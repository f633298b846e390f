package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"capline/internal/lab/functiontest"
	"capline/internal/worker/volunteer"
)

// restart stops a worker, and starts it again with flags.
func (w *worker) restart(flags ...string) {
	w.interrupt()
	w.process = w.start(append([]string{"worker"}, flags...)...)
	w.awaitOutput()
}

// family returns a worker's process and its children, and which of them are sandboxes.
func (w *worker) family() (all, sandboxes []procfs.ProcStat) {
	processes, err := procfs.AllProcs()
	must(w.person.t, err)
	for _, process := range processes {
		stat, _ := process.Stat() // One that has ended is nobody's child.
		if stat.PID != w.cmd.Process.Pid && stat.PPID != w.cmd.Process.Pid {
			continue
		}
		all = append(all, stat)
		if line, _ := process.CmdLine(); slices.Equal(line, []string{"capline-sandbox"}) {
			sandboxes = append(sandboxes, stat)
		}
	}
	return all, sandboxes
}

// hasLowPriority returns the first thread of the family that has not.
func (w *worker) hasLowPriority() (all bool, exception any) {
	family, _ := w.family()
	for _, process := range family {
		threads, _ := procfs.AllThreads(process.PID)
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && stat.Nice < 10 {
				return false, fmt.Sprintf("a thread of %s has niceness %d", stat.Comm, stat.Nice)
			}
		}
	}
	return true, nil
}

func TestAWorkerAndItsSandboxesRunAtLowPriority(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	w := p.addWorkers("owner", 3)[0]
	w.restart("--normal-priority=false")
	if all, exception := w.hasLowPriority(); !all {
		t.Fatal(exception)
	}

	// At low priority it would take no work on a host that others keep busy.
	w.restart("--normal-priority")
	p.ok("submit", folderOf(t, []string{"spin"}), "--cap", "100%", "--checks", "2", "--no-combine", "--result-bytes", "16",
		"--function", fileOf(t, "probe.wasm", string(functiontest.Reactor(t, functiontest.Probe))))
	w.awaitSandboxes(1, 0)
	w.ok("worker", "set", "--normal-priority=false")
	eventually(t, w.hasLowPriority)
	w.kill()
}

func TestAWorkerTakesNothingOutsideItsHoursAndKeepsToItsDownloadRate(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	w := p.addWorkers("owner", 3)[0]
	w.exits(2, "18:00-08:00", "worker", "--hours", "evenings")
	w.exits(2, "at least", "worker", "--download-rate", "100")
	now := time.Now()
	later := now.Add(2*time.Hour).Format("15:04") + "-" + now.Add(3*time.Hour).Format("15:04")
	w.restart("--hours", later, "--download-rate", "100KB/s")
	w.restart()
	w.ok("worker", "pause")
	if status := ask[volunteer.Status](w.person, "worker", "resume"); status.State != volunteer.Resting || !strings.Contains(status.Resting, later) {
		t.Fatalf("outside its hours it is %+v", status)
	}

	texts := make([]string, 10)
	for i := range texts {
		texts[i] = noise(uint64(i), 100_000)
	}
	id := p.ok("submit", folderOf(t, texts), "--cap", "100%", "--checks", "2", "--no-combine", "--group-size", "1")
	p.awaitJob(id, func(s jobStatus) bool { return s.Reads >= 20 || s.State == "held" })
	if status := w.status(); status.Contributed.Bytes > 0 {
		t.Fatalf("outside its hours it took work: %+v", status)
	}
	began := time.Now()
	w.restart("--hours", "all")
	eventually(t, func() (bool, any) {
		status := w.status()
		return status.Contributed.Tasks == 10, status
	})
	// Hexadecimal noise compresses to half at best, and a connection's first 132 KB may come at once.
	if took := time.Since(began); took < 3*time.Second {
		t.Errorf("500 KB came in %v", took)
	}
}

func noise(seed uint64, size int) string {
	random := make([]byte, size/2)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(random) // It never fails.
	return fmt.Sprintf("%x", random)
}

// A limit of zero on the size of files fails every write, as a full disk does, and binds root too.
func TestAWorkerThatCanSaveNothingWorksTakesOrdersAndSaysSo(t *testing.T) {
	p := newCluster(t)
	w, original := p.addWorkers("owner", 3)[0], os.Args[0]
	limited := filepath.Join(t.TempDir(), "capline")
	must(t, os.WriteFile(limited, []byte("#!/bin/sh\nulimit -f 0\nexec "+strconv.Quote(original)+` "$@"`+"\n"), 0o700))
	os.Args[0] = limited
	defer func() { os.Args[0] = original }()
	w.restart()
	newPerson(t).exits(1, "cannot save a new machine's key", "worker", p.ok("invite", "newcomer"))
	os.Args[0] = original

	if said := w.ok("worker", "pause"); !strings.Contains(said, "paused") || !strings.Contains(said, "Not saved") {
		t.Errorf("pause said\n%s", said)
	}
	w.ok("worker", "resume")
	p.ok("submit", folderOf(t, documents(50)), "--cap", "100%", "--checks", "2", "--no-combine", "--wait")
	if code := w.interrupt(); code != 0 || !strings.Contains(w.stderr.String(), "cannot save the settings and totals") {
		t.Errorf("it ended with %d, and logged\n%s", code, &w.stderr)
	}
}
