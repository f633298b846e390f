package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/client"
)

func mailOf(t *testing.T, documents int) string {
	return fileOf(t, "mail.jsonl", strings.Join(linesOf(numbered(0, documents)), "\n"))
}

func (p person) groupsGiven(id, owner string) []uint32 {
	return ask[client.Given](p, "given", id, owner).Groups
}

func (p person) expectUnread(id string, owners ...string) {
	p.t.Helper()
	for _, owner := range owners {
		if groups := p.groupsGiven(id, owner); len(groups) > 0 {
			p.t.Errorf("%s may not read, and was given %v", owner, groups)
		}
	}
}

func (p person) prints(code int, words string, args ...string) {
	p.t.Helper()
	if got := p.exits(code, "", args...); !strings.Contains(got.stdout, words) {
		p.t.Errorf("capline %s does not say %q:\n%s", strings.Join(args, " "), words, got.stdout)
	}
}

func TestPlansAndHoldsCountOnlyTheOwnersWhoMayRead(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("w", 6)
	firm, mail := p.newCustomer("firm"), mailOf(t, 60)
	with := func(command string, more ...string) []string {
		return append([]string{command, mail, "--cap", "100%", "--require", "NDA", "--exclude", "w0"}, more...)
	}
	firm.exits(2, `no owner has the tag "nda"`, with("submit")...)
	p.ok("invite", "Acme Corp", "--tag", "country:de")
	p.ok("owners", "tag", "nda", "w0", "w1", "w2", "w3")
	p.exits(2, "is not a tag", "owners", "tag", "nda,eu", "w4")
	p.exits(2, "no owner has the tag", "owners", "untag", "nba", "w1")
	p.exits(4, "no owner is named", "owners", "tag", "nda", "w4", "nobody")
	firm.exits(2, "no owner has the name", with("plan", "--exclude", "acme")...)
	firm.exits(2, "no owner has the name", with("submit", "--exclude", "")...)
	if got := fmt.Sprint(ask[struct{ Tags []client.TagCount }](firm, "readers").Tags); got != "[{country:de 0} {nda 4}]" {
		t.Errorf("the tags are %s", got)
	}

	firm.prints(6, "leaves out 3 owners", with("plan")...)
	id := firm.ok(with("submit")...)
	held := firm.awaitJob(id, func(s jobStatus) bool { return s.State == client.Held })
	if held.Reads > 0 || held.OwnersMissing != 1 || !strings.Contains(held.Reason, "tagged nda") {
		t.Fatalf("the job is %+v", held)
	}
	p.ok("owners", "tag", "nda", "w4")
	firm.awaitJob(id, archived)
	firm.expectUnread(id, "w0", "w5")
	firm.prints(0, "only owners tagged nda, but never owner number 1", "status", id)
	firm.prints(0, "The terms on who may read were kept", "audit", id)
}

func TestACustomerConfirmsAWholeNameAndLearnsNoOther(t *testing.T) {
	t.Parallel()
	p := newEstate(t)
	p.ok("invite", "Acme Corp", "ann@example.org", "M\u00fcller", "Zoe\u0308")
	firm := p.newCustomer("firm")
	firm.prints(0, "owner number 1", "readers", "Acme Corp")
	firm.prints(0, "owner number 3", "readers", "Mu\u0308ller")
	firm.prints(0, "owner number 4", "readers", "Zo\u00eb")
	firm.exits(2, "whole name", "readers", "Acme")
	id := firm.ok("submit", mailOf(t, 10), "--cap", "100%", "--exclude", "1", "--exclude", "number:2")
	for _, args := range [][]string{{"readers"}, {"readers", "2"}, {"status", id}, {"jobs"}, {"audit", id}, {"given", id, "2"}} {
		if got := firm.ok(append(args, "--json")...); strings.Contains(got, "Acme") || strings.Contains(got, "ann@") {
			t.Errorf("capline %s names a volunteer: %s", args[0], got)
		}
	}
	token, err := os.ReadFile(filepath.Join(p.founded, "servers", "operator.token"))
	must(t, err)
	p.prints(0, "never Acme Corp (number 1)", "status", id, "--token", strings.TrimSpace(string(token)))
}

