package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

func TestBatchesThatAreReadTogetherHaveTheRowsOfWholeFamilies(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 8)
	texts[0] = ""
	p.addWorkers("owner", 2)
	terms := []string{"--cap", "100%", "--no-combine", "--docs-per-group", "1", "--only-new", "--wait",
		"--function", fileOf(t, "kin.wasm", string(functiontest.Build(t, "capline/cmd/capline/testdata/kin")))}
	input := func(texts []string) string {
		return exportOf(t, texts, func(row int) string { return map[int]string{0: "F1", 1: "F1", 4: "F1", 6: "F1"}[row] })
	}
	submit := func(texts []string) string {
		return p.ok(append([]string{"submit", input(texts)}, terms...)...)
	}
	// want has the size of the family that each row was made in, in the order of their IDs.
	want := func(sizes string, jobs ...string) {
		t.Helper()
		rows, got := tableOf(t, p.ok(append([]string{"results"}, jobs...)...)), ""
		slices.SortStableFunc(rows, func(a, b []string) int { return strings.Compare(a[0], b[0]) })
		for _, row := range rows {
			got += strings.TrimPrefix(row[1], "one of ")
		}
		if got != sizes {
			t.Errorf("the rows were made in families of %s, and not of %s", got, sizes)
		}
	}
	a := submit(texts[:4])
	otherMatter := p.ok(append([]string{"submit", input(numbered(100, 2)), "--other-matter", a}, terms...)...)
	want("2211", a)
	terms = append(terms, "--other-matter", otherMatter)
	b := submit(texts[:6])
	want("331131", a, b)
	want("2231", otherMatter, b)
	p.exits(0, "2 rows changed", "results", a, b)
	p.exits(0, "name all of the batches", "results", b)
	if rows := p.exits(7, "Name all of the matter's batches", "results", a).stdout; strings.Count(rows, "outdated:") != 2 {
		t.Errorf("read alone, the first batch has\n%s", rows)
	}

	must(t, os.RemoveAll(filepath.Join(p.folder(b), "local")))
	p.exits(7, "Give the later batch", "results", a, b)
	p.ok("finish", b, input(texts[:6]))
	want("331131", a, b)

	c := submit(texts)
	want("44114141", c, a, b)
	want("44114141", b, a, c)
	want("2241", otherMatter, c)

	// A login that cannot read the lists goes by the folders.
	must(t, os.RemoveAll(filepath.Join(p.home, "sent")))
	want("44114141", a, b, c)
	want("2241", otherMatter, c)
}

func TestALaterBatchsRecordServesOnlyIfTheSameFunctionMadeItOfAllMembers(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 12)
	p.addWorkers("owner", 2)
	module := functiontest.Build(t, "capline/cmd/capline/testdata/kin")
	// The same code with one more custom section, named "x".
	kin, other := fileOf(t, "kin.wasm", string(module)), fileOf(t, "other.wasm", string(module)+"\x00\x02\x01x")
	// command puts the first of some rows in no family, so that there is one to send, and the rest in one.
	var input string
	command := func(alone int, members ...int) []string {
		lines := []string{fmt.Sprintf(`{"id":%q,"family":"","text":%q}`, documentID(alone), texts[alone])}
		for _, i := range members {
			lines = append(lines, fmt.Sprintf(`{"id":%q,"family":"F1","text":%q}`, documentID(i), texts[i]))
		}
		input = jsonlOf(t, lines)
		return []string{"submit", input, "--cap", "100%", "--no-combine", "--docs-per-group", "1", "--only-new", "--wait"}
	}
	submit := func(alone int, members ...int) string {
		return p.ok(append(command(alone, members...), "--function", kin)...)
	}
	outdated := func(rows int, jobs ...string) {
		t.Helper()
		if got := p.exits(7, "Give the later batch", append([]string{"results"}, jobs...)...).stdout; strings.Count(got, "outdated:") != rows {
			t.Errorf("%d rows should be outdated in\n%s", rows, got)
		}
	}
	a, b := submit(8, 0, 1), submit(9, 0, 1, 2)
	p.exits(0, "2 rows changed", "results", a, b)

	a2 := p.ok("rerun", a, "--name", "a2", "--function", other, "--wait")
	outdated(2, a2, b)
	b2 := p.ok("rerun", b, "--name", "b2", "--function", other)
	p.ok("finish", b2, input)
	p.exits(0, "2 rows changed", "results", a2, b2)

	p.exits(6, "at least 1 in all", append(command(10, 0, 1, 3), "--function", kin)...)
	p.exits(6, "at least 2 in all", append(command(11, 0, 4), "--function", kin)...)
	// A function that sees each document alone may be given a part of a family. No run of that batch mends the others' rows.
	c := p.ok(command(10, 0, 1, 3)...)
	outdated(3, a, b)
	c2 := p.ok("rerun", c, "--function", kin)
	p.exits(7, "Give the later batch", "finish", c2, input)
	outdated(4, a, b, c2)
}
