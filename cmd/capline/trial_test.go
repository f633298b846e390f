package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

func TestAModuleOnWhichCompilerAndInterpreterDifferIsRefusedAndSpendsNothing(t *testing.T) {
	t.Parallel()
	p, input, module := newCluster(t), folderOf(t, documents(20)), fileOf(t, "f.wasm", string(functiontest.TwoFaced()))
	p.addWorkers("o", 2)
	const refusal = "another when it is interpreted"
	p.exits(2, refusal, "try", input, "--function", module)
	p.exits(2, refusal, "submit", input, "--cap", "100%", "--no-combine", "--function", module)
	if left, _ := filepath.Glob(filepath.Join(p.home, "jobs", "*", "sample")); left != nil {
		t.Errorf("documents stay in %q, for a job that nobody will think to delete", left)
	}
	id := p.ok("submit", input, "--cap", "100%", "--no-combine", "--wait")
	must(t, os.RemoveAll(input))
	p.exits(2, refusal, "rerun", id, "--function", module)

	// A trial is bounded in time, and a busy host's interpreter may not even start a module that has Go's runtime.
	sound := fileOf(t, "sound.wasm", string(functiontest.Tiny{Text: `{"abi": 1, "n": "x"}`}.Assemble()))
	p.exits(0, "agrees with an interpreter", "rerun", id, "--function", sound, "--wait")
	must(t, os.Remove(filepath.Join(p.home, "jobs", id, "sample"))) // As in a folder of an earlier release.
	p.exits(0, "agrees with an interpreter", "rerun", id, "--function", sound, "--name", "again")
}

func TestGroupsHaveRoomForTheirRecordsOrAreNotSent(t *testing.T) {
	t.Parallel()
	p, module := newCluster(t), fileOf(t, "f.wasm", string(functiontest.Reactor(t, functiontest.Alone)))
	p.addWorkers("o", 2)
	submit := func(name string, familySize int, flags ...string) []string {
		rows := "id,family,text\n"
		for i := range 65 {
			rows += fmt.Sprintf("%s%d,f%d,%[1]s %[2]d %[4]s\n", name, i, i/familySize, strings.Repeat("y", 5000))
		}
		return append([]string{"submit", fileOf(t, "in.csv", rows), "--cap", "100%", "--no-combine", "--wait"}, flags...)
	}
	longest := []string{"--function", module, "--result-bytes", "1048576"}
	var short []string
	for i := range 80 {
		short = append(short, fmt.Sprint(i, " ", strings.Repeat("y", 230)))
	}
	p.exits(2, "room for 63 records", "submit", folderOf(t, short), "--cap", "100%", "--function", module, "--result-bytes", "255", "--docs-per-group", "80")
	p.exits(6, "no room for the records", submit("a", 65, longest...)...)
	for _, command := range [][]string{submit("a", 65, "--function", module), submit("b", 65, append(longest, "--large-families", "split")...)} {
		if rows := p.ok("results", p.ok(command...)); strings.Count(rows, strings.Repeat("y", 5000)) != 65 {
			t.Errorf("%q left documents without records", command[2:])
		}
	}
	first := p.ok(submit("c", 65)...)
	must(t, os.Remove(filepath.Join(p.home, "jobs", first, "sample")))
	p.ok(append([]string{"rerun", first, "--dry-run"}, longest...)...) // The sample that it reads back shows that the records fit.
	p.ok("try", submit("d", 65)[1], "--function", module)
	p.ok(append([]string{"try", submit("d", 65)[1], "--large-families", "split"}, longest...)...)
}

func TestEveryWayToRunAnotherModuleTriesIt(t *testing.T) {
	t.Parallel()
	p, input, module := newCluster(t), folderOf(t, documents(20)), fileOf(t, "f.wasm", string(functiontest.TwoFaced()))
	id := p.ok("submit", input, "--cap", "100%", "--no-combine")
	p.ok("cancel", id)
	refuses := func(command ...string) {
		if got := p.run(append(command, "--function", module)...); got.code != 2 || !strings.Contains(got.stderr, "another when it is interpreted") {
			t.Errorf("%s: %+v", command[0], got)
		}
	}
	refuses("rerun", id, "--dry-run")
	must(t, os.Remove(filepath.Join(p.home, "jobs", id, "sample")))
	refuses("finish", id, input)
}

func TestAJobIsRerunWithItsOwnFunctionWhateverBecameOfItsSample(t *testing.T) {
	t.Parallel()
	p, module := newCluster(t), fileOf(t, "f.wasm", string(functiontest.Reactor(t, functiontest.Alone)))
	p.addWorkers("o", 2)
	// Its records are far shorter than it declares, and earlier releases made such groups unasked.
	id := p.ok("submit", folderOf(t, numbered(0, 20)), "--cap", "100%", "--no-combine", "--wait", "--function", module, "--docs-per-group", "5")
	sample := filepath.Join(p.home, "jobs", id, "sample")
	whole, err := os.ReadFile(sample)
	must(t, err)
	reruns := func(name string) {
		if got := p.run("rerun", id, "--name", name, "--wait"); got.code != 0 {
			t.Errorf("with a sample that is %s: %+v", name, got)
		} else if now, _ := os.ReadFile(sample); !bytes.Equal(now, whole) {
			t.Errorf("a sample that is %s was not read back", name)
		}
	}
	must(t, os.WriteFile(sample, []byte("torn"), 0o600))
	reruns("damaged")
	must(t, os.Remove(sample))
	reruns("missing")
}
