package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"capline/internal/lab/childtest"
	"capline/internal/lab/turn"
)

// This is the one job on real processes that -short runs.
func TestTheReadmesFirstCommandRunsAJobWithinItsCap(t *testing.T) {
	t.Parallel()
	readme, err := os.ReadFile("../../README.md")
	must(t, err)
	line := regexp.MustCompile("```sh\n([^#\n]+)").FindSubmatch(readme)
	if line == nil {
		t.Fatal("the README has no commands")
	}
	words := strings.Fields(string(line[1]))
	turn.Take(t)
	cmd := childtest.Command(t.Context(), words[0], words[1:]...)
	cmd.Dir = "../.."
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", line[1], err, output)
	}
	for _, want := range []string{
		`100,000 of 100,000 documents labelled`,
		`any one owner could read: ([1-9]\d?|100) groups`,
		`The cap: 100 groups \(0\.5%\)`,
	} {
		if !regexp.MustCompile(want).Match(output) {
			t.Errorf("no %q in:\n%s", want, output)
		}
	}
}

func TestResultsNeverOverwriteTheInput(t *testing.T) {
	t.Parallel()
	const content = "id,text\na,the only copy\n"
	p, input := newPerson(t), fileOf(t, "sample.csv", content)
	for _, path := range []string{input, filepath.Dir(input)} {
		p.exits(2, "would overwrite", "demo", path, "--cap", "100%", "--results", input)
		p.exits(2, "would overwrite", "try", path, "-o", input)
	}
	if after, err := os.ReadFile(input); string(after) != content {
		t.Errorf("the input is now %q (%v)", after, err)
	}
}
