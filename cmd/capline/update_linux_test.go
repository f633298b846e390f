package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"capline/client"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
	"capline/internal/worker/volunteer"
)

var updatingWorkers = flag.Int("updating-workers", 2, "how many real workers update themselves under load")

// Release n is today's program with another name and date, written over those of the one that is built.
const builtRelease = 5

func versionOf(n int) string { return fmt.Sprintf("v1.987.%d", n) }
func dateOf(n int) string    { return fmt.Sprint(1_798_765_430 + n) }

var builtProgram = sync.OnceValues(func() ([]byte, error) {
	dir, err := os.MkdirTemp("", "capline-release")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	const set = " -X capline/internal/base/build."
	build := exec.Command("go", "build", "-buildvcs=false", "-o", dir, "-ldflags", "-s -w"+set+"version="+versionOf(builtRelease)+set+"date="+dateOf(builtRelease), ".") //nolint:noctx // Tests share it.
	if said, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, said)
	}
	return os.ReadFile(filepath.Join(dir, "capline"))
})

func programOf(t *testing.T, n int) []byte {
	program, err := builtProgram()
	must(t, err)
	program = bytes.ReplaceAll(program, []byte(versionOf(builtRelease)), []byte(versionOf(n)))
	return bytes.ReplaceAll(program, []byte(dateOf(builtRelease)), []byte(dateOf(n)))
}

// outdated gives a program a protocol that placers turn away.
func outdated(program []byte) []byte {
	return bytes.ReplaceAll(program, []byte(wire.MachineProtocol), []byte(wire.OutdatedProtocols[0]))
}

// A publisher is the operator of a cluster, with a signing key.
type publisher struct {
	person
	key string
}

