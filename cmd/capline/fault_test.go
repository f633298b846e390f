package main

import (
	"os"
	"strings"
	"testing"
)

func TestAWaitingCustomerGetsTheRightLabelsThoughServersAndWorkersDie(t *testing.T) {
	t.Parallel()
	p := newPerson(t)
	type server struct {
		Name string
		PID  int
	}
	servers := decode[struct{ Servers []server }](t, p.start("up", "--json").awaitOutput()).Servers
	workers := p.addWorkers("owner", 4)

	// The job takes all four owners, so it cannot finish before the faults are over.
	workers[3].ok("worker", "pause")
	const groups = 3000
	input := []string{folderOf(t, documents(groups)), "--group-size", "1", "--cost", "2000"}
	waiting := p.start(append([]string{"submit", "--cap", "100%", "--wait"}, input...)...)
	id := strings.TrimSpace(waiting.awaitOutput())
	p.awaitJob(id, func(s jobStatus) bool { return s.Reads > 100 })

	for _, s := range servers {
		if s.Name == "ledger-1" || s.Name == "placer-1" {
			process, err := os.FindProcess(s.PID)
			must(t, err)
			must(t, process.Kill())
		}
	}
	for _, w := range workers[:3] {
		w.kill()
		w.wait()
		w.start("worker").awaitOutput()
	}
	workers[3].ok("worker", "resume")

	if code := waiting.wait(); code != 0 {
		t.Fatalf("submit --wait ended with code %d", code)
	}
	if p.ok("results", id) != p.ok(append([]string{"try"}, input...)...) {
		t.Error("the labels differ from a local run's")
	}
	if status := ask[jobStatus](p, "status", id); status.Reads != 4*groups {
		t.Errorf("%d reads, where a clean run has %d", status.Reads, 4*groups)
	}
}
