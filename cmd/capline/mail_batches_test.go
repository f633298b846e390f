package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

func TestAMailThatComesAgainHasJustTheAttachmentsThatItHasNow(t *testing.T) {
	t.Parallel()
	module := strings.Replace(string(functiontest.Build(t, "capline/cmd/capline/testdata/whole")), `"extracted": false`, `"extracted": true `, 1)
	t.Run("whole", func(t *testing.T) { reattach(t, "--function", fileOf(t, "whole.wasm", module)) })
	t.Run("each", func(t *testing.T) { reattach(t, withModel()...) })
}

func reattach(t *testing.T, function ...string) {
	t.Parallel()
	p, mail, words := newCluster(t), t.TempDir(), unrelatedTexts(8)
	p.addWorkers("owner", 2)
	function = append(function, mail, "--docs-per-group", "1")
	save := func(name, content string) { must(t, os.WriteFile(filepath.Join(mail, name), []byte(content), 0o600)) }
	save("other.eml", encodedMail(1, words[0], words[1]))
	first := encodedMail(2, words[2], words[3])
	bare, _, _ := strings.Cut(first, "--cut\nContent-Type: text/plain; name=")
	results := []string{"results"}
	for _, c := range []struct{ name, source string }{
		{"first", first}, {"renamed", strings.Replace(first, "note.txt", "redacted.txt", 1)}, {"removed", bare + "--cut--\n"}, {"restored", first},
	} {
		save("deal.eml", c.source)
		results = append(results, p.ok(append([]string{"submit", "--cap", "100%", "--no-combine", "--only-new", "--wait"}, function...)...))
		if got, want := p.ok(results...), p.ok(append([]string{"try"}, function...)...); !slices.Equal(sortedLines(got), sortedLines(want)) {
			t.Fatalf("with the attachment %s, the batches give\n%s\nand try\n%s", c.name, got, want)
		}
	}
}
