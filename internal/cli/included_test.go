package cli

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/clustertest"
	"capline/internal/lab/long"
)

const tinyClassifier = "../inference/testdata/classify.model"

func proseOf(seed int) (text string) {
	for i := range 40 {
		sum := sha256.Sum256(fmt.Append(nil, seed, i))
		for _, b := range sum[:6] {
			text += string('a' + rune(b%26))
		}
		text += " "
	}
	return text
}

// withNotes returns the arguments that submit some rows with their column "note". change may be nil.
func withNotes(t *testing.T, from, to int, change func(row int, cells map[string]string), flags ...string) []string {
	var lines []byte
	for row := from; row < to; row++ {
		cells := map[string]string{"id": fmt.Sprint("D", row), "text": proseOf(row), "note": "Ann Lee <ann@example.com>", "family": ""}
		if change != nil {
			change(row, cells)
		}
		lines = append(append(lines, must.Get(json.Marshal(cells))...), '\n')
	}
	path := filepath.Join(t.TempDir(), "export.jsonl")
	noError(t, os.WriteFile(path, lines, 0o600))
	return slices.Concat([]string{path, "--model", tinyClassifier, "--cap", "40%", "--include-column", "note"}, flags)
}

func noteOf(changed int, note string) func(int, map[string]string) {
	return func(row int, cells map[string]string) {
		if row == changed {
			cells["note"] = note
		}
	}
}

func TestAnIncludedColumnGivesNoSecondBudgetAndIsPartOfItsRow(t *testing.T) {
	long.Test(t)
	t.Parallel()
	firm := newIdleCustomer(t)
	refused := func(args []string) { firm.run(exitHeld, append([]string{"submit"}, args...)...) }
	all := withNotes(t, 0, 30, nil)
	first := firm.submit(all...)
	if firm.submit(withNotes(t, 0, 30, nil)...).ID != first.ID {
		t.Error("the same command gave another job")
	}
	refused(all[:len(all)-2])
	refused(withNotes(t, 0, 30, func(row int, cells map[string]string) { cells["note"] = proseOf(1000 + row) }))
	refused(withNotes(t, 0, 30, noteOf(3, "Bo")))

	// A sent text is known in a column, also beside a blank text, and a sent column as a text. An address makes nothing known.
	refused(withNotes(t, 100, 130, noteOf(105, proseOf(7))))
	refused(withNotes(t, 100, 130, func(row int, cells map[string]string) {
		if row == 105 {
			cells["text"], cells["note"] = "", proseOf(7)
		}
	}))
	if second := firm.submit(withNotes(t, 100, 130, noteOf(105, proseOf(2000)))...); second.Documents != 30 {
		t.Errorf("%d of 30 new documents were sent", second.Documents)
	}
	third := withNotes(t, 2000, 2030, nil)
	refused(third[:len(third)-2])

	corrected := firm.submit(withNotes(t, 0, 30, noteOf(3, "Bo"), "--only-new")...)
	if corrected.Documents != 0 || corrected.Local != 1 {
		t.Errorf("for one changed column, %d were sent and %d ran here", corrected.Documents, corrected.Local)
	}
	firm.run(exitOK, "cancel", first.ID.String())
	if said := firm.run(exitUsage, "finish", first.ID.String(), withNotes(t, 0, 30, noteOf(3, "Bo"))[0]); !strings.Contains(said, `"D3" is not as it was`) {
		t.Errorf("finish with another column says %s", said)
	}
	if said := firm.run(exitUsage, "rerun", first.ID.String(), "--function", familyModule(t), "--no-families"); !strings.Contains(said, "takes_columns") {
		t.Errorf("a rerun with a module that reads no columns says %s", said)
	}
}

func TestAColumnThatHasAKeptTextIsKept(t *testing.T) {
	long.Test(t)
	t.Parallel()
	firm := newIdleCustomer(t)
	board := func(quoter int) func(int, map[string]string) {
		return func(row int, cells map[string]string) {
			if row < 20 {
				cells["family"] = "BOARD"
			}
			noteOf(quoter, "As she wrote: "+proseOf(4))(row, cells)
		}
	}
	if first := firm.submit(withNotes(t, 0, 45, board(30), "--large-families", "local")...); first.Local != 21 {
		t.Errorf("%d were kept", first.Local)
	}
	if later := firm.submit(withNotes(t, 100, 130, board(110), "--large-families", "local", "--only-new")...); later.Local != 1 {
		t.Errorf("of a later batch %d were kept", later.Local)
	}
	if again := firm.submit(withNotes(t, 0, 45, board(40), "--large-families", "local", "--fresh-budget")...); again.Local < 21 {
		t.Errorf("with a fresh budget %d were kept", again.Local)
	}
}

func TestAProgramsColumnsAreHeldToItsFunctionAndGiveNoSecondBudget(t *testing.T) {
	long.Test(t)
	t.Parallel()
	firm := newIdleCustomer(t)
	c := must.Get(client.New(strings.TrimSpace(firm.run(exitOK, "login", "--share")), client.Options{}))
	defer c.Close()
	model := must.Get(client.OpenModel(tinyClassifier))
	withModel := client.JobOptions{Cap: client.Percent(100), Module: model.Module, Data: model.Data, Function: model.Function}
	submit := func(options client.JobOptions, columnsOf func(row int) map[string]string) error {
		var groups [][]client.Document
		for row := range 10 {
			groups = append(groups, []client.Document{client.WithColumns(client.Document{ID: fmt.Sprint("D", row), Bytes: []byte(proseOf(row))}, columnsOf(row))})
		}
		in := client.InputOf(groups)
		_, err := c.Submit(t.Context(), must.Get(client.NewJob(t.TempDir(), in, options)), in, nil)
		return err
	}
	from := func(name string) func(int) map[string]string {
		return func(int) map[string]string { return map[string]string{"From": name} }
	}
	if err := submit(client.JobOptions{Cap: client.Percent(100)}, from("Ann")); !strings.Contains(fmt.Sprint(err), "takes_columns") {
		t.Errorf("the built-in says %v", err)
	}
	if err := submit(withModel, func(row int) map[string]string { return map[string]string{fmt.Sprint(row): ""} }); !strings.Contains(fmt.Sprint(err), "the same") {
		t.Errorf("with other columns in each document: %v", err)
	}
	noError(t, submit(withModel, from("Ann")))
	if err := submit(withModel, from("Bo")); err == nil {
		t.Error("other columns gave the documents a second budget")
	}
	firm.run(exitHeld, append([]string{"submit"}, withNotes(t, 0, 30, nil)...)...)
}

func TestAnEarlierReleasesJobIsNotTakenForOneWithColumns(t *testing.T) {
	long.Test(t)
	t.Parallel()
	firm, args := newIdleCustomer(t), withNotes(t, 0, 30, nil)
	firm.submitWith(clustertest.Release(t, "c84e5ac"), append(args[:len(args)-2:len(args)-2], "--no-families")...)
	firm.run(exitHeld, slices.Concat([]string{"submit", "--no-families"}, args)...)
}
