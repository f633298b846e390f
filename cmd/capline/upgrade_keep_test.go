package main

import (
	"archive/zip"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/worker/volunteer"
)

var release = flag.String("release", "", "keep what this code stores in testdata, under this name")

// keep uses a new cluster for a while, and zips up the keepsake. It never replaces a release's file.
func keep(t *testing.T, path string) {
	k := keepsake{t, t.TempDir(), filepath.Base(path)}
	operator, customer := k.person("operator"), k.person("customer")
	operator.ok("init", k.path("servers"), "--ledgers", keptLedgers, "--placers", keptPlacer, "--blobs", k.path("blobs"))
	token, err := os.ReadFile(k.path("servers", "operator.token"))
	must(t, err)
	cluster := k.up(k.root)
	operator.ok("login", strings.TrimSpace(string(token)))
	customer.ok("login", operator.ok("invite", "--role", "customer", "firm"))
	must(t, os.Mkdir(k.path("said"), 0o700))

	early, late := operator.addWorkers("early", earlyOwners), operator.addWorkers("late", lateOwners)
	k.keepEndedJob()
	var invitations, names []string
	for _, w := range late {
		w.ok("worker", "drain")
	}
	// Each late owner is invited again, so an unused invitation and a merge have to last too.
	for _, w := range late {
		invitations = append(invitations, operator.ok("invite", w.name+"-again"))
		operator.ok("owners", "merge", w.name, w.name+"-again")
	}
	operator.ok("invite", "away", "gone")
	operator.ok("owners", "suspend", "away")
	operator.ok("owners", "revoke", "gone")
	k.keepRunningJob()
	for _, w := range early {
		k.say(w.name, workOf(ask[volunteer.Status](w.person, "worker", "drain")))
		w.wait()
		must(t, os.CopyFS(k.person(w.name).home, os.DirFS(w.home)))
		names = append(names, w.name)
	}
	k.say("invitations", strings.Join(invitations, "\n"))
	k.say("volunteers", strings.Join(names, "\n"))
	k.say("owners", ownersOf(operator))
	k.say("halfway-labels", customer.ok("results", "halfway", "--partial"))
	customer.ok("audit", "halfway")
	operator.ok("backup", k.path("backup"), "--config", k.path("servers", "ledger-1"))
	cluster.interrupt()
	k.pack(path)
}

func (k keepsake) keepEndedJob() {
	customer := k.person("customer")
	id := customer.ok("submit", folderOf(k.t, documents(40)), "--name", "ended", "--cap", "100%")
	customer.awaitJob(id, func(s jobStatus) bool { return s.Archived })
	k.say("ended-labels", customer.ok("results", id))
	k.say("ended-summary", customer.ok("results", id, "--summary", "--json"))
	customer.ok("audit", id, "--save", k.path("said", "bundle"))
}

func (k keepsake) keepRunningJob() {
	customer, input := k.person("customer"), folderOf(k.t, documents(keptGroups))
	k.say("all-labels", customer.ok("try", input))
	id := customer.ok("submit", input, "--name", "halfway", "--fresh-budget", "--docs-per-group", "1", "--cap", "50%", "--merge-margin", "1")
	customer.awaitJob(id, func(s jobStatus) bool { return s.Reads == earlyOwners*keptCap })
}

func ownersOf(operator person) (text string) {
	for _, owner := range ask[struct{ Owners []client.Account }](operator, "owners", "list").Owners {
		text += fmt.Sprintln(owner.Name, owner.Standing, owner.Machines, owner.MergedInto)
	}
	return text
}

func workOf(s volunteer.Status) string {
	return fmt.Sprintf("machine %d of %s, on %d core, did %d tasks and %d combines", s.Machine, s.Owner, s.Cores, s.Contributed.Tasks, s.Contributed.Combines)
}

func (k keepsake) say(name, text string) {
	must(k.t, os.WriteFile(k.path("said", name), []byte(text), 0o600))
}

func (k keepsake) pack(path string) {
	logs, err := filepath.Glob(k.path("*.log"))
	must(k.t, err)
	for _, log := range logs {
		must(k.t, os.Remove(log))
	}
	k.rewriteConfigs(filepath.ToSlash(k.root), rootMark)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	must(k.t, err)
	archive := zip.NewWriter(file)
	must(k.t, archive.AddFS(os.DirFS(k.root)))
	must(k.t, archive.Close())
	must(k.t, file.Close())
}
