package main

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestAFamilyOverTheCapIsRefusedSplitKeptOrAccepted(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("owner", 8)
	table := "id,family,text\n"
	for i, text := range numbered(0, 100) {
		table += fmt.Sprintf("%s,%s,%s\n", documentID(i), map[bool]string{true: "BIG"}[i >= 40], text)
	}
	input := fileOf(t, "mail.csv", table)
	terms := []string{input, "--cap", "50%", "--no-combine"}
	for _, command := range []string{"plan", "submit"} {
		p.exits(6, `family "BIG", from document "exhibit-0040.txt": 60 documents (60%`, append([]string{command}, terms...)...)
	}
	sorted := func(rows string) []string { return slices.Sorted(strings.SplitSeq(rows, "\n")) }
	wantRows, wantSummary := sorted(p.ok("try", input)), ask[summaryReport](p, "try", input, "--summary")

	wants := map[string]struct{ sent, most int64 }{"accept": {100, 75}, "split": {100, 50}, "local": {40, 20}}
	for _, choice := range []string{"accept", "split", "local"} { // Once the family has been kept, no later job sends it.
		want, args := wants[choice], append([]string{"--large-families", choice}, terms...)
		planned := ask[struct{ Exposure exposure }](p, append([]string{"plan"}, args...)...).Exposure
		job := ask[submitted](p, append([]string{"submit", "--wait", "--fresh-budget"}, args...)...)
		if job.Exposure != planned || planned.Of.Documents != want.sent || planned.Most.Documents != want.most || planned.Most.Bytes == 0 {
			t.Errorf("%s: planned %+v, submitted %+v", choice, planned, job.Exposure)
		}
		id := job.ID.String()
		if rows, summary := sorted(p.ok("results", id)), ask[summaryReport](p, "results", id, "--summary"); !slices.Equal(rows, wantRows) || !reflect.DeepEqual(summary, wantSummary) {
			t.Errorf("%s: got %+v and the rows %q", choice, summary, rows)
		}
		audited := ask[struct{ Exposure exposure }](p, "audit", id).Exposure
		if most := audited.Most; audited.Of != planned.Of || most.Groups != int64(job.LargestExposure) || most.Documents > want.most ||
			most.Bytes == 0 || most.Bytes > planned.Most.Bytes || (most.Documents >= 60) != (choice == "accept") {
			t.Errorf("%s: the audit gives %+v", choice, audited)
		}
	}
}

func TestASmallSampleWithSmallFamiliesIsPlanned(t *testing.T) {
	t.Parallel()
	table := "id,family,text\n"
	for i, text := range numbered(0, 500) {
		table += fmt.Sprintf("%d,%s,%s\n", i, map[bool]string{true: "F"}[i < 4], text)
	}
	plan := ask[submitted](newPerson(t), "plan", fileOf(t, "mail.csv", table), "--owners", "5000")
	if plan.Terms.Cap != 2 || plan.Exposure.Most.Documents != 5 {
		t.Errorf("the plan is %+v", plan)
	}
}
