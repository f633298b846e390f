package main

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

// metrics scrapes every server, and returns the largest value of each series.
func (e *estate) metrics() map[string]float64 {
	configs, err := filepath.Glob(filepath.Join(e.running, "servers", "*", "config.json"))
	must(e.t, err)
	values := map[string]float64{}
	for _, path := range configs {
		config, err := os.ReadFile(path)
		must(e.t, err)
		reply, err := http.Get("http://" + decode[struct{ Metrics string }](e.t, string(config)).Metrics + "/metrics")
		must(e.t, err)
		text, err := io.ReadAll(reply.Body)
		must(e.t, err)
		must(e.t, reply.Body.Close())
		for _, series := range regexp.MustCompile(`(?m)^(capline_\S+) (\S+)$`).FindAllStringSubmatch(string(text), -1) {
			value, err := strconv.ParseFloat(series[2], 64)
			must(e.t, err)
			values[series[1]] = max(values[series[1]], value)
		}
	}
	return values
}

func (e *estate) awaitMetric(series string, want float64) {
	e.t.Helper()
	eventually(e.t, func() (bool, any) {
		got, exported := e.metrics()[series]
		return exported && got == want, fmt.Sprint(series, " ", got)
	})
}

func (p person) directoryTerm() uint64 {
	p.t.Helper()
	health := decode[layout.Health](p.t, p.wholeStatus("--json"))
	leading, _ := health.Replica(health.Leader(layout.Directory), layout.Directory)
	return leading.Term
}

// underOneLeader looks again if the directory's lead has moved meanwhile, as it does on a busy machine.
// What a leader has heard from machines is not passed on to the next.
func (p person) underOneLeader(look func()) {
	p.t.Helper()
	eventually(p.t, func() (bool, any) {
		before := p.directoryTerm()
		look()
		return p.directoryTerm() == before, "another leader"
	})
}

func TestMetricsShowWhatTheAlertsAskAbout(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	e.addWorkers("w", 4)
	e.awaitJob(e.ok("submit", folderOf(t, numbered(0, 40)), "--cap", "75%", "--no-combine", "--merge-margin", "1"), archived)
	e.awaitMetric(`capline_ledger_jobs{condition="over_cap"}`, 0)
	var results uint64
	for _, owner := range ask[struct{ Owners []client.Account }](e.person, "owners", "list").Owners {
		results += owner.Results
	}
	if status := ask[struct{ Jobs []jobStatus }](e.person, "jobs").Jobs[0]; results < 2*uint64(status.Accepted) || results > status.Grants {
		t.Errorf("the owners have %d results, of %d grants for %d groups", results, status.Grants, status.Accepted)
	}

	e.ok("submit", folderOf(t, numbered(40, 100)), "--cap", "10%")
	e.awaitMetric(`capline_ledger_jobs{condition="held"}`, 1)
	e.ok("owners", "merge", "w0", "w1", "w2", "w3")
	e.awaitMetric(`capline_ledger_jobs{condition="over_cap"}`, 1)
	e.awaitMetric("capline_ledger_last_backup_timestamp_seconds", 0)
	e.backup()
	e.ok("customers", "quota", "default", "--stored", "1KiB")
	metrics, now := e.metrics(), float64(time.Now().Unix())
	for series, want := range map[string][2]float64{
		"capline_ledger_last_backup_timestamp_seconds":                       {now - 3600, now},
		"capline_ledger_certificate_expiry_timestamp_seconds":                {now + 20*3600, now + 25*3600},
		"capline_placer_certificate_expiry_timestamp_seconds":                {now + 20*3600, now + 25*3600},
		`capline_ledger_quota_used_ratio{customer="default",quota="stored"}`: {1, math.MaxFloat64},
	} {
		if got := metrics[series]; got < want[0] || got > want[1] {
			t.Errorf("%s is %v, and not within %v", series, got, want)
		}
	}

	rules, err := os.ReadFile("../../deploy/alerts.yml")
	must(t, err)
	for _, series := range regexp.MustCompile(`capline_(ledger|placer)_\w+(\{.*?\})?`).FindAllString(string(rules), -1) {
		if !strings.Contains(fmt.Sprint(metrics), series) {
			t.Errorf("an alert asks for %s, which no server exports", series)
		}
	}
	if alerts, actions := strings.Count(string(rules), "- alert:"), strings.Count(string(rules), " action: "); alerts != actions {
		t.Errorf("of %d alerts, %d say what to do", alerts, actions)
	}
}