func TestNoRepeatBatchOrRerunAdmitsMoreReadersByMistake(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	p.addWorkers("w", 5)
	submit := func(documents int, more ...string) []string {
		return append([]string{"submit", mailOf(t, documents), "--cap", "100%", "--no-combine", "--wait"}, more...)
	}
	first := p.ok(submit(40, "--exclude", "w0")...)
	if again := p.ok(submit(40, "--exclude", "number:1", "--exclude", "w0")...); again != first {
		t.Errorf("a repeat gives job %s", again)
	}
	p.exits(6, "was submitted with --exclude number:1", submit(40)...)
	p.exits(6, "Pass --exclude number:1", submit(40, "--fresh-budget")...)
	p.exits(6, "Pass --exclude number:1", submit(60, "--only-new", "--exclude", "w1")...)
	p.expectUnread(p.ok(submit(60, "--only-new", "--exclude", "w0")...), "w0")

	plain := p.ok("rerun", first, "--name", "plain", "--wait")
	p.ok("delete", p.ok("rerun", first, "--exclude", "w1", "--wait"), "--yes")
	if again := p.ok("rerun", first, "--name", "plain"); again != plain {
		t.Errorf("a repeated rerun gives job %s", again)
	}
	p.prints(0, "leaves out 2 owners", "rerun", first, "--dry-run")
	before := p.groupsGiven(first, "w1")
	last := p.ok("rerun", first, "--name", "last", "--wait")
	if got := ask[jobStatus](p, "status", last).Terms.Readers.Exclude.Len(); got != 2 || !slices.Equal(before, p.groupsGiven(last, "w1")) {
		t.Errorf("the run after a narrower one that was deleted excludes %d owners", got)
	}
	p.expectUnread(last, "w0")
	p.ok("audit", last)

	for _, j := range ask[struct{ Jobs []client.JobStatus }](p, "jobs").Jobs {
		if j.Rerun == nil {
			p.ok("delete", j.ID.String(), "--yes", "--with-reruns")
		}
	}
	p.exits(6, "Pass --exclude number:1", submit(80, "--only-new")...)
	p.ok(submit(80, "--only-new", "--wider-readers")...)
}

func TestTagsAndWhatAMergeShowedOfAnEndedJobOutlastARestore(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	e.addWorkers("w", 6)
	e.ok("invite", "rival", "stranger")
	e.ok("invite", "twin", "--tag", "nda")
	e.ok("owners", "tag", "nda", "w0", "w1", "w2", "rival")
	backup := e.backup()
	// Each of the three must read every group.
	id := e.ok("submit", batchFrom(t, 0), "--cap", "100%", "--no-combine", "--checks", "2", "--require", "nda", "--exclude", "rival")
	e.awaitJob(id, archived)
	e.ok("owners", "merge", "w0", "twin")
	e.ok("audit", id)
	e.prints(0, "FORBIDDEN READER", "owners", "merge", "w1", "rival", "--dry-run")
	e.ok("owners", "merge", "w1", "rival")
	e.ok("owners", "merge", "w2", "stranger")
	expectFindings := func() {
		t.Helper()
		e.prints(8, "AN OWNER WHO MAY NOT READ THE JOB", "audit", id) // It holds the cluster to the checkpoints of the earlier audits.
		status := decode[jobStatus](t, e.run("status", id, "--json").stdout)
		if o := status.Overruns; len(o) != 2 || !o[0].Forbidden || status.Names[o[0].Owner] != "w1" || status.Names[o[1].Owner] != "w2" || len(o[1].Groups) != int(status.Terms.Groups) {
			t.Errorf("the job reports %+v", o)
		}
		e.exits(8, "excluded or lacks a required tag", "results", id)
	}
	expectFindings()
	if list := e.ok("jobs"); !strings.Contains(list, "forbidden reader") || strings.Contains(list, "OVER") {
		t.Errorf("a job within its cap is listed as\n%s", list)
	}

	// By today's tags, each of the two merges would be judged the other way.
	e.ok("owners", "tag", "nda", "stranger", "w3", "w4")
	e.ok("owners", "untag", "nda", "twin")
	e.restoreAndWait(backup)
	expectFindings()
	e.ok("cluster", "vouch")
	later := e.ok("submit", batchFrom(t, 20), "--cap", "100%", "--no-combine", "--checks", "2", "--require", "nda", "--exclude", "rival")
	e.awaitJob(later, archived)
	e.expectUnread(later, "w0", "w1", "w5")
	e.ok("audit", later)
}

func TestAJobThatGoesOnAfterEveryDiskIsLostKeepsItsReaders(t *testing.T) {
	if testing.Short() {
		t.Skip("a restored cluster waits before it deals")
	}
	t.Parallel()
	e := newEstate(t)
	e.addWorkers("w", 6)
	e.ok("owners", "tag", "nda", "w0", "w1", "w2")
	id := e.ok("submit", batchFrom(t, 0), "--cap", "100%", "--no-combine", "--checks", "2", "--require", "nda", "--exclude", "w0")
	e.ok("owners", "untag", "nda", "w1")
	e.loseDisks()
	e.ok("owners", "tag", "nda", "w3", "w4")
	if status := e.awaitJob(id, archived); status.State != client.Finished {
		t.Errorf("the job is %+v", status)
	}
	e.expectUnread(id, "w0", "w1", "w5")
	e.ok("audit", id)
}