func newKey(t *testing.T) string {
	needTool(t, "ssh-keygen")
	key := filepath.Join(t.TempDir(), "release-key")
	must(t, exec.CommandContext(t.Context(), "ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key).Run())
	return key
}

// build writes a release as scripts/release does.
func (p publisher) build(n int, program []byte) (dir string) {
	name, dir := fmt.Sprintf("capline-volunteer-%s-linux-%s", versionOf(n), runtime.GOARCH), p.t.TempDir()
	var archive bytes.Buffer
	packed, _ := gzip.NewWriterLevel(&archive, gzip.BestSpeed)
	files := tar.NewWriter(packed)
	must(p.t, files.WriteHeader(&tar.Header{Name: name + "/capline", Mode: 0o755, Size: int64(len(program))}))
	_, err := files.Write(program)
	must(p.t, err)
	must(p.t, files.Close())
	must(p.t, packed.Close())
	var sums []byte
	for file, content := range map[string][]byte{name + ".tar.gz": archive.Bytes(), "release.json": fmt.Appendf(nil, `{"version": %q, "date": %s}`, versionOf(n), dateOf(n))} {
		must(p.t, os.WriteFile(filepath.Join(dir, file), content, 0o600))
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(content), file)
	}
	must(p.t, os.WriteFile(filepath.Join(dir, "SHA256SUMS"), sums, 0o600))
	must(p.t, exec.CommandContext(p.t.Context(), "ssh-keygen", "-q", "-Y", "sign", "-n", "capline-release", "-f", p.key, filepath.Join(dir, "SHA256SUMS")).Run())
	return dir
}

func (p publisher) publish(n int, program []byte) { p.ok("cluster", "publish", p.build(n, program)) }

// publishDamaged goes round the command, which would notice.
func (p publisher) publishDamaged(n int, program []byte) {
	dir := p.build(n, program)
	read := func(pattern string) []byte {
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		content, err := os.ReadFile(paths[0])
		must(p.t, err)
		return content
	}
	operator, err := client.New(p.ok("invite", "--role", "operator", "careless"), client.Options{})
	must(p.t, err)
	piece := api.ReleasePiece{Archive: sha256.Sum256(read("*.tar.gz")), Bytes: read("*.tar.gz")}
	piece.Bytes[len(piece.Bytes)/2]++
	_, err = api.PutReleasePiece.Call(p.t.Context(), operator.Caller(), piece)
	must(p.t, err)
	offer := api.Published{Sizes: map[ident.Hash]int64{piece.Archive: int64(len(piece.Bytes))}}
	offer.Sums, offer.Signature, offer.Note = read("SHA256SUMS"), read("SHA256SUMS.sig"), read("release.json")
	_, err = api.PublishRelease.Call(p.t.Context(), operator.Caller(), offer)
	must(p.t, err)
}

// volunteers starts workers that each have the program in a folder of their own.
func (p publisher) volunteers(prefix string, n int, program []byte, flags ...string) (workers []worker) {
	original := filepath.Join(p.t.TempDir(), "capline")
	must(p.t, os.WriteFile(original, program, 0o700)) //nolint:gosec // It is a program.
	// A child that another test has just forked may still have the file open for writing.
	eventually(p.t, func() (bool, any) {
		err := exec.CommandContext(p.t.Context(), original, "--version").Run()
		return err == nil, err
	})
	for i := range n {
		owner, name := newPerson(p.t), fmt.Sprint(prefix, i)
		owner.program = filepath.Join(p.t.TempDir(), "capline")
		must(p.t, os.Link(original, owner.program))
		line := append([]string{"worker", p.ok("invite", name), "--cores", "1", "--normal-priority"}, flags...)
		workers = append(workers, worker{owner, owner.start(line...), name})
		workers[i].awaitOutput()
	}
	return workers
}

func (w worker) awaitStatus(holds func(volunteer.Status) bool) {
	w.person.t.Helper()
	eventually(w.person.t, func() (bool, any) {
		status := w.status()
		if holds(status) {
			return true, nil
		}
		time.Sleep(time.Second / 2) // Each look starts a process.
		return false, status
	})
}

// expectRelease demands that the worker's process and its file are of a release, and that an update has left nothing behind.
func (w worker) expectRelease(n int) {
	t := w.person.t
	t.Helper()
	running, err := os.ReadFile(fmt.Sprintf("/proc/%d/exe", w.cmd.Process.Pid))
	if err != nil || !bytes.Contains(running, []byte(versionOf(n))) || !strings.Contains(w.ok("--version"), versionOf(n)) {
		t.Errorf("%s does not run release %d (%v)", w.name, n, err)
	}
	spares, _ := filepath.Glob(filepath.Join(filepath.Dir(w.program), "capline?*"))
	if _, err := os.Stat(filepath.Join(w.home, "worker", "trial")); len(spares) > 0 || err == nil {
		t.Errorf("%s has left %q, or its trial's folder", w.name, spares)
	}
	eventually(t, func() (bool, any) {
		family, _ := w.family()
		return !slices.ContainsFunc(family, func(stat procfs.ProcStat) bool { return stat.State == "Z" }), "a zombie"
	})
}

// Run it with -updating-workers 24 for a fleet.
func TestWorkersUnderLoadUpdateThemselvesToASoundReleaseAndNoOther(t *testing.T) {
	t.Parallel()
	p := publisher{newCluster(t), newKey(t)}
	workers := p.volunteers("owner", *updatingWorkers, programOf(t, 5), "--release-key", p.key+".pub", "--update-every", "2s")
	module, batches := fileOf(t, "slow.wasm", string(functiontest.Reactor(t, "capline/internal/lab/functiontest/testdata/slow"))), 0
	var jobs []string
	// underLoad keeps a job running until each worker's status is as wanted.
	underLoad := func(holds func(volunteer.Status) bool) {
		for _, w := range workers {
			w.awaitStatus(func(status volunteer.Status) bool {
				if len(jobs) == 0 || ask[jobStatus](p.person, "status", jobs[len(jobs)-1]).State.Ended() {
					texts := make([]string, 4*len(workers))
					for i := range texts {
						texts[i] = fmt.Sprint(5_000_000, batches*len(texts)+i)
					}
					batches++
					jobs = append(jobs, p.ok("submit", folderOf(t, texts), "--cap", "100%", "--no-combine", "--group-size", "2", "--result-bytes", "32", "--function", module, "--fresh-budget"))
				}
				return holds(status)
			})
		}
	}
	refuse := func(why string) {
		underLoad(func(s volunteer.Status) bool { return strings.Contains(s.LastUpdate.Problem, why) })
		for _, w := range workers {
			if status := w.status(); status.Version != versionOf(5) {
				t.Fatalf("%s has %+v", w.name, status)
			}
		}
	}
	anything := []byte("#!/bin/sh\nexit 1\n")
	publisher{p.person, newKey(t)}.publish(6, anything)
	refuse("not signed with your release key")
	p.publish(4, anything)
	refuse("older than this program")

	p.publishDamaged(6, anything)
	refuse("is damaged")

	p.publish(7, programOf(t, 7))
	underLoad(func(s volunteer.Status) bool { return s.Version == versionOf(7) && s.Placer != "" })
	for _, id := range jobs {
		status := p.awaitJob(id, func(j jobStatus) bool { return j.State.Ended() })
		t.Logf("a job had %d grants for %d groups", status.Grants, status.Accepted)
		if status.State != client.Finished || status.Failed > 0 {
			t.Errorf("a job is %+v", status)
		}
		p.ok("audit", id)
	}
	for _, w := range workers {
		if w.expectRelease(7); w.status().Contributed.Failures > 0 {
			t.Errorf("%s has given a task back", w.name)
		}
	}
	if hints := p.ok("owners", "hints", "--json"); strings.Contains(hints, string(api.ClonedIdentity)) {
		t.Errorf("an update was taken for a copied folder: %s", hints)
	}
}

func TestAWorkerKeepsItsTaskThroughAnUpdateAndItsProgramIfTheNewOneDoesNotConnect(t *testing.T) {
	t.Parallel()
	p := publisher{newCluster(t), newKey(t)}
	w := p.volunteers("owner", 1, programOf(t, 5))[0]
	p.addWorkers("other", 1)[0].ok("worker", "pause")
	w.exits(2, "no release key", "worker", "update")
	w.exits(2, "no release key", "worker", "set", "--auto-update")
	w.exits(2, "private key", "worker", "update", "--release-key", p.key)
	w.exits(4, "published no release", "worker", "update", "--release-key", p.key+".pub")
	w.ok("worker", "set", "--memory", "1GiB")
	id := p.ok("submit", folderOf(t, []string{"spin"}), "--cap", "100%", "--no-combine", "--result-bytes", "16", "--function-time", "1h",
		"--function", fileOf(t, "probe.wasm", string(functiontest.Reactor(t, functiontest.Probe))))
	w.awaitSandboxes(1, 0)
	w.ok("worker", "pause") // The task would otherwise keep a core busy throughout.

	p.publish(6, []byte("#!/bin/sh\necho no such library >&2\nexit 1\n"))
	w.exits(1, "no such library", "worker", "update")
	p.publish(7, outdated(programOf(t, 7)))
	w.exits(1, "no longer speaks its protocol", "worker", "update")
	w.expectRelease(5)

	p.publish(8, programOf(t, 8))
	if said := w.ok("worker", "update"); !strings.Contains(said, "now has release "+versionOf(8)) {
		t.Errorf("it said %s", said)
	}
	w.expectRelease(8)
	if said := w.ok("worker", "update"); !strings.Contains(said, "up to date") {
		t.Errorf("it said %s", said)
	}
	w.ok("worker", "resume")
	w.awaitSandboxes(1, 0)
	if status, job := w.status(), ask[jobStatus](p.person, "status", id); job.Grants != 1 || status.Contributed.Failures > 0 || status.Memory != 1<<30 {
		t.Errorf("the job has had %d grants, and the worker is %+v", job.Grants, status)
	}
	w.kill()
}

func TestAnOutdatedWorkerSaysSoAndCanStillUpdate(t *testing.T) {
	t.Parallel()
	p := publisher{newCluster(t), newKey(t)}
	workers := p.volunteers("owner", 2, outdated(programOf(t, 5)), "--release-key", p.key+".pub")
	for _, w := range workers {
		w.awaitState("outdated")
	}
	automatic, stopped := workers[0], workers[1]
	if said := automatic.ok("worker", "status"); !strings.Contains(said, "capline worker update") {
		t.Errorf("its status is\n%s", said)
	}
	stopped.interrupt()
	p.publish(6, programOf(t, 6))
	automatic.ok("worker", "set", "--auto-update") // It does not wait its hour.
	stopped.ok("worker", "update")
	stopped.process = stopped.start("worker")
	for _, w := range []worker{automatic, stopped} {
		w.awaitStatus(func(s volunteer.Status) bool { return s.State == "idle" })
		w.expectRelease(6)
	}
	if machines := ask[struct{ Machines []client.Machine }](p.person, "machines", "list").Machines; slices.ContainsFunc(machines, func(m client.Machine) bool { return m.Version != versionOf(6) }) {
		t.Errorf("the cluster has %+v", machines)
	}
}

func TestAKeyThatIsReplacedDuringADownloadInstallsNothing(t *testing.T) {
	t.Parallel()
	p := publisher{newCluster(t), newKey(t)}
	p.publish(6, programOf(t, 6))
	w := p.volunteers("owner", 1, programOf(t, 5), "--release-key", p.key+".pub", "--update-every", "1s", "--download-rate", "200KB")[0]
	w.awaitStatus(func(s volunteer.Status) bool { return strings.HasPrefix(s.UpdateStep, "downloading") })
	w.ok("worker", "set", "--release-key", newKey(t)+".pub", "--download-rate", "0")
	w.awaitStatus(func(s volunteer.Status) bool {
		return s.Version != versionOf(5) || strings.Contains(s.LastUpdate.Problem, "not signed")
	})
	w.expectRelease(5)
}
