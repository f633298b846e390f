package cli

import (
	"fmt"
	"html"
	"io"
	"log/slog"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/base/words"
	"capline/internal/cli/console"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// consolePage is what an operator sees at a path.
func (h *heldJob) consolePage(path string) string {
	token := h.operator.Caller().Token()
	server := httptest.NewServer(console.New(console.Config{Cluster: token.Cluster, Placers: token.Addrs, Logger: slog.New(slog.DiscardHandler)}))
	defer server.Close()
	visitor := http.Client{Jar: must.Get(cookiejar.New(nil))}
	noError(h.t, must.Get(visitor.PostForm(server.URL+"/login", url.Values{"token": {token.Encode()}})).Body.Close())
	response := must.Get(visitor.Get(server.URL + path))
	defer func() { _ = response.Body.Close() }()
	return html.UnescapeString(string(must.Get(io.ReadAll(response.Body))))
}

func (h *heldJob) asOperator(args ...string) string {
	return h.run(exitOK, append(args, "--token", h.operator.Caller().Token().Encode())...)
}

func TestTheFleetPageAndTheCommandGiveTheSameHints(t *testing.T) {
	h := newAdvisedCustomer(t)
	h.join(3, nil)
	said := h.asOperator("owners", "hints")
	expectWords(t, said, "hidden addresses")
	page := h.consolePage("/fleet")
	for line := range strings.Lines(said) {
		expectWords(t, page, strings.SplitN(strings.TrimSpace(line), ": ", 2)...)
	}
}

func TestLiarsStandOutAmongOwners(t *testing.T) {
	h := newAdvisedCustomer(t)
	for liar := range byte(2) {
		h.join(1, func(_ ident.Job, _ ident.Task, result []byte, failure exchange.Failure) ([]byte, exchange.Failure) {
			return []byte{(result[0] + 1 + liar) % 6}, failure
		})
	}
	honest := h.join(6, nil)
	resume := pause(honest)
	h.send(40, nil, "--cap", "100%", "--no-combine")
	h.awaitJob(func(s client.JobStatus) bool { return s.Grants > 2 })
	resume()
	h.awaitJob(func(s client.JobStatus) bool { return s.Archived })
	var outvoted uint64
	for _, owner := range must.Get(h.operator.Accounts(t.Context(), client.Owner)) {
		if isLiar := owner.ID <= 2; isLiar && owner.Results > 0 || !isLiar && owner.Outvoted > 0 {
			t.Errorf("%s has %d results, and %d outvoted", owner.Name, owner.Results, owner.Outvoted)
		}
		outvoted += owner.Outvoted
	}
	if outvoted == 0 {
		t.Fatal("no lie was counted")
	}
	expectWords(t, h.asOperator("owners", "list"), "OUTVOTED")
	expectWords(t, h.consolePage("/fleet"), `"Outvoted"><span class="badge bad">`)
}

func TestAnIncompleteJobPointsToTheRunThatMendedIt(t *testing.T) {
	h := newAdvisedCustomer(t)
	h.join(8, nil)
	h.send(6, []string{"panic"}, "--cap", "100%", "--no-combine", "--function", h.probe())
	h.was = h.awaitJob(func(s client.JobStatus) bool { return s.Archived })
	h.obey(h.shown()["rerun --failed --function FILE"])
	isWholeInARerun(h)
	status := h.awaitJob(func(s client.JobStatus) bool { return s.WholeRun != ident.Job{} })
	pointer := "capline results " + words.ShortID(status.LatestRun)
	for _, said := range []string{h.run(exitOK, "status", status.ID.String()), h.consolePage("/jobs/" + status.ID.String())} {
		if !strings.Contains(said, pointer) || strings.Contains(said, "capline rerun") {
			t.Errorf("want only %q in:\n%s", pointer, said)
		}
	}
}

func TestAnEndedJobSaysThatARerunHasNoRoom(t *testing.T) {
	h := newAdvisedCustomer(t)
	h.join(8, nil)
	var texts []string
	for i := range 120 {
		texts = append(texts, fmt.Sprint("panic ", i))
	}
	h.send(len(texts), texts, "--cap", "32%", "--no-combine", "--function", h.probe())
	h.was = h.awaitJob(func(s client.JobStatus) bool { return s.Hold == job.HoldFailing })
	h.run(exitOK, "cancel", "mail")
	h.awaitJob(func(s client.JobStatus) bool { return s.Archived })
	expectWords(t, h.run(exitIncomplete, "results", "mail", "--partial"), "WOULD BE HELD")
}

func TestTheAdvisedTagsLetAJobThatRequiresThemGoOn(t *testing.T) {
	h := newAdvisedCustomer(t)
	h.join(2, nil)
	h.asOperator("invite", "absent", "--tag", "nda")
	h.send(6, nil, "--cap", "100%", "--no-combine", "--require", "nda")
	h.was = h.awaitJob(func(s client.JobStatus) bool { return s.Hold == job.HoldOwners })
	expectWords(t, h.consolePage("/jobs/mail"), "capline owners tag nda NAME")
	h.asOperator("owners", "tag", "nda", "owner-1", "owner-2")
	h.awaitJob(func(s client.JobStatus) bool { return s.State == client.Finished })
}
