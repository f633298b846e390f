package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/proto/api"
)

func TestACustomerCannotReachAnothersJob(t *testing.T) {
	t.Parallel()
	operator := newCluster(t)
	alice, bob := operator.newCustomer("alice"), operator.newCustomer("bob")
	input := folderOf(t, documents(20))
	operator.addWorkers("owner", 4)
	finished := alice.ok("submit", input, "--cap", "100%", "--name", "done", "--wait")
	held := alice.ok("submit", input, "--cap", "25%", "--name", "held", "--fresh-budget")

	// Not even with the jobs' secrets.
	must(t, os.CopyFS(filepath.Join(bob.home, "jobs"), os.DirFS(filepath.Join(alice.home, "jobs"))))
	token, err := os.ReadFile(filepath.Join(bob.home, "customer.token"))
	must(t, err)
	c, err := client.New(string(token), client.Options{})
	must(t, err)
	defer c.Close()

	const unknown = "0123456789abcdef0123456789abcdef"
	for _, id := range []string{finished, held} {
		for _, args := range [][]string{{"status"}, {"results", "--partial"}, {"cancel"}, {"resume"}, {"audit"}, {"delete", "--yes"}} {
			theirs, nobodys := bob.exits(4, "", append(args, id)...), bob.exits(4, "", append(args, unknown)...)
			if theirs.stdout != "" || strings.ReplaceAll(theirs.stderr, id, unknown) != nobodys.stderr {
				t.Errorf("%s tells another's job from none: %+v against %+v", args[0], theirs, nobodys)
			}
			bob.exits(4, "", append(args, id[:8])...)
		}
		checkCallsFindNothing(t, c, id)
	}
	if jobs := ask[struct{ Jobs []jobStatus }](bob, "jobs").Jobs; len(jobs) > 0 {
		t.Errorf("bob sees %+v", jobs)
	}
	bob.exits(3, "operator", "jobs", "--operator")
	bob.exits(3, "operator", "invite", "friend", "--token", string(token))

	if status := ask[jobStatus](alice, "status", held); status.State != client.Held {
		t.Errorf("alice's job is now %s", status.State)
	}
	alice.ok("results", finished)
	alice.ok("audit", finished)
	if jobs := ask[struct{ Jobs []jobStatus }](operator, "jobs", "--operator").Jobs; len(jobs) != 2 {
		t.Errorf("the operator sees %d jobs", len(jobs))
	}
}

// checkCallsFindNothing makes the calls that commands make only after a first one has found the job.
func checkCallsFindNothing(t *testing.T, c *client.Client, text string) {
	id, err := client.ParseJobID(text)
	must(t, err)
	ctx, errs := t.Context(), map[string]error{}
	_, errs["transcript"] = c.Transcript(ctx, id)
	_, errs["records"] = api.Records.Call(ctx, c.Caller(), api.RecordsRequest{Job: id, To: 1})
	_, errs["results"] = api.Results.Call(ctx, c.Caller(), api.ResultsRequest{Job: id})
	_, errs["exposures"] = c.Exposures(ctx, id, 0)
	_, errs["resume"] = c.Resume(ctx, id, 1)
	for call, err := range errs {
		if client.CodeOf(err) != client.NotFound {
			t.Errorf("%s of another's job gave %v", call, err)
		}
	}
}

