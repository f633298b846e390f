package console

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func TestTheChartCoversEveryOwnerAndHidesNoneOverTheCap(t *testing.T) {
	for _, owners := range []int{0, 1, 2, maxColumns, maxColumns + 1, 999, 220_000} {
		exposures := make([]uint32, owners)
		for i := range exposures {
			exposures[i] = uint32(i*7919%1500 + 1)
		}
		if owners > 0 {
			exposures[owners/2] = 3001
		}
		c, next := newChart(exposures, 1500, 3000), 1
		for i, col := range c.Columns {
			if col.First != next || col.Most != slices.Max(exposures[col.First-1:col.Last]) || (col.Class == "over") != (i == 0) ||
				col.Y < plotTop || col.X+col.Width > plotRight || (col.Y < c.Cap.At) != (i == 0) {
				t.Fatalf("with %d owners, column %d is %+v", owners, i, col)
			}
			next = col.Last + 1
		}
		if next != owners+1 || len(c.Columns) > maxColumns {
			t.Errorf("%d columns cover %d of %d owners", len(c.Columns), next-1, owners)
		}
	}
}

func BenchmarkJobPageOf220000Owners(b *testing.B) {
	list := api.ExposureList{Cap: 3000, Limit: 1500, Owners: 220_000}
	for i := range list.Owners {
		list.Exposures = append(list.Exposures, job.Exposure{Owner: ident.Enrollment(i + 1), Groups: uint32(min(1500, 300_000/(i+1)))})
	}
	var html bytes.Buffer
	for b.Loop() {
		// The list travels as JSON, which costs far more than the chart.
		reply := ok(json.Marshal(list))(b)
		ok(0, json.Unmarshal(reply, &list))(b)
		b.ReportMetric(float64(len(reply)), "reply-bytes")
		html.Reset()
		ok(0, templates.ExecuteTemplate(&html, "job.html", jobView(api.JobStatus{}, list, job.Plan{})))(b)
	}
	b.ReportMetric(float64(html.Len()), "page-bytes")
}

func TestSessionsExpireAndOneTokenCannotCrowdOutAnother(t *testing.T) {
	var s sessions
	now, quiet := time.Now(), &user{}
	cookie := s.open(ident.Hash{1}, quiet, now)
	for range 2 * maxSessions {
		s.open(ident.Hash{2}, &user{}, now)
	}
	if s.find(cookie, now) != quiet || len(s.live) != 1+sessionsPerToken {
		t.Errorf("%d sessions are open, and the quiet one is %v", len(s.live), s.find(cookie, now))
	}
	if s.find(cookie, now.Add(sessionLife)) != nil || s.find("", now) != nil {
		t.Error("an expired or empty cookie names a session")
	}
}

func TestOnlyLoopbackIsServedWithoutTLS(t *testing.T) {
	for _, addr := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		if _, _, err := Listen(addr, "", ""); !errors.Is(err, ErrNeedsTLS) {
			t.Errorf("listening on %s gave %v", addr, err)
		}
	}
}

// serveTLS runs a console over TLS, and returns its URL and a client that trusts it.
func serveTLS(t *testing.T, config Config) (string, *http.Client) {
	donor := httptest.NewTLSServer(nil) // for its certificate, and a client that trusts it
	t.Cleanup(donor.Close)
	pair, dir := donor.TLS.Certificates[0], t.TempDir()
	save := func(kind string, der []byte) string {
		path := filepath.Join(dir, kind)
		return ok(path, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))(t)
	}
	listener, url, err := Listen("127.0.0.1:0", save("CERTIFICATE", pair.Certificate[0]), save("PRIVATE KEY", ok(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))(t)))
	ok(0, err)(t)
	go func() { _ = Serve(t.Context(), listener, config) }()
	return url, donor.Client()
}

func TestTheConsoleServesTLS(t *testing.T) {
	url, visitor := serveTLS(t, Config{Logger: slog.New(slog.DiscardHandler)})
	visitor.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	response := ok(visitor.PostForm(url+"/logout", nil))(t)
	defer func() { _ = response.Body.Close() }()
	if response.TLS.Version != tls.VersionTLS13 || !response.Cookies()[0].Secure {
		t.Errorf("TLS version %x, cookie %v", response.TLS.Version, response.Cookies())
	}
}

func TestALoginLeadsOnlyToThisConsole(t *testing.T) {
	for given, want := range map[string]string{
		"/fleet?q=a+b": "/fleet?q=a+b", "": "/", "https://site.invalid/x": "/x", "//site.invalid": "/", "///site.invalid": "/site.invalid",
		`/\site.invalid`: "/%5Csite.invalid", "/\t/site.invalid": "/", "/%09/site.invalid": "/%09/site.invalid", "javascript:alert(1)": "/",
		"/jobs/2026%2F%2F17": "/jobs/2026%2F%2F17", "/%2Fsite.invalid": "/%2Fsite.invalid",
	} {
		if got := pageHere(given); got != want {
			t.Errorf("%q leads to %q, want %q", given, got, want)
		}
	}
}

func TestBothPagesSayHowAJobIsGoing(t *testing.T) {
	terms := job.Terms{Groups: 1000, Cap: 100}
	for _, c := range []struct {
		status           job.Status
		both, own, never string
	}{
		{job.Status{State: job.Running, Rate: 1200, SecondsLeft: 90, Stored: 400}, "about 1m30s left, at 1,200 groups a second", "40% uploaded", "not moving"},
		{job.Status{State: job.Running, Rate: 1200, Stalled: true, Reason: "the store is slow"}, "not moving", "the store is slow", " left, at"},
		{job.Status{State: job.Running, Rate: 20, Reason: "2 tasks were given up", Parked: 3}, "20 groups a second", "3 parked", "not moving"},
		{job.Status{State: job.Finished, Faulty: 2}, "incomplete", "2 with a failed document", "state finished"},
		{job.Status{State: job.Finished, Disputed: []ident.Task{1}}, "in doubt", "a different result", "state finished"},
		{job.Status{State: job.Finished, Skipped: 990, Accepted: 10, Lifted: true, Limit: 70}, "of 10", "to 70 groups", "state warn"},
	} {
		c.status.Terms = terms
		status := api.JobStatus{Status: c.status}
		for _, v := range []view{jobsView([]api.JobStatus{status}, "", ""), jobView(status, api.ExposureList{Limit: c.status.Limit}, job.Plan{})} {
			var html strings.Builder
			v.User = &user{}
			ok(0, templates.ExecuteTemplate(&html, v.Template+".html", v))(t)
			if page := html.String(); !strings.Contains(page, c.both) || strings.Contains(page, c.never) || v.Template == "job" && !strings.Contains(page, c.own) {
				t.Errorf("the %s page for %+v is:\n%s", v.Template, c, page)
			}
		}
	}
}
