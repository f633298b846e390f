package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

func TestTheSameTextsInAnotherFormatAreTheSameJob(t *testing.T) {
	t.Parallel()
	p, texts, table := newCluster(t), numbered(0, 20), "id,text\r\n"
	for i := range texts {
		texts[i] = "Dear team,\r\n" + texts[i] + "\r\n"
		table += fmt.Sprintf("%s,\"%s\"\r\n", documentID(i), texts[i])
	}
	id := p.ok("submit", jsonlOf(t, linesOf(texts)), "--cap", "100%")
	if again := p.ok("submit", fileOf(t, "mail.csv", table), "--cap", "100%"); again != id {
		t.Errorf("after %s came %s", id, again)
	}
	if again := p.ok("submit", folderOf(t, texts), "--cap", "100%", "--no-families"); again != id {
		t.Errorf("with a flag that changes no group, after %s came %s", id, again)
	}
	p.exits(6, "other families", "submit", exportOf(t, texts, firstAreKin(2)), "--cap", "100%")
	p.exits(6, "other terms", "submit", folderOf(t, texts), "--cap", "100%", "--weight", "2")
}

func TestBatchesOfAGrowingExportGiveEachDocumentOneRow(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 300)
	texts[45] = texts[35]
	var results []string
	for _, want := range []submitted{{Documents: 10, Local: 30}, {Documents: 9, Local: 1, Known: 40}, {Documents: 250, Known: 50}} {
		input := exportOf(t, texts[:want.Documents+want.Local+want.Known], firstAreKin(30))
		got := ask[submitted](p, "submit", input, "--cap", "50%", "--large-families", "local", "--only-new")
		if got.Documents != want.Documents || got.Local != want.Local || got.Known != want.Known {
			t.Fatalf("a batch sent %d, kept %d and left out %d", got.Documents, got.Local, got.Known)
		}
		results = append(results, got.ID.String())
	}
	if rows := tableOf(t, p.ok(append([]string{"results", "--partial"}, results...)...)); len(rows) != 300 {
		t.Errorf("the matter has %d rows", len(rows))
	}
}

func TestALaterBatchShowsTheFunctionEachFamilyWhole(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 16)
	module := fileOf(t, "kin.wasm", string(functiontest.Build(t, "capline/cmd/capline/testdata/kin")))
	texts[11] = texts[5]
	familyOf := func(row int) string {
		return map[int]string{0: "late", 1: "late", 12: "late", 10: "copy", 11: "copy"}[row]
	}
	submit := func(n int) string {
		return p.ok("submit", exportOf(t, texts[:n], familyOf), "--cap", "100%", "--function", module, "--only-new")
	}
	submit(10)
	var got []string
	for _, row := range tableOf(t, p.ok("results", submit(16), "--partial")) {
		got = append(got, row[0][10:12]+":"+row[1])
	}
	if want := []string{"13:", "14:", "15:", "10:one of 2", "11:one of 2", "12:one of 3"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestABatchThatWasCancelledUnreadIsSentAgain(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 40)
	first, all := p.ok("submit", folderOf(t, texts[:20]), "--cap", "100%"), []string{"submit", folderOf(t, texts), "--cap", "100%"}
	second := p.ok(append(all, "--only-new")...)
	p.exits(6, "already sent all", all...)
	p.ok("cancel", first)
	p.exits(6, "--only-new sends just the other 20", all...)
	if rows := tableOf(t, p.ok("results", "--partial", second, p.ok(append(all, "--only-new")...))); len(rows) != 40 {
		t.Errorf("the live jobs have %d rows", len(rows))
	}
}

func TestDocumentsThatWereSentTwiceCountOnceInAMatter(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 30)
	p.addWorkers("owner", 2)
	submit := func(texts []string) string {
		return p.ok("submit", folderOf(t, texts), "--cap", "100%", "--no-combine", "--fresh-budget", "--wait")
	}
	one, two := submit(texts[:20]), submit(texts[10:])
	if e := ask[struct{ Exposure exposure }](p, "audit", one, two).Exposure; e.Of.Documents != 30 || e.Most.Documents != 30 || e.Most.Bytes != int64(len(strings.Join(texts, ""))) {
		t.Errorf("the exposure is %+v", e)
	}
	p.exits(0, "was given 30 documents", "given", one, two, "owner0")
}

func TestAFamilyThatWasKeptStaysKeptAfterItsJobEndsUnread(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 200)
	first := p.ok("submit", exportOf(t, texts[:40], firstAreKin(30)), "--cap", "50%", "--large-families", "local")
	p.ok("cancel", first)
	keepers := []string{"--send-kept", first}
	submit := []string{"submit", exportOf(t, texts, firstAreKin(30)), "--cap", "50%", "--only-new"}
	for _, who := range []person{p, p, loggedIn(t, p.ok("login", "--share"))} {
		got := ask[submitted](who, submit...)
		keepers = append(keepers, "--send-kept", got.ID.String())
		if who.ok("cancel", got.ID.String()); got.Local != 30 || got.Documents != 170 {
			t.Errorf("it sent %d and kept %d", got.Documents, got.Local)
		}
	}
	if got := ask[submitted](p, append(submit, keepers...)...); got.Documents != 200 {
		t.Errorf("told to send the family, it sent %d", got.Documents)
	}
}
