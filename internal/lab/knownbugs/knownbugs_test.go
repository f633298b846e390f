package knownbugs

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/clustertest"
)

var withScripts = flag.Bool("scripts", false, "run the scripts that show the known issues")

const (
	root = "../../.."
	// Each script takes a hundred ports, above those of other tests and below the ephemeral ones.
	firstPort, atOnce = 17000, 12
	longestScript     = 7 * time.Minute
)

func scripts() []string { return must.Get(filepath.Glob("testdata/*/*/repro.py")) }

func nameOf(script string) string { return filepath.Base(filepath.Dir(script)) }

var row = regexp.MustCompile("(?m)^\\| `([^`]+)` \\|")

func TestTheReadmeHasALineForEachKnownIssue(t *testing.T) {
	named := func(text string, start *regexp.Regexp) (names []string) {
		for _, match := range start.FindAllStringSubmatch(text, -1) {
			names = append(names, match[1])
		}
		slices.Sort(names)
		return names
	}
	read := func(path string) string { return string(must.Get(os.ReadFile(filepath.Join(root, path)))) }
	if lines, rows := named(read("README.md"), regexp.MustCompile("(?m)^- `([^`]+)`: ")), named(read("docs/known-issues.md"), row); !slices.Equal(lines, rows) {
		t.Errorf("the README has\n%s\nand docs/known-issues.md has\n%s", lines, rows)
	}
}

func TestEachKnownIssueHasATestAndEachSuchTestAnIssue(t *testing.T) {
	tested := map[string]bool{}
	for _, script := range scripts() {
		tested[nameOf(script)] = true
	}
	expectation := regexp.MustCompile(`\bExpect\(t, "([^"]+)"`)
	if err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, "_test.go") {
			for _, match := range expectation.FindAllSubmatch(must.Get(os.ReadFile(path)), -1) {
				tested[string(match[1])] = true
			}
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	issues := string(must.Get(os.ReadFile(filepath.Join(root, "docs", "known-issues.md"))))
	_, limits, _ := strings.Cut(string(must.Get(os.ReadFile(filepath.Join(root, "docs", "guarantees.md")))), "\n### Limits of the model\n")
	limits, _, _ = strings.Cut(limits, "\n#")
	for _, match := range row.FindAllStringSubmatch(issues+limits, -1) {
		if !tested[match[1]] {
			t.Errorf("the known issue %s has no test", match[1])
		}
		delete(tested, match[1])
	}
	for name := range tested {
		t.Errorf("docs/known-issues.md lacks %s", name)
	}
}

func TestTheScriptsOfKnownIssues(t *testing.T) {
	if !*withScripts {
		t.Skip("they run with -scripts")
	}
	env := append(os.Environ(), "CAPLINE="+clustertest.Binary(t), "CAPLINE_SRC="+must.Get(filepath.Abs(root)))
	ports := make(chan int, atOnce)
	for slot := range atOnce {
		ports <- firstPort + 100*slot
	}
	for _, script := range scripts() {
		t.Run(nameOf(script), func(t *testing.T) {
			t.Parallel()
			port := <-ports
			defer func() { ports <- port }()
			own := []string{fmt.Sprint("PORT=", port)}
			if release, err := os.ReadFile(filepath.Join(filepath.Dir(script), "needs-release")); err == nil {
				own = append(own, "CAPLINE_OLD="+clustertest.Release(t, strings.TrimSpace(string(release))))
			}
			ctx, stop := context.WithTimeout(t.Context(), longestScript)
			defer stop()
			python := exec.CommandContext(ctx, "python3", script) // If it were killed, its servers would stay. It ends by itself.
			python.Env, python.WaitDelay = slices.Concat(env, own), time.Minute
			python.Cancel = func() error { return python.Process.Signal(syscall.SIGTERM) } // It then ends its own servers.
			said, err := python.CombinedOutput()
			shown, ok := verdictOf(python.ProcessState.ExitCode(), string(said))
			if !ok {
				t.Fatalf("the script gave no verdict (%v):\n%s", err, said)
			}
			Expect(t, nameOf(script), shown, strings.TrimSpace(string(said[max(0, len(said)-500):])))
		})
	}
}

// verdictOf demands the words as well as the exit code, since Python also exits with 1 if it cannot load a script.
func verdictOf(code int, said string) (shown, ok bool) {
	word, known := map[int]string{0: "right", 1: "BUG"}[code]
	return code == 1, known && strings.Contains("\n"+said, "\n"+word+": ")
}

func TestAScriptThatCrashesGivesNoVerdict(t *testing.T) {
	for _, test := range []struct {
		code int
		said string
		ok   bool
	}{
		{0, "right: nothing was lost", true},
		{1, "started\nBUG: 141 groups", true},
		{1, "ModuleNotFoundError: No module named 'rig'", false},
		{2, "BUG: 141 groups", false},
		{0, "", false},
		{-1, "", false},
	} {
		if _, ok := verdictOf(test.code, test.said); ok != test.ok {
			t.Errorf("%+v gives %t", test, ok)
		}
	}
}
