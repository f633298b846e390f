//go:build linux && !race

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestTheLargestDocumentsAreSubmittedWithin512MiB(t *testing.T) {
	p, path := newCluster(t), filepath.Join(t.TempDir(), "huge.jsonl")
	file, err := os.Create(path)
	must(t, err)
	lines := strings.Repeat(strings.Join(documents(20_000), `\n`), 2)[:1_000_000] + " "
	for i := range 3 {
		_, err = fmt.Fprintf(file, `{"id": %d, "text": "%[1]d`, i)
		for n := 0; n < 64 && err == nil; n++ { // In pieces, since a child's peak starts from its parent's.
			_, err = file.WriteString(strings.TrimRight(lines, `\ `))
		}
		must(t, err)
		_, err = file.WriteString("\"}\n")
		must(t, err)
	}
	must(t, file.Close())
	submit := p.command(t.Context(), "submit", path, "--cap", "100%", "--docs-per-group", "1", "--no-combine")
	if said, err := submit.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	// A peak depends on when the collector runs, so one run shows that the limit holds only if it leaves room.
	if peak := submit.ProcessState.SysUsage().(*syscall.Rusage).Maxrss >> 10; peak > 512-96 {
		t.Errorf("submit took %d MiB", peak)
	}
}
