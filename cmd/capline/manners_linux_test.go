package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"capline/internal/lab/childtest"
	"capline/internal/lab/functiontest"
	"capline/internal/worker/load"
	"capline/internal/worker/volunteer"
)

// callsSeconds is the processor time past which a sandbox is taken to be in a call, and not compiling.
const callsSeconds = 0.3

// sandboxStates counts the sandboxes that are running a call, and those that are frozen in one.
func (w *worker) sandboxStates() (running, frozen int) {
	_, sandboxes := w.family()
	for _, stat := range sandboxes {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", stat.PID))
		runs := slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
			line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/stat", stat.PID, thread.Name()))
			return strings.Contains(string(line), ") R ")
		})
		switch {
		case stat.State == "T":
			frozen++
		case runs && stat.CPUTime() > callsSeconds:
			running++
		}
	}
	return running, frozen
}

func (w *worker) awaitSandboxes(running, frozen int) {
	w.person.t.Helper()
	eventually(w.person.t, func() (bool, any) {
		r, f := w.sandboxStates()
		return r == running && f == frozen, fmt.Sprintf("%d running and %d frozen", r, f)
	})
}

// submitToProbe gives each text a group.
func (p person) submitToProbe(texts ...string) (id string) {
	return p.ok("submit", folderOf(p.t, texts), "--cap", "100%", "--no-combine", "--group-size", "1", "--result-bytes", "16",
		"--function", fileOf(p.t, "probe.wasm", string(functiontest.Reactor(p.t, functiontest.Probe))))
}

func TestARunningWorkerTakesNewSettingsAndPausesAtOnce(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	workers := p.addWorkers("owner", 2)
	w := workers[0]
	workers[1].ok("worker", "pause")
	w.exits(2, "give a setting", "worker", "set")
	w.exits(2, "--cores must", "worker", "set", "--cores", "0")
	w.exits(2, "above zero", "worker", "pause", "--for", "0")
	p.submitToProbe("spin 1", "spin 2", "spin 3")
	w.awaitSandboxes(1, 0)

	status := ask[volunteer.Status](w.person, "worker", "set", "--cores", "2", "--memory", "2GiB", "--disk", "1GB", "--download-rate", "1MB")
	if status.Cores != 2 || status.Memory != 2<<30 || status.DiskLimit() != 1e9 || status.DownloadRate != 1e6 || !status.NormalPriority {
		t.Errorf("it gives %+v", status)
	}
	w.awaitSandboxes(2, 0)
	w.ok("worker", "set", "--cores", "1")
	w.awaitSandboxes(1, 1)

	// It goes by processor time, so that a busy host cannot fail it.
	w.ok("worker", "pause")
	before := w.processorSeconds()
	w.awaitSandboxes(0, 2)
	if used := w.processorSeconds() - before; used > 0.5 {
		t.Errorf("it used %.1f s after the pause", used)
	}
	if said := w.ok("worker", "pause", "--for", "2s"); !strings.Contains(said, "paused until 2") {
		t.Errorf("it said\n%s", said)
	}
	w.awaitSandboxes(1, 1)

	w.kill()
	w.wait()
	if status := w.status(); status.Paused || status.Cores != 1 || status.Memory != 2<<30 {
		t.Errorf("it has saved %+v", status)
	}
	if status := ask[volunteer.Status](w.person, "worker", "set", "--cores", "3"); status.Cores != 3 || w.status().Cores != 3 {
		t.Errorf("a stopped worker gives %+v", status)
	}
}

func (w *worker) processorSeconds() (seconds float64) {
	all, _ := w.family()
	for _, stat := range all {
		seconds += stat.CPUTime()
	}
	return seconds
}

// confine keeps a worker's first thread to one core. The worker goes by that in measuring others.
func (w *worker) confine() (core unix.CPUSet) {
	var allowed unix.CPUSet
	must(w.person.t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; core.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			core.Set(cpu)
		}
	}
	must(w.person.t, unix.SchedSetaffinity(w.cmd.Process.Pid, &core))
	return core
}

// longestSandbox returns the most processor seconds that any of the worker's has taken.
func (w *worker) longestSandbox() (seconds float64) {
	_, sandboxes := w.family()
	for _, stat := range sandboxes {
		seconds = max(seconds, stat.CPUTime())
	}
	return seconds
}

func (w *worker) signalSandboxes(signal unix.Signal) {
	_, sandboxes := w.family()
	for _, stat := range sandboxes {
		_ = unix.Kill(stat.PID, signal) // An idle one may have ended.
	}
}

