package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/childtest"
)

func TestATestThatTimesOutLeavesNoProcessBehind(t *testing.T) {
	const variable, lastWords = "CAPLINE_TEST_DOOMED", "timed out, with servers running"
	if os.Getenv(variable) != "" {
		newCluster(t)
		if len(processesWith(t, os.Getenv(variable))) > 3 {
			go panic(lastWords) // as a time-out does, with no cleanup
			select {}
		}
		return
	}
	t.Parallel()
	dir := t.TempDir()
	doomed := childtest.Command(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	doomed.Env = append(os.Environ(), variable+"="+dir, "TMPDIR="+dir)
	if said, _ := doomed.CombinedOutput(); !strings.Contains(string(said), lastWords) {
		t.Fatalf("it said:\n%s", said)
	}
	eventually(t, func() (bool, any) {
		left := processesWith(t, dir)
		return len(left) == 0, left
	})
}

// processesWith lists the processes whose command lines name a folder, as a server's does with its config.
func processesWith(t *testing.T, folder string) (found []string) {
	paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
	must(t, err)
	for _, path := range paths {
		if line, _ := os.ReadFile(path); strings.Contains(string(line), folder) { // It may have ended.
			found = append(found, filepath.Dir(path))
		}
	}
	return found
}