func TestAnOverrunNamesItsDocumentsAndTheJobGoesOnWithoutThatOwner(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	same, others := p.addWorkers("sock", 4), p.addWorkers("other", 10)
	for _, w := range others {
		w.ok("worker", "pause")
	}
	// 200 groups, a cap of 100 and a limit of 50: four enrollments read well over 100 between them, and then stall.
	input := folderOf(t, documents(200))
	id := p.ok("submit", input, "--group-size", "1", "--cap", "50%", "--merge-margin", "2", "--no-combine")
	p.awaitJob(id, func(s jobStatus) bool { return s.Reads == 200 })

	merge := []string{"owners", "merge", same[0].name, same[1].name, same[2].name, same[3].name}
	preview := ask[client.MergeReply](p, append(merge, "--dry-run")...)
	if text := p.ok(append(merge, "--dry-run")...); !strings.Contains(text, "OVER THE CAP") || len(ask[jobStatus](p, "status", id).Overruns) > 0 {
		t.Fatalf("the dry run should warn, and change nothing:\n%s", text)
	}
	if !ask[client.MergeReply](p, merge...).Acknowledged || !strings.Contains(p.ok("owners", "merges"), "acknowledged") {
		t.Fatal("the merge is not acknowledged")
	}

	status := ask[jobStatus](p, "status", id)
	if status.Hold != "overrun" || len(status.Overruns) != 1 || len(status.Overruns[0].Groups) != int(preview.Effects[0].Exposure) {
		t.Fatalf("the dry run said %+v, and the job is %+v", preview, status)
	}
	text := p.exits(6, "held", "status", id, "--follow", "--exposed").stdout
	local, err := client.OpenJob(filepath.Join(p.home, "jobs", id))
	must(t, err)
	for _, group := range status.Overruns[0].Groups {
		if want := documentID(int(local.InputGroup(group))); fmt.Sprint(status.Exposed[group]) != "["+want+"]" || !strings.Contains(text, want) {
			t.Fatalf("group %d should be %s, but is %v in\n%s", group, want, status.Exposed[group], text)
		}
	}
	colleague := withOnly(t, p.ok("login", "--share"))
	p.ok("deposit", id)
	if theirs := ask[jobStatus](colleague, "status", id); fmt.Sprint(theirs.Exposed) != fmt.Sprint(status.Exposed) {
		t.Errorf("the shared login alone names %v", theirs.Exposed)
	}

	p.exits(6, "notice", "resume", id, "--notice", fmt.Sprint(status.Notice+1))
	for _, w := range others {
		w.ok("worker", "resume")
	}
	p.ok("resume", id, "--notice", fmt.Sprint(status.Notice))
	results := p.exits(8, "more than the cap", "results", id, "--wait")
	p.exits(8, "more than the cap", "results", id, "--partial")
	p.exits(8, "more than the cap", "status", id, "--follow")
	p.exits(8, "the cap was exceeded", "audit", id)
	if strings.TrimSpace(results.stdout) != p.ok("try", input) {
		t.Errorf("the labels differ from a local run's:\n%s", results.stdout)
	}
	if end := ask[jobStatus](p, "status", id); end.Terms.Cap != 100 || end.LargestExposure != preview.Effects[0].Exposure || !end.Overruns[0].Acknowledged {
		t.Errorf("the cap, the exposure and the overrun should stand: %+v", end)
	}
}

func TestSuspensionCanBeUndoneAndRevocationCannot(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	firm := p.newCustomer("firm")
	p.ok("customers", "suspend", "firm")
	firm.exits(3, "suspended", "jobs")
	p.ok("customers", "unsuspend", "firm")
	firm.ok("jobs")
	p.ok("customers", "revoke", "firm")
	p.exits(1, "revoked", "customers", "unsuspend", "firm")
	firm.exits(3, "revoked", "jobs")
	p.exits(4, "nobody", "owners", "suspend", "nobody")
	p.exits(2, "number", "machines", "suspend", "first")

	workers := p.addWorkers("owner", 6)
	p.ok("owners", "suspend", workers[0].name)
	p.ok("machines", "revoke", fmt.Sprint(workers[1].status().Machine))
	id := p.ok("submit", folderOf(t, documents(200)), "--cap", "100%", "--wait")
	if status := ask[jobStatus](p, "status", id); status.Owners != 4 {
		t.Errorf("%d owners read the job, and only 4 may", status.Owners)
	}
	if owners := ask[struct{ Owners []client.Account }](p, "owners", "list").Owners; len(owners) != 6 || owners[0].Standing != client.Suspended {
		t.Errorf("the owners are %+v", owners)
	}
	machines := ask[struct{ Machines []client.Machine }](p, "machines", "list", "--owner", workers[1].name).Machines
	if len(machines) != 1 || machines[0].Standing != client.Revoked {
		t.Errorf("the machines are %+v", machines)
	}
	var hints string
	eventually(t, func() (bool, any) { // A busy machine moves the directory's lead, and a new leader has yet to hear from the workers.
		hints = p.ok("owners", "hints")
		return !strings.Contains(hints, "not heard from"), hints
	})
	if !strings.Contains(hints, "hidden addresses") || !strings.Contains(hints, "127.0.0.1") || strings.Contains(hints, workers[5].name) {
		t.Errorf("all workers come from one private address, as through a balancer, but the hints are:\n%s", hints)
	}
	workers[1].interrupt()
	workers[1].exits(3, "no longer take part", "worker")
}
