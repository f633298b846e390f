package console

import (
	"log/slog"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
)

func TestPagesFollowWhatHappensElsewhere(t *testing.T) {
	blobs := filepath.Join(t.TempDir(), "blobs")
	cluster := clustertest.Start(t, localcluster.Options{Blobs: blobs})
	token, customer := ok(api.ParseToken(cluster.CustomerToken))(t), ok(client.New(cluster.CustomerToken, client.Options{}))(t)
	defer customer.Close()
	serve := func() string {
		server := httptest.NewServer(New(Config{Cluster: token.Cluster, Placers: token.Addrs, Logger: slog.New(slog.DiscardHandler)}))
		t.Cleanup(server.Close)
		return server.URL
	}
	first, second, jar := serve(), serve(), ok(cookiejar.New(nil))(t)
	one, other := &visitor{t, http.Client{Jar: jar}, first}, &visitor{t, http.Client{Jar: jar}, second}
	until(t, "one console lets the operator in", func() bool { return one.logIn(cluster.OperatorToken).path != "/login" })
	until(t, "the other does", func() bool { return other.logIn(cluster.OperatorToken).path != "/login" })
	if one.get("/").path == "/login" {
		t.Fatal("logging in to another console on the host has ended the session")
	}

	b := newBrowser(t, desktop)
	openEnded := func() client.JobID {
		id := submit(t, customer, client.JobOptions{Cap: client.Percent(5)})
		ok(customer.Cancel(t.Context(), id))(t)
		b.do(chromedp.Navigate(first + "/jobs/" + id.String()))
		b.await(`document.body.dataset.job == "` + id.String() + `"`)
		return id
	}
	for session := ""; session == ""; { // An election may fail a login.
		b.do(chromedp.Navigate(first + "/login"))
		b.logIn(cluster.CustomerToken)
		session = evaluate[string](b, `document.querySelector("header form")?.innerText ?? ""`)
	}
	deleted := openEnded()
	until(t, "the job is deleted", func() bool { return customer.Delete(t.Context(), deleted) == nil })
	b.await(`document.body.innerText.includes("It was deleted") && !document.querySelector("#problem.bad")`)

	openEnded()
	evaluate[bool](b, `fetch("/logout", {method: "POST"}), true`)
	until(t, "the page gives way to the login", func() bool {
		path, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("location.pathname")) // It fails while the page is replaced.
		return path == "/login"
	})

	jobs := filepath.Join(blobs, "jobs")
	until(t, "a file takes the place of the jobs' folder", func() bool { return os.RemoveAll(jobs) == nil && os.WriteFile(jobs, nil, 0o600) == nil })
	until(t, "the console says so", func() bool { return strings.Contains(one.get("/cluster").body, "jobs: not a directory") })
}