// playOn keeps a core busy with enough programs that other tests' Capline processes, which do not count, get little of it.
func playOn(t *testing.T, core unix.CPUSet) (stop func()) {
	playing, cancel := context.WithCancel(t.Context())
	var games []*exec.Cmd
	for range 6 {
		game := childtest.Command(playing, "sh", "-c", "while :; do :; done")
		must(t, game.Start())
		must(t, unix.SchedSetaffinity(game.Process.Pid, &core))
		games = append(games, game)
	}
	return func() {
		cancel()
		for _, game := range games {
			_ = game.Wait() // It was killed.
		}
	}
}

func TestAWorkerYieldsToABusyProgramAndFinishesItsTasksLaterAtNoNewCharge(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	w := p.addWorkers("owner", 2)[0]
	// A sandbox that still compiles is left to finish, and is then idle and not frozen. So an earlier job shows how long that takes.
	p.awaitJob(p.submitToProbe("count 1"), func(s jobStatus) bool { return s.State == "finished" })
	compiling := w.longestSandbox()
	core := w.confine()

	id := p.submitToProbe("count 4000000000")
	eventually(t, func() (bool, any) {
		return w.longestSandbox() > 1.5*compiling+callsSeconds, "the sandbox may still compile"
	})
	// The task must outlast the order to yield, which is slow on a busy host. So the test holds it, and the worker must then take over.
	w.signalSandboxes(unix.SIGSTOP)
	stopPlaying := playOn(t, core)
	w.ok("worker", "set", "--normal-priority=false")
	eventually(t, func() (bool, any) {
		status := w.status()
		return status.State == volunteer.Resting && strings.Contains(status.Resting, "other programs"), status
	})
	w.signalSandboxes(unix.SIGCONT)
	w.awaitSandboxes(0, 1)
	stopPlaying()

	// On a host that others keep busy, it rightly goes on resting.
	others, err := load.NewMeter()
	must(t, err)
	eventually(t, func() (bool, any) {
		time.Sleep(time.Second)
		status := w.status()
		if now, _ := others.Read(); now.Others > 0.2 {
			t.Logf("other programs keep %.1f threads busy", now.Others)
			status = ask[volunteer.Status](w.person, "worker", "set", "--normal-priority")
		}
		return status.State != volunteer.Resting, status
	})
	w.ok("worker", "set", "--normal-priority")
	done := p.awaitJob(id, func(s jobStatus) bool { return s.State == "finished" })
	if totals := w.status().Contributed; done.Grants != 2 || totals.Failures > 0 {
		t.Errorf("its one group took %d grants, and the worker has %+v", done.Grants, totals)
	}
}

func TestAWorkerThatWaitsForIdlenessRestsWhileATerminalIsUsed(t *testing.T) {
	t.Parallel()
	w := newCluster(t).addWorkers("owner", 1)[0]
	terminal, err := os.Open("/dev/ptmx") // A new terminal has just been used.
	must(t, err)
	defer func() { must(t, terminal.Close()) }()
	if status := ask[volunteer.Status](w.person, "worker", "set", "--idle-after", "1h"); status.State != volunteer.Resting || !strings.Contains(status.Resting, "nobody") {
		t.Errorf("it is %+v", status)
	}
	w.ok("worker", "set", "--when-idle=false")
	w.awaitState("idle")
}

func TestARunningWorkerFollowsItsDiskAndItsDownloadRate(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	workers := p.addWorkers("owner", 2)
	w := workers[0]
	weights, content := weightsFile(t, 1, 8<<20)
	w.ok("worker", "set", "--disk", "0", "--download-rate", "8KiB")
	id := p.ok("submit", folderOf(t, documents(40)), "--cap", "100%", "--no-combine",
		"--function", fileOf(t, "reader.wasm", string(functiontest.Reactor(t, functiontest.Reader))), "--data", weights)
	eventually(t, func() (bool, any) {
		_, bytes := workers[1].dataFiles()
		return bytes == int64(len(content)), bytes
	})
	if paths, _ := w.dataFiles(); len(paths) > 0 {
		t.Fatalf("with no disk it has %v", paths)
	}

	w.ok("worker", "set", "--disk", "1GB")
	w.awaitState("fetching")
	w.ok("worker", "set", "--download-rate", "0") // At the old rate the data would take a quarter of an hour.
	p.awaitJob(id, func(s jobStatus) bool { return s.State == "finished" })
	if _, bytes := w.dataFiles(); bytes != int64(len(content)) {
		t.Fatalf("it has %d bytes of data", bytes)
	}
	w.awaitState("idle")
	w.ok("worker", "set", "--disk", "1MB")
	if paths, _ := w.dataFiles(); len(paths) > 0 {
		t.Errorf("it still has %v", paths)
	}
}
