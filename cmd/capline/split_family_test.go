package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

func TestOnlyFinishMendsTheRowsOfASplitFamily(t *testing.T) {
	t.Parallel()
	p, module := newCluster(t), fileOf(t, "f.wasm", string(functiontest.Reactor(t, functiontest.Family)))
	p.addWorkers("w", 2)
	var texts []string
	for i := range 80 {
		texts = append(texts, fmt.Sprint("f ", i))
	}
	input := exportOf(t, texts, func(row int) string { return map[bool]string{true: "f"}[row < 72] })
	p.exits(7, "in doubt for 72 documents", "submit", input, "--cap", "100%", "--no-combine", "--name", "mail", "--wait",
		"--function", module, "--result-bytes", "1048576", "--large-families", "split")
	for _, flags := range [][]string{nil, {"--since", "start"}} {
		if rows := p.exits(7, "", append([]string{"results", "mail"}, flags...)...).stdout; strings.Count(rows, "apart:") != 72 {
			t.Error(flags, rows)
		}
	}
	p.exits(6, "`capline finish` runs them", "rerun", "mail", "--failed")
	if rows := p.ok("finish", "mail", input); strings.Count(rows, "of-72") != 72 || rows != p.ok("results", "mail") {
		t.Error(rows)
	}

	t.Run("a rerun's plan is no document", func(t *testing.T) {
		matter := folderOf(t, []string{"a letter"})
		must(t, os.WriteFile(filepath.Join(matter, "dry.json"), []byte(p.ok("rerun", "mail", "--dry-run", "--json")), 0o600))
		if rows := p.ok("try", matter); strings.Contains(rows, "dry.json") {
			t.Error(rows)
		}
	})
}
