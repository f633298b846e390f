package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/lab/functiontest"
	"capline/internal/lab/knownbugs"
	"capline/internal/lab/natives"
)

// A clerk submits one matter's batches, as a customer of its own.
type clerk struct {
	person
	function string
	words    []string
}

func (c clerk) batch(input string, flags ...string) []string {
	return append([]string{"submit", input, "--matter", "acme", "--function", c.function, "--cap", "100%", "--no-combine", "--yes"}, flags...)
}

// table has a row for each "ID,family,number of its text".
func (c clerk) table(rows ...string) string {
	table := "id,family,text\n"
	for _, row := range rows {
		var text int
		cells := strings.Split(row, ",")
		_, err := fmt.Sscan(cells[2], &text)
		must(c.t, err)
		table += fmt.Sprintf("%s,%s,%q\n", cells[0], cells[1], c.words[text])
	}
	return fileOf(c.t, "volume.csv", table)
}

// rows returns the matter's by their IDs, of which there must be so many.
func (c clerk) rows(code, count int, flags ...string) map[string][]string {
	c.t.Helper()
	table, byID := tableOf(c.t, c.exits(code, "", append([]string{"results", "acme", "--wait"}, flags...)...).stdout), map[string][]string{}
	for _, row := range table {
		byID[row[0]] = row
	}
	if len(table) != count || len(byID) != count {
		c.t.Fatalf("the matter should have %d documents, and has the rows %q", count, table)
	}
	return byID
}

func TestAMatterGivesEachDocumentOneRowThatIsTrue(t *testing.T) {
	t.Parallel()
	operator := newCluster(t)
	operator.addWorkers("owner", 2)
	each := fileOf(t, "each.wasm", strings.Replace(string(functiontest.Reactor(t, "capline/cmd/capline/testdata/each")), `"extracted": false`, `"extracted": true `, 1))
	for i, story := range matterStories {
		t.Run(story.name, func(t *testing.T) {
			operator := operator
			operator.t = t
			story.tell(clerk{operator.newCustomer(fmt.Sprint("firm-", i)), each, unrelatedTexts(20)})
		})
	}
}

