package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/job"
)

// givenTo returns how many groups of some jobs each of the owners was given.
func (p person) givenTo(owners []worker, jobs ...string) (groups []int) {
	for _, w := range owners {
		e := p.run(slices.Concat([]string{"given"}, jobs, []string{w.name})...)
		groups = append(groups, strings.Count(e.stdout, "\n")-1)
	}
	return groups
}

func TestEveryRunShowsTheExposureOverAllRunsEvenOnceTheLastIsDeleted(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	owners := p.addWorkers("o", 20)
	first := p.ok("submit", folderOf(t, numbered(0, 200)), "--group-size", "1", "--cap", "50%", "--no-combine", "--wait")
	alone := ask[jobStatus](p, "status", first).LargestExposure
	var last string
	for run := range 3 {
		last = p.ok("rerun", first, "--name", fmt.Sprint("run-", run), "--wait")
	}
	check := func(code int, more string) {
		t.Helper()
		largest := slices.Max(p.givenTo(owners, first))
		for _, j := range ask[struct{ Jobs []jobStatus }](p, "jobs").Jobs {
			if int(j.LargestExposure) != largest || j.LargestExposure <= alone || (len(j.Overruns) > 0) != (code == 8) {
				t.Errorf("an owner was given %d groups, and the list has %+v", largest, j)
			}
		}
		if text := p.ok("status", first); !strings.Contains(text, fmt.Sprintf(" %d groups (", largest)) || !strings.Contains(text, "over all 4 runs") {
			t.Errorf("an owner was given %d groups, and the status is\n%s", largest, text)
		}
		text := p.exits(code, "", "audit", first).stdout
		if !strings.Contains(text, fmt.Sprintf("in all 4 runs together is %d groups", largest)) || !strings.Contains(text, fmt.Sprintf("more than %d of 200 documents", largest)) || !strings.Contains(text, more) {
			t.Errorf("an owner was given %d groups, and the audit says\n%s", largest, text)
		}
		if top, err := clientOf(t, p.ok("login", "--share")).Exposures(t.Context(), decode[client.JobID](t, `"`+first+`"`), 1); err != nil || int(top.Exposures[0].Groups) != largest {
			t.Errorf("an owner was given %d groups, and the console is told %+v, %v", largest, top, err)
		}
	}
	check(0, "audited too")

	// One owner at a time is merged in, until they are over the cap in all runs. Then the run that shows it is deleted.
	for n := 1; slices.Max(p.givenTo(owners[:1], first)) <= 100; n++ {
		p.ok("owners", "merge", owners[0].name, owners[n].name)
	}
	check(8, "THE CAP WAS EXCEEDED")
	p.ok("delete", last, "--yes")
	check(8, "was deleted")
	exposed := p.ok(advised(t, p.exits(8, "more than the cap", "results", first).stderr, "status")...)
	if documents := strings.Count(exposed, "exhibit-"); documents != p.givenTo(owners[:1], first)[0] {
		t.Errorf("the status names %d documents:\n%s", documents, exposed)
	}
	preview := p.run("owners", "merge", owners[0].name, owners[19].name, "--dry-run", "--json").stdout
	p.ok("owners", "merge", owners[0].name, owners[19].name)
	if given := p.givenTo(owners[:1], first)[0]; len(regexp.MustCompile(fmt.Sprintf(`"exposure": ?%d,`, given)).FindAllString(preview, -1)) != 3 {
		t.Errorf("the merged owner was given %d groups, and the preview was\n%s", given, preview)
	}
	check(8, "THE CAP WAS EXCEEDED")
}

func TestAMatterInBatchesIsOneFigure(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	early := p.addWorkers("early", 6)
	submit := func(first int) string {
		return p.ok("submit", folderOf(t, numbered(first, 60)), "--group-size", "1", "--cap", "100%", "--no-combine", "--wait")
	}
	one := submit(0)
	again := p.ok("rerun", one, "--wait")
	for _, w := range early[:3] {
		w.ok("worker", "drain")
	}
	late := p.addWorkers("late", 3)
	two := submit(100)
	// Each of these enrollments has read only one of the batches.
	p.ok("owners", "merge", early[0].name, late[0].name)

	owners := slices.Concat(early, late)
	ofOne, ofTwo, ofBoth := p.givenTo(owners, one), p.givenTo(owners, two), p.givenTo(owners, one, again, two)
	for i := range owners {
		if ofBoth[i] != ofOne[i]+ofTwo[i] {
			t.Errorf("%s was given %d and %d documents, and %d of both", owners[i].name, ofOne[i], ofTwo[i], ofBoth[i])
		}
	}
	p.exits(0, fmt.Sprintf("in %d of the 120 groups, over 3 runs", ofBoth[0]), "given", one, two, early[0].name)
	matter := decode[struct {
		Exposure exposure
		Audits   []auditReport
	}](t, p.ok("audit", one, again, two, "--json"))
	if most := int64(slices.Max(ofBoth)); matter.Exposure.Most.Groups != most || matter.Exposure.Most.Documents != most || matter.Exposure.Of.Documents != 120 || len(matter.Audits) != 2 {
		t.Errorf("owners were given %v, and the audit gives %+v", ofBoth, matter.Exposure)
	}
	// All that were merged read every group between them, which shows only if they are one owner in both audits.
	p.ok("owners", "merge", early[0].name, early[1].name, early[2].name, late[1].name, late[2].name)
	want := fmt.Sprintf("together is %d groups", slices.Max(p.givenTo(owners, one, two)))
	if text := p.ok("audit", one, two); !strings.Contains(strings.Split(text, "\n")[0], want) {
		t.Errorf("the audit lacks %q:\n%s", want, text)
	}
	p.exits(2, "several jobs", "audit", one, two, "--owner", "1")
}

