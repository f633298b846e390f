package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/childtest"
	"capline/internal/lab/porttest"
)

// needTool skips a test without a program on the PATH, or fails it if CAPLINE_REQUIRE_TOOLS is 1.
func needTool(t *testing.T, name string) {
	if _, err := exec.LookPath(name); err != nil && os.Getenv("CAPLINE_REQUIRE_TOOLS") == "1" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
}

// startPrometheus has one scrape every server. query returns the values of an expression now, as text.
func (e *estate) startPrometheus() (query func(expression string) []string) {
	configs, err := filepath.Glob(filepath.Join(e.running, "servers", "*", "config.json"))
	must(e.t, err)
	var targets []string
	for _, path := range configs {
		config, err := os.ReadFile(path)
		must(e.t, err)
		targets = append(targets, decode[struct{ Metrics string }](e.t, string(config)).Metrics)
	}
	addr := porttest.Clusters.Addrs(e.t, 1)[0]
	config := fmt.Sprintf("scrape_configs: [{job_name: capline, scrape_interval: 2s, static_configs: [{targets: ['%s']}]}]", strings.Join(targets, "','"))
	server := childtest.Command(e.t.Context(), "prometheus",
		"--config.file", fileOf(e.t, "prometheus.yml", config), "--storage.tsdb.path", e.t.TempDir(), "--web.listen-address", addr)
	must(e.t, server.Start())
	e.t.Cleanup(func() { _ = server.Wait() }) // The end of the test kills it.
	return func(expression string) (values []string) {
		reply, err := http.Get("http://" + addr + "/api/v1/query?query=" + url.QueryEscape(expression))
		if err != nil {
			return nil // It is starting.
		}
		body, err := io.ReadAll(reply.Body)
		must(e.t, err)
		must(e.t, reply.Body.Close())
		if reply.StatusCode == http.StatusBadRequest || reply.StatusCode == http.StatusUnprocessableEntity {
			e.t.Fatalf("%s gives %s", expression, body)
		}
		var answer struct {
			Data struct{ Result []struct{ Value [2]any } }
		}
		_ = json.Unmarshal(body, &answer) // It answers in plain text until it is ready.
		for _, series := range answer.Data.Result {
			values = append(values, fmt.Sprint(series.Value[1]))
		}
		return values
	}
}

func TestEveryQueryOfTheDashboardShowsARealCluster(t *testing.T) {
	t.Parallel()
	needTool(t, "prometheus")
	e := newEstate(t)
	query := e.startPrometheus()
	text, err := os.ReadFile("../../deploy/dashboard.json")
	must(t, err)
	dashboard := decode[struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}](t, strings.ReplaceAll(string(text), "$__rate_interval", "5m"))
	shown := map[string]string{}
	// look returns the first value of a panel, and notes each query that has given a number.
	look := func(title string) (first string) {
		for _, panel := range dashboard.Panels {
			for _, target := range panel.Targets {
				values := query(target.Expr)
				if len(values) > 0 && values[0] != "NaN" {
					shown[target.Expr] = values[0]
				}
				if panel.Title == title && len(values) > 0 {
					first = values[0]
				}
			}
		}
		return first
	}
	await := func(title string, holds func(string) bool) {
		t.Helper()
		eventually(t, func() (bool, any) {
			value := look(title)
			return holds(value), title + ": " + value
		})
	}
	is := func(want string) func(string) bool { return func(got string) bool { return got == want } }

	workers := e.addWorkers("w", 3)
	second := newPerson(t)
	second.start("worker", e.ok("invite", "twin"), "--cores", "1", "--normal-priority").awaitOutput()
	e.ok("owners", "merge", "w0", "twin")
	await("Owners online", is("3"))
	await("Machines online", is("4"))
	await("Servers down", is("0"))

	id := e.ok("submit", folderOf(t, numbered(0, 20_000)), "--cap", "100%", "--checks", "2", "--no-combine", "--cost", "50000")
	await("Jobs running", is("1"))
	await("Time left", func(value string) bool { return value != "" })
	workers[1].ok("worker", "pause") // Every group needs that owner.
	await("Jobs' progress", func(value string) bool {
		status := ask[jobStatus](e.person, "status", id)
		return status.Accepted > 0 && value == fmt.Sprint(float64(status.Accepted)/float64(status.Terms.Groups))
	})
	e.ok("cancel", id)
	await("Jobs' progress", is(""))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			if shown[target.Expr] == "" {
				t.Errorf("the panel %q never had a number for %s", panel.Title, target.Expr)
			}
		}
	}
}
