package console

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"capline/client"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/layout"
)

func until(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (s *scene) startAll(t *testing.T) {
	for _, p := range s.cluster.Processes() {
		ok(0, p.Start())(t)
	}
	ok(0, s.cluster.WaitReady(t.Context()))(t)
}

func (s *scene) killLedgers() {
	for _, p := range s.cluster.Ledgers {
		p.Kill()
	}
}

// takeAway moves a folder aside, and returns what puts it back.
func takeAway(t *testing.T, folder string) func() {
	ok(0, os.Rename(folder, folder+"-away"))(t)
	return func() { ok(0, os.Rename(folder+"-away", folder))(t) }
}

func whatCannotBeReadIsUnknown(t *testing.T, s *scene) {
	// A job that was archived later would make a new folder in place of the one that is taken away.
	until(t, "every job that has ended is archived", func() bool {
		return !slices.ContainsFunc(ok(s.operator.Jobs(t.Context()))(t), func(j client.JobStatus) bool { return j.State.Ended() && !j.Archived })
	})
	// What a merge does to an archived job is known only from the archive.
	ok(s.operator.Merge(t.Context(), "north", "Household-0001"))(t)
	s.killLedgers()
	clustertest.DropCopies(t, filepath.Join(s.cluster.Ledgers[0].DataDir, "..", ".."))
	defer takeAway(t, filepath.Join(s.blobs, "archives"))()
	s.startAll(t)

	b := newBrowser(t, desktop)
	b.do(chromedp.Navigate(s.url))
	b.logIn(s.alice.Encode())
	b.shows("unknown", "Over the cap\nunknown", "In doubt\nunknown", "Held\n2", "1 job cannot be read")
	v := s.visit(t)
	for _, got := range []answer{v.logIn(s.alice.Encode()), v.get("/jobs/" + s.finished.String())} {
		if strings.Contains(got.body, "archives/") || !strings.Contains(got.body, "tell the cluster's operator") {
			t.Errorf("at %s a customer is told:\n%s", got.path, got.body)
		}
	}
}

func anOutageIsExplained(t *testing.T, s *scene) {
	const advice = "capline cluster status --config"
	watcher, b := newBrowser(t, phone), newBrowser(t, phone)
	watcher.do(chromedp.Navigate(s.url))
	watcher.logIn(s.cluster.OperatorToken)
	arrives := func(name string, phrases ...string) {
		t.Helper()
		b.do(chromedp.Navigate(s.url + "/login"))
		b.logIn(s.cluster.OperatorToken)
		b.shows(name, phrases...)
	}
	leaderless := func() {
		until(t, "the directory has no leader", func() bool { return s.cluster.Health(t.Context()).Leader(layout.Directory) == 0 })
	}

	s.cluster.Ledgers[0].Kill()
	s.cluster.Ledgers[1].Kill()
	leaderless()
	arrives("no-quorum", "not serving", "there is no leader for the directory")
	posing := s.alice
	posing.Role = "operator"
	if v := s.visit(t); v.logIn(posing.Encode()).status != http.StatusServiceUnavailable || v.get("/cluster").path != "/login" {
		t.Error("with no quorum, a customer passed for an operator")
	}
	watcher.await(`!document.getElementById("stale").hidden`)
	watcher.shows("stale", "Not updated since", advice, "too-tight")

	s.killLedgers()
	arrives("no-ledger", "The cluster cannot answer", advice)
	s.startAll(t)
	watcher.await(`document.getElementById("stale").hidden`)

	putBack := takeAway(t, s.blobs)
	leaderless()
	arrives("no-store", "not serving", "blob store")
	s.killLedgers()
	putBack()

	takeAway(t, filepath.Join(s.blobs, "marks"))
	for _, p := range s.cluster.Ledgers[:len(s.cluster.Ledgers)-1] { // With every ledger, the marks would be healed.
		ok(0, p.Start())(t)
	}
	until(t, "a ledger halts", func() bool { return s.cluster.Health(t.Context()).Nodes[0].State() == "halted" })
	arrives("halted", "halted", "mark")
	if got := s.visit(t).logIn(s.alice.Encode()).body; !strings.Contains(got, "The cluster is halted") || !strings.Contains(got, "tell the cluster's operator") || strings.Contains(got, "mark") {
		t.Errorf("a customer is told:\n%s", got)
	}
}
