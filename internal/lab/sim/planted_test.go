package sim

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"capline/internal/base/must"
)

// A plant is a bug, as a change to the real source. It exists only in a binary that this test builds with
// `go build -overlay`, where the environment switches on one at a time.
type plant struct {
	name string
	// code goes in front of the one place in file that reads anchor, and runs only when the bug is switched on.
	file, anchor, code string
	// caught matches the failure that it must cause.
	caught string
}

// lostCommit is how the replicas' own check words a forgotten entry. It sees one before any user can.
const lostCommit = "a committed one was lost"

var plants = []plant{
	{
		// The early answer is exactly what the entry will give if it commits, so only a fault can show it up.
		name: "release before commit", file: "lab/sim/gate.go", anchor: "g.shard.Propose(g.node, command,",
		code: `if status := g.shard.Status(g.node); g.open && status.AppliedIndex == status.LastIndex && len(b.turns) > 0 {
			twin := shard.New()
			check(twin.Restore(planted.Reader(capture(g.state.Snapshot()))))
			g.release(b, replica.Forge(twin.Apply(command, true)))
			b.turns = nil
		}`,
		caught: "charge:|cap:|one result:|independence:|held, never widened:",
	},
	{
		name: "a skipped fsync", file: "ledger/replica/internal/store/writer.go", anchor: "if err == nil {\n\t\terr = w.file.Sync()",
		code:   `if _, done := w.file.(unsynced); !done && w.offset > 0 { w.file = unsynced{w.file} }`,
		caught: lostCommit + "|stopped although its disk is sound",
	},
	{
		name: "an old disk that votes", file: "ledger/replica/internal/core/recovery.go", anchor: "r.recoverFromReports() // a group of one",
		code:   `if r.raft == nil && r.known.Has(r.config.Node) { r.admit(r.hard.Term, wire.Position{}, false) }`,
		caught: lostCommit + "|panic:|stopped although its disk is sound",
	},
	{
		name: "a refund on time-out", file: "migrate/job/overdue.go", anchor: "spare -= cost\n",
		code:   `j.accounts[j.owner(c.enrollment)] -= account(min(uint32(cost), j.Exposure(c.enrollment)))`,
		caught: "cap:|audit:",
	},
	{
		name: "a merge acknowledged early", file: "ledger/directory/merges.go", anchor: "return Outcome{Version: s.Latest}",
		code:   `return Outcome{}`,
		caught: "cap:|independence:|held, never widened:",
	},
	{
		name: "a revocation acknowledged early", file: "ledger/directory/standing.go", anchor: "return Outcome{Version: version}",
		code:   `return Outcome{}`,
		caught: "revocation:",
	},
	{
		name: "a read from any replica", file: "lab/sim/control.go", anchor: "if opened {",
		code:   `if j := c.shards[bound.Shard-1].servers[pick(c.world, c.nodes)].state.Job(id); j != nil && steps == nil { read(j); return }`,
		caught: "one result:|transcript:|cap:|independence:|held, never widened:",
	},
	{
		name: "a result accepted unchecked", file: "migrate/job/judge.go", anchor: "if tally.votes >= j.quorum() && !j.Ended() {",
		code:   `if tally.votes > 0 && !j.Ended() { j.accept(id, tally.leader); break }`,
		caught: "independence:",
	},
	{
		name: "a lost attempt never dealt again", file: "migrate/job/overdue.go", anchor: "if len(j.claims) == 0 {",
		code:   `return`,
		caught: "progress:",
	},
}

// additions are whole files that the plants need.
var additions = map[string]string{
	"planted/planted.go": `package planted
		import ("bytes"; "os")
		var Bug, Reader = os.Getenv("PLANTED_BUG"), bytes.NewReader`,
	"ledger/replica/internal/core/forge.go": `package core
		func Forge[T any](outcome T) Applied[T] { return Applied[T]{outcome, 1} }`,
	"ledger/replica/internal/store/unsynced.go": `package store
		type unsynced struct{ File }
		func (unsynced) Sync() error { return nil }`,
	"ledger/replica/forge.go": `package replica
		import "capline/internal/ledger/replica/internal/core"
		func Forge[T any](outcome T) Applied[T] { return core.Forge(outcome) }`,
}

var failure = regexp.MustCompile(`FAIL seed (\d+) at .*`)

func TestPlantedBugsAreCaughtAndReplay(t *testing.T) {
	t.Parallel()
	binary := buildWithPlants(t)
	// simulate returns the first failure, and its seed.
	simulate := func(bug string, args ...string) []string {
		command := exec.CommandContext(t.Context(), binary, append(args, "-workers=1", "-failures=1")...)
		command.Env = append(os.Environ(), "PLANTED_BUG="+bug)
		output, err := command.CombinedOutput()
		found := failure.FindStringSubmatch(string(output))
		if (err == nil) != (found == nil) {
			t.Errorf("the simulator ended with %v, and printed:\n%s", err, output)
		}
		return found
	}
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			found := simulate(p.name, "-seeds=200")
			if found == nil {
				t.Fatal("200 seeds did not catch it")
			}
			t.Log(found[0])
			if !regexp.MustCompile(p.caught).MatchString(found[0]) {
				t.Errorf("the failure is not one of %q", p.caught)
			}
			if again := simulate(p.name, "-seed="+found[1]); again == nil || again[0] != found[0] {
				t.Errorf("the seed alone gives %q", again)
			}
			if must.Get(strconv.Atoi(found[1])) <= quickSeeds {
				return // another test shows that it passes without the bug
			}
			if sound := simulate("", "-seed="+found[1]); sound != nil {
				t.Errorf("the seed fails without the bug too: %s", sound[0])
			}
		})
	}
}

func buildWithPlants(t *testing.T) (binary string) {
	sources := map[string]string{}
	for file, source := range additions {
		sources[file] = source
	}
	for _, p := range plants {
		source, patched := sources[p.file]
		if !patched {
			source = string(must.Get(os.ReadFile(filepath.Join("..", "..", p.file))))
			source = strings.Replace(source, "import (", `import ("capline/internal/planted"`, 1)
		}
		if n := strings.Count(source, p.anchor); n != 1 {
			t.Fatalf("%s has %q %d times: move the plant %q to where that logic now is", p.file, p.anchor, n, p.name)
		}
		sources[p.file] = strings.Replace(source, p.anchor, fmt.Sprintf("if planted.Bug == %q {\n%s\n}\n%s", p.name, p.code, p.anchor), 1)
	}

	dir, replace := t.TempDir(), map[string]string{}
	for file, source := range sources {
		copied := filepath.Join(dir, strings.ReplaceAll(file, "/", "_"))
		check(os.WriteFile(copied, []byte(source), 0o600))
		replace[must.Get(filepath.Abs(filepath.Join("..", "..", file)))] = copied
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "sim.exe")
	check(os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": replace})), 0o600))
	build := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-overlay", overlay, "-o", binary, "capline/cmd/capline-sim")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build with the plants: %v\n%s", err, output)
	}
	return binary
}