var matterStories = []struct {
	name string
	tell func(clerk)
}{
	{"a scan comes in two volumes", func(c clerk) {
		c.ok(c.batch(folderWith(c.t, map[string]string{"a.txt": c.words[0], "scan.pdf": natives.Scan()}))...)
		c.ok(c.batch(folderWith(c.t, map[string]string{"b.txt": c.words[1], "scan.pdf": natives.Scan()}))...)
		c.rows(7, 3)
	}},
	{"a scan takes an empty file's place, and loses it again", func(c clerk) {
		export := func(file string) string {
			return folderWith(c.t, map[string]string{"a.txt": c.words[0], "attachment": file})
		}
		c.ok(c.batch(export(""))...)
		empty := c.rows(0, 2)["attachment"]
		c.ok(c.batch(export(natives.Scan()))...)
		if scan := c.rows(7, 2)["attachment"]; !strings.HasPrefix(scan[2], "unreadable") {
			c.t.Errorf("the scan has %q", scan)
		}
		c.ok(c.batch(export(""))...)
		if again := c.rows(0, 2)["attachment"]; !slices.Equal(again, empty) {
			c.t.Errorf("the empty file had %q, and has %q", empty, again)
		}
	}},
	{"it takes in two uploads of a document", func(c clerk) {
		twice := []string{"submit", c.table("A,,0"), "--function", c.function, "--cap", "100%", "--no-combine"}
		c.ok(twice...)
		c.ok(append(twice, "--fresh-budget")...)
		c.ok(c.batch(c.table("A,,0", "B,,1"))...)
		c.rows(0, 2)
	}},
	{"it takes in two of a program's, which have no records", func(c clerk) {
		program, in := clientOf(c.t, c.ok("login", "--share")), client.InputOf([][]client.Document{{{ID: "A", Bytes: []byte(c.words[0])}}})
		for range 2 {
			j, err := client.NewJob(c.folder(""), in, client.JobOptions{Cap: client.Percent(100), NoCombine: true, FreshBudget: true})
			must(c.t, err)
			_, err = program.Submit(c.t.Context(), j, in, nil)
			must(c.t, err)
		}
		c.ok(c.batch(c.table("A,,0", "B,,1"))...)
		c.rows(0, 2)
	}},
	{"a correction is deleted", func(c clerk) {
		c.ok(c.batch(c.table("A,,0", "B,,1"))...)
		correction := c.batch(c.table("A,,2"), "--changed-texts")
		job := c.ok(correction...)
		corrected := c.rows(0, 2)["A"]
		c.ok("delete", job, "--yes")
		c.exits(7, "no row for 1 document", "results", "acme")
		if old := c.rows(7, 2)["A"]; !strings.HasPrefix(old[2], "outdated") {
			c.t.Errorf("the superseded text's row is %q", old)
		}
		c.ok(correction...)
		if again := c.rows(0, 2)["A"]; !slices.Equal(again, corrected) {
			c.t.Errorf("the correction had %q, and has %q", corrected, again)
		}
	}},
	{"a correction is cancelled after a later batch has left it out", func(c clerk) {
		c.ok(c.batch(c.table("A,,0"))...)
		// Two owners cannot run it under this cap.
		held := c.ok("submit", c.table("A,,1", "B,,2", "C,,3", "D,,4"), "--matter", "acme", "--function", c.function, "--cap", "25%", "--docs-per-group", "1", "--changed-texts")
		c.ok(c.batch(c.table("A,,1", "E,,5"))...)
		c.ok("cancel", held)
		c.ok(c.batch(c.table("B,,2", "C,,3", "D,,4"))...)
		if old := c.rows(7, 5)["A"]; !strings.HasPrefix(old[2], "outdated") {
			c.t.Errorf("the superseded text's row is %q", old)
		}
		c.ok(c.batch(c.table("A,,1"), "--changed-texts")...)
		c.rows(0, 5)
	}},
	{"documents change their families", func(c clerk) {
		c.ok(c.batch(c.table("A,F,0", "B,F,1", "C,F,2", "D,G,3"))...)
		moved := c.batch(c.table("A,F,0", "B,G,1", "C,,2", "D,G,3"))
		if job := c.ok(moved...); c.ok(moved...) != job {
			c.t.Error("the repeat is a further batch")
		}
		rows := c.rows(0, 4, "--with", "family")
		for id, want := range map[string]string{"A": "F", "B": "G", "C": "", "D": "G"} {
			if rows[id][len(rows[id])-1] != want {
				c.t.Errorf("%q should be in %q", rows[id], want)
			}
		}
	}},
	{"the batch that moved a document is deleted", func(c clerk) {
		c.ok(c.batch(c.table("A,F,0", "B,F,1"))...)
		c.ok("delete", c.ok(c.batch(c.table("A,F,0", "B,G,1", "C,G,2"), "--wait")...), "--yes")
		t, row := c.t, c.rows(7, 2, "--with", "family")["B"]
		knownbugs.Expect(t, "deleted-batch-takes-its-family-names", row[len(row)-1] != "G", fmt.Sprintf("the moved document has %q", row))
	}},
	{"the latest export comes again after a rerun and a deletion", func(c clerk) {
		latest, params := c.table("A,,3", "B,,1", "C,,2"), fileOf(c.t, "params", "second")
		c.ok(c.batch(c.table("A,,0", "B,,1"), "--wait")...)
		correction := c.ok(c.batch(c.table("A,,3", "B,,1"), "--changed-texts", "--wait")...)
		c.ok(c.batch(latest, "--wait")...)
		c.ok("rerun", "acme", "--function", c.function, "--params", params, "--wait")
		c.ok("delete", correction, "--yes", "--with-reruns")
		t, again := c.t, c.run(c.batch(latest, "--params", params, "--only-new", "--changed-texts")...)
		knownbugs.Expect(t, "export-is-refused-after-a-rerun-and-a-deletion", again.code == 6, again.stderr)
	}},
	{"a loose document gets a family that has no other member yet", func(c clerk) {
		c.function = fileOf(c.t, "whole.wasm", string(functiontest.Build(c.t, "capline/cmd/capline/testdata/whole")))
		c.ok(c.batch(c.table("A,,0", "B,F,1"))...)
		c.ok(c.batch(c.table("A,G,0"))...)
		c.exits(6, "famil", c.batch(c.table("C,G,2"))...)
	}},
	{"a run is to have its name", func(c clerk) {
		c.ok(c.batch(c.table("A,,0"), "--wait")...)
		other := c.ok("submit", c.table("B,,1"), "--matter", "zenith-1", "--name", "matter:acme", "--cap", "100%", "--no-combine", "--wait")
		c.exits(2, "both a job and a matter", "rerun", "acme", "--name", "zenith")
		c.exits(2, "both a job and a matter", "rerun", other, "--name", "acme")
		if rows := tableOf(c.t, c.ok("results", "matter:acme")); rows[0][0] != "A" {
			c.t.Errorf("the matter has the rows %q", rows)
		}
	}},
}
