package main

import (
	"strings"
	"syscall"
	"testing"

	"capline/internal/lab/clustertest"
)

// The worker knows of no summons, quiet or first jobs. It is frozen until its placer has told it to write, and then must carry on.
func TestAWorkerOfTheLastReleaseWorksOnThroughWordsThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	release := clustertest.Release(t, "525c198")
	p := newPerson(t)
	servers := decode[struct{ Servers []localServer }](t, p.start("up", "--json", "--placers", "1").awaitOutput()).Servers
	owner := newPerson(t)
	owner.program = release
	var placer localServer
	for _, s := range servers {
		if strings.HasPrefix(s.Name, "placer") {
			placer = s
		}
	}
	old := worker{owner, owner.start("worker", p.ok("invite", "old"), "--cores", "1", "--normal-priority"), "old"}
	old.awaitOutput()
	p.addWorkers("new", 1)

	endless := p.ok("submit", folderOf(t, []string{strings.Repeat(documents(1)[0], 10_000)}), "--cap", "100%", "--no-combine", "--cost", "100000")
	old.awaitState("working")
	must(t, old.cmd.Process.Signal(syscall.SIGSTOP))
	t.Cleanup(func() { _ = old.cmd.Process.Signal(syscall.SIGCONT) }) // It may have ended.
	awaitMetric(t, placer.Metrics, "capline_placer_machines_missed_total [1-9]")
	must(t, old.cmd.Process.Signal(syscall.SIGCONT))
	p.ok("cancel", endless)
	old.awaitState("idle")

	const groups = 20
	id := ask[submitted](p, "submit", jsonlOf(t, linesOf(numbered(0, groups))), "--cap", "100%", "--docs-per-group", "1", "--no-combine", "--wait").ID.String()
	if status := ask[jobStatus](p, "status", id); status.Accepted != groups || status.Reads != 2*groups {
		t.Errorf("the job is %+v", status)
	}
	p.ok("audit", id)
	eventually(t, func() (bool, any) {
		done := old.status().Contributed
		return done.Tasks == groups && done.Failures == 0, done
	})
	if old.interrupt(); strings.Contains(old.stderr.String(), "upgrade") || strings.Contains(old.stderr.String(), "not asked for") {
		t.Errorf("the worker has taken something amiss:\n%s", &old.stderr)
	}
}
