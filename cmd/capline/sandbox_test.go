//go:build unix

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

// It is not parallel, since it changes how workers are started.
func TestModulesRunOnWorkersWhoseBinaryWasReplacedAndOnNoneThatWouldInterpret(t *testing.T) {
	p, original, binary := newCluster(t), os.Args[0], filepath.Join(t.TempDir(), "capline")
	program, err := os.ReadFile(original)
	must(t, err)
	must(t, os.WriteFile(binary, program, 0o700))
	os.Args[0] = binary
	defer func() { os.Args[0] = original }()
	p.addWorkers("owner", 6)
	os.Args[0] = original
	must(t, os.Remove(binary))
	must(t, os.WriteFile(binary, []byte("#!/bin/sh\nexit 1\n"), 0o700))
	var unable []worker
	if runtime.GOARCH == "amd64" {
		t.Setenv("GODEBUG", "cpu.sse41=off")
		unable = p.addWorkers("old", 1)
		t.Setenv("GODEBUG", "")
	}

	var texts []string
	for i := range 100 {
		texts = append(texts, fmt.Sprint("label-", i))
	}
	texts[7], texts[50], texts[51] = "panic "+marker, "hoard", "flood"
	input := []string{folderOf(t, texts), "--function", fileOf(t, "probe.wasm", string(functiontest.Reactor(t, functiontest.Probe))), "--function-memory", "32", "--result-bytes", "16"}
	id := p.ok(append([]string{"submit", "--cap", "100%", "--no-combine"}, input...)...)
	got, want := p.exits(7, documentID(7), "results", id, "--wait").stdout, p.exits(7, marker, append([]string{"try"}, input...)...).stdout
	if got != want || strings.Count(got, ",label-") != 97 || strings.Contains(got, marker) {
		t.Errorf("the cluster gave\n%s\nand a local run\n%s", got, want)
	}
	for _, w := range unable {
		if text, status := w.ok("worker", "status"), w.status(); !strings.Contains(text, "SSE4.1") || status.Contributed.Bytes != 0 {
			t.Errorf("the worker that would interpret has %+v, and says\n%s", status, text)
		}
	}
}
