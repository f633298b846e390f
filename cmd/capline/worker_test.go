package main

import (
	"os"
	"path/filepath"
	"testing"

	"capline/client"
	"capline/internal/worker/volunteer"
)

func TestAWorkerKeepsItsIdentitySettingsAndTotalsAcrossRestarts(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	w := p.addWorkers("owner", 4)[0]
	p.ok("submit", folderOf(t, numbered(0, 50)), "--cap", "100%", "--wait")

	// With four owners, each reads each of the 10 groups once.
	drained := ask[volunteer.Status](w.person, "worker", "drain")
	if w.wait() != 0 || drained.State != "stopped" || drained.Contributed.Tasks+drained.Contributed.Combines != 10 {
		t.Fatalf("after draining: %+v", drained)
	}

	w.process = w.start("worker", "--memory", "1GiB")
	w.awaitOutput()
	w.ok("worker", "pause")
	w.kill()
	w.wait()
	if status := w.status(); status.State != "stopped" {
		t.Fatalf("a killed worker is %s", status.State)
	}

	w.process = w.start("worker")
	w.awaitOutput()
	w.awaitState("paused")
	if now := w.status(); now.Machine != drained.Machine || now.Cores != 1 || now.Memory != 1<<30 || now.Contributed != drained.Contributed {
		t.Fatalf("it was %+v, and is now %+v", drained, now)
	}

	id := p.ok("submit", folderOf(t, numbered(50, 50)), "--cap", "100%")
	if stalled := p.awaitJob(id, func(s jobStatus) bool { return s.Accepted == 10 }); stalled.Owners > 3 {
		t.Fatalf("a paused worker took work: %+v", stalled)
	}
	w.ok("worker", "resume")
	p.ok("status", id, "--follow")
	if code := w.interrupt(); code != 0 {
		t.Errorf("an interrupted worker ended with code %d", code)
	}
}

func TestTwoWorkersCannotShareAFolder(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	w := p.addWorkers("owner", 1)[0]
	w.exits(1, "already running", "worker")
	w.ok("worker", "drain")
	w.exits(2, "another invitation", "worker", p.ok("invite", "someone-else"))
	if machines := ask[struct{ Machines []client.Machine }](p, "machines", "list").Machines; len(machines) != 1 {
		t.Errorf("the machines are %+v", machines)
	}
}

func TestAMachineOfASuspendedOwnerDoesNotClaimToHaveLeft(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	workers := p.addWorkers("owner", 2)
	back, revoked := workers[0].status().Owner, workers[1].status().Owner
	for _, w := range workers {
		w.interrupt()
	}
	p.ok("owners", "suspend", back)
	workers[0].exits(3, "has not heard that it left", "worker", "leave")
	p.ok("owners", "unsuspend", back)
	p.ok("owners", "revoke", revoked)
	for _, w := range workers {
		w.ok("worker", "leave")
	}
	for _, m := range ask[struct{ Machines []client.Machine }](p, "machines", "list").Machines {
		if m.Owner == back && m.Standing != "left" {
			t.Errorf("the cluster has %+v", m)
		}
	}
}

func TestLeavingErasesTheMachineHereAndAtTheCluster(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	workers := p.addWorkers("owner", 2)
	workers[1].interrupt()
	for _, w := range workers {
		if status := ask[volunteer.Status](w.person, "worker", "leave"); status.State != volunteer.Left || w.wait() != 0 {
			t.Errorf("after leaving: %+v, with code %d", status, w.wait())
		}
		if _, err := os.Stat(filepath.Join(w.home, "worker", "worker.json")); err == nil {
			t.Error("the identity is still on disk")
		}
		w.exits(4, "INVITATION", "worker")
		w.exits(4, "INVITATION", "worker", "status")
	}
	for _, m := range ask[struct{ Machines []client.Machine }](p, "machines", "list").Machines {
		if m.Standing != "left" {
			t.Errorf("the cluster has %+v", m)
		}
	}
}

func TestABadStartSaysWhatToDoAndDoesNotSpoilTheFolder(t *testing.T) {
	t.Parallel()
	p, owner := newCluster(t), newPerson(t)
	good, revoked := p.ok("invite", "good"), p.ok("invite", "revoked")
	p.ok("owners", "revoke", "revoked")

	owner.exits(4, "INVITATION", "worker")
	owner.exits(2, "--help", "worker", "stauts")
	owner.exits(2, "--cores", "worker", good, "--cores", "0")
	owner.exits(2, "at least", "worker", good, "--memory", "4")
	owner.exits(3, "", "worker", good[:len(good)-9])
	owner.exits(3, "invitation", "worker", p.ok("invite", "--role", "customer", "firm"))
	owner.exits(3, "revoked", "worker", revoked)
	owner.exits(2, "capline worker", "login", good)
	owner.start("worker", good).awaitOutput()
	if status := ask[volunteer.Status](owner, "worker", "status"); status.Owner != "good" {
		t.Errorf("the worker is %+v", status)
	}
}

func TestADrainOfAPausedWorkerSaysWhatItWaitsFor(t *testing.T) {
	t.Parallel()
	w := newCluster(t).addWorkers("owner", 1)[0]
	w.ok("worker", "pause")
	w.exits(0, "capline worker resume", "worker", "drain")
}
