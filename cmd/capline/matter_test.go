package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/customer/audit"
	"capline/internal/lab/functiontest"
)

func TestAMatterIsRunRevisedMendedExtendedAndAuditedUnderOneCap(t *testing.T) {
	t.Parallel()
	operator := newCluster(t)
	fleet, firm := operator.newLoggedFleet(20), operator.newCustomer("firm")
	texts := numbered(0, 600)
	texts[7] = "a feast"
	mail := folderOf(t, texts[:500])
	topics, hungry := fileOf(t, "topics.wasm", string(functiontest.Example(t))), fileOf(t, "hungry.wasm", string(functiontest.Build(t, "capline/cmd/capline/testdata/hungry")))

	first := firm.ok("submit", mail, "--name", "first", "--function", topics, "--cap", "70%", "--wait")
	if firm.ok("results", "first") != firm.ok("try", mail, "--function", topics) {
		t.Error("the first model's labels differ from a local run's")
	}
	firm.exits(6, "capline rerun", "submit", mail, "--function", hungry, "--cap", "70%")

	again := []string{"rerun", "first", "--name", "second", "--function", hungry, "--function-memory", "64", "--wait"}
	second := firm.exits(7, "failed on documents in 1 group", again...).stdout
	if firm.exits(7, "already", again...).stdout != second {
		t.Error("the same command made another run")
	}
	if rows := firm.exits(7, "exhibit-0007.txt", "results", "second").stdout; strings.Count(rows, ",read,") != 499 {
		t.Errorf("the second model's rows are\n%s", rows)
	}

	firm.exits(2, "same fields", "rerun", "second", "--failed", "--function", topics)
	mended := ask[jobStatus](firm, "rerun", "second", "--failed", "--name", "mended", "--function-memory", "256", "--wait")
	if mended.Accepted != 1 || mended.Skipped != 99 {
		t.Errorf("the mended run is %+v", mended)
	}
	if firm.ok("results", "mended") != firm.ok("try", mail, "--function", hungry) {
		t.Error("the completed labels differ from a local run's")
	}
	firm.exits(0, "Nothing was run", "rerun", "mended", "--failed")

	all := folderOf(t, texts)
	firm.exits(6, "500 of these 600", "submit", all, "--function", hungry, "--cap", "70%")
	batch := firm.ok("submit", all, "--only-new", "--name", "batch", "--function", hungry, "--cap", "70%", "--wait")
	if rows := firm.ok("results", "batch"); strings.Count(rows, ",read,") != 100 {
		t.Errorf("the batch's rows are\n%s", rows)
	}
	fleet.checkExposure(firm, batch)

	largest := fleet.checkExposure(firm, first)
	report := ask[audit.Report](firm, "audit", "mended")
	if report.Verdict != audit.Verified || !report.Rerun.Whole || int(report.LargestExposure()) != largest {
		t.Errorf("the largest owner was given %d groups, and the audit says %+v", largest, report.Recount)
	}
	if text := firm.ok("audit", "first"); !strings.Contains(text, fmt.Sprintf("in all 3 runs together is %d groups", largest)) {
		t.Errorf("the first run's audit does not count the others:\n%s", text)
	}
	bundle := func(job string) string {
		path := filepath.Join(t.TempDir(), job)
		firm.ok("audit", job, "--save", path)
		return path
	}
	text := newPerson(t).ok("audit", "--bundle", bundle("mended"), "--earlier-run", bundle("first"), "--earlier-run", bundle("second"))
	if !strings.Contains(text, fmt.Sprintf("in all 3 runs together is %d groups", largest)) {
		t.Errorf("an outside auditor reads\n%s", text)
	}

	leaked := ask[struct {
		Enrollments, Groups []int
		Documents           []string
	}](firm, "given", "first", "o3")
	if byNumber := strings.Fields(firm.ok("given", "mended", fmt.Sprint(leaked.Enrollments[0]))); len(leaked.Documents) != 5*len(leaked.Groups) || !slices.Equal(byNumber[1:], leaked.Documents) {
		t.Errorf("o3 was given %v, or by its number %v", leaked.Documents, byNumber)
	}
	firm.exits(4, "no owner", "given", "first", "nobody")
	operator.exits(4, "no job", "given", first, "o3")
}