func TestPlansSayWhichRerunWillBeHeld(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	terms := []string{folderOf(t, numbered(0, 100)), "--group-size", "1", "--cap", "50%", "--no-combine"}
	plan := func(code int, runs string) job.RunsPlan {
		return decode[struct {
			AllRuns job.RunsPlan `json:"all_runs"`
		}](t, p.exits(code, "", append([]string{"plan", "--json", "--runs", runs}, terms...)...).stdout).AllRuns
	}
	p.addWorkers("o", plan(6, "3").OwnersMissing)
	eventually(t, func() (bool, any) { return p.run(append([]string{"plan", "--runs", "3"}, terms...)...).code == 0, nil })
	if room := plan(6, "4").RoomFor; room != 3 {
		t.Errorf("the fleet has room for %d runs", room)
	}
	first := p.ok(append([]string{"submit", "--wait"}, terms...)...)
	for run := 2; ; run++ {
		dry := p.run("rerun", first, "--dry-run", "--json")
		foreseen := decode[client.RerunPlan](t, dry.stdout)
		id := p.ok("rerun", first, "--name", fmt.Sprint("run-", run))
		status := p.awaitJob(id, func(s jobStatus) bool { return s.State != client.Running && s.Stored > 0 })
		if held := status.State == client.Held; held != (dry.code == 6) || held && run <= 3 || run > 20 {
			t.Fatalf("run %d was planned as %+v, and is %+v", run, foreseen, status)
		} else if held {
			p.exits(6, "one run at a time", "rerun", first, "--dry-run")
			p.addWorkers("more", foreseen.OwnersMissing)
			p.ok("status", id, "--follow")
			return
		}
	}
}

func TestWhatIsAdvisedForMissingLabelsGivesThem(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), numbered(0, 30)
	texts[7] = "a feast"
	input, module := folderOf(t, texts), fileOf(t, "hungry.wasm", string(functiontest.Build(t, "capline/cmd/capline/testdata/hungry")))
	submit := []string{"submit", input, "--cap", "100%", "--function", module, "--function-memory", "64"}
	opened := p.exits(0, "", submit...)
	id := strings.TrimSpace(opened.stdout)
	p.ok("cancel", id)
	p.exits(7, "cancelled", "status", id, "--follow")
	p.ok(advised(t, p.exits(7, "", advised(t, opened.stderr, "status")...).stderr, "results")...)

	p.addWorkers("owner", 6)
	rerun := advised(t, p.exits(1, "cannot go on", "resume", id).stderr, "rerun")
	second := strings.TrimSpace(p.exits(7, "failed on documents", append(rerun, "--wait")...).stdout)
	advice := p.exits(7, "Add --function", "results", second).stderr
	p.exits(7, "failed on documents", append(advised(t, advice, "rerun"), "--wait")...)
	p.ok(append(advised(t, advice, "finish", "PATH", input), "--function-memory", "256")...)

	// Nothing is missing now, however it is asked.
	p.exits(0, "Nothing was run", "rerun", second, "--failed", "--wait", "--name", "more")
	p.ok("rerun", second, "--failed", "--wait")
	p.ok("rerun", second, "--failed", "--dry-run")
	p.ok(append(rerun, "--wait")...)
	p.ok("status", second, "--follow")

	other := fileOf(t, "topics.wasm", string(functiontest.Example(t)))
	refusal := p.exits(6, "another function", "submit", input, "--cap", "100%", "--function", other).stderr
	if again := p.ok(append(advised(t, refusal, "rerun", "NEW.wasm", other), "--wait")...); p.ok("results", again) != p.ok("try", input, "--function", other) {
		t.Error("the labels differ from a local run's")
	}
}