func TestWorkersOfTheLastReleaseAreCountedAndNotCountedOn(t *testing.T) {
	t.Parallel()
	operator := newPerson(t)
	operator.program = clustertest.Release(t, fourthRelease)
	e := operator.foundEstate()
	workers := e.addWorkers("w", 4)
	plan := []string{"plan", "--groups", "20", "--cap", "100%"}
	e.ok(plan...)

	stopAll(workers)
	e.upgrade()
	for i := range workers {
		workers[i].process = workers[i].start("worker")
	}
	var status, listed string
	var planned exit
	e.underOneLeader(func() {
		e.awaitMetric("capline_ledger_machines_outdated", 4)
		status, listed, planned = e.wholeStatus(), e.ok("machines", "list", "--owner", "w2"), e.run(plan...)
	})
	if planned.code != 6 || !strings.Contains(planned.stderr, "would be held") {
		t.Errorf("the plan is %+v", planned)
	}
	for said, want := range map[string]string{
		status:         "earlier release: 4 machines",
		listed:         "outdated, and turned away",
		planned.stdout: "leaves out 4 owners",
		strconv.Itoa(workers[0].interrupt()) + workers[0].stderr.String(): "upgrade capline",
	} {
		if !strings.Contains(said, want) {
			t.Errorf("%q is missing from:\n%s", want, said)
		}
	}

	stopAll(workers)
	for _, w := range workers {
		w.program = ""
		w.start("worker")
	}
	// A new leader counts no machine as outdated before it has heard from any, so the count cannot be what is waited for.
	var machines []client.Machine
	eventually(t, func() (bool, any) {
		machines = ask[struct{ Machines []client.Machine }](e.person, "machines", "list").Machines
		return !slices.ContainsFunc(machines, func(m client.Machine) bool { return !m.Online }), machines
	})
	if outdated, exported := e.metrics()["capline_ledger_machines_outdated"]; outdated != 0 || !exported {
		t.Errorf("every machine is online, and %v are counted as outdated", outdated)
	}
	e.ok(plan...)
	for _, m := range machines {
		if m.Version == "" || !strings.Contains(e.ok("--version"), m.Version) {
			t.Errorf("an upgraded machine is listed as %+v", m)
		}
	}
}

func TestMachinesAndCustomersOutliveThePlacerInTheirTokens(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	token, err := api.ParseToken(e.ok("invite", "probe"))
	must(t, err)
	first, added := newMeteredLink(t, token.Addrs[0]), token.Addrs[1]
	first.allowance.Store(math.MaxInt64)
	customer := e.newCustomer("firm", "--addr", first.addr)
	var workers []worker
	for _, name := range []string{"a", "b"} {
		owner := newPerson(t)
		workers = append(workers, worker{owner, owner.start("worker", e.ok("invite", name, "--addr", first.addr), "--cores", "1", "--normal-priority"), name})
		workers[len(workers)-1].awaitOutput()
		workers[len(workers)-1].awaitState("idle")
	}

	ledger := decode[layout.Health](t, e.wholeStatus("--json")).Nodes[0].Addr
	e.exits(5, "no placer of this cluster", "cluster", "add-placer", ledger, "--config", e.config())
	e.ok("cluster", "add-placer", added, "--config", e.config())
	id := customer.ok("submit", folderOf(t, numbered(0, 10)), "--cap", "100%", "--no-combine", "--wait")
	awaitSaved := func(w worker, want bool) {
		eventually(t, func() (bool, any) {
			saved, err := os.ReadFile(filepath.Join(w.home, "worker", "worker.json"))
			return err == nil && strings.Contains(string(saved), added) == want, err
		})
	}
	for _, w := range workers {
		awaitSaved(w, true)
	}

	// One worker loses its placer while it runs, and the other while it is stopped.
	workers[0].interrupt()
	first.allowance.Store(0)
	workers[0].start("worker")
	customer.ok("rerun", id, "--wait")

	first.allowance.Store(math.MaxInt64)
	e.restoreAndWait(e.backup())
	e.ok("cluster", "remove-placer", added, "--config", filepath.Join(e.running, "servers", "ledger-1"))
	awaitSaved(workers[1], false)
	eventually(t, func() (bool, any) { return workers[1].status().Placer == first.addr, nil })
}

func TestTheMetricsCountAnOverrunThatOnlyADeletedRunShows(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	e.addWorkers("early", 5)
	first := e.ok("submit", folderOf(t, numbered(0, 40)), "--group-size", "1", "--cap", "75%", "--no-combine", "--wait")
	e.ok("owners", "suspend", "early0", "early1", "early2", "early3", "early4")
	e.addWorkers("late", 5)
	e.ok("delete", e.ok("rerun", first, "--cost", "2", "--wait"), "--yes")
	e.ok("owners", "merge", "late0", "late1", "late2", "late3", "late4")
	e.awaitMetric(`capline_ledger_jobs{condition="over_cap"}`, 1)
	e.awaitMetric(`capline_ledger_job_groups_over_cap{id="`+first+`"}`, 10)
}
