package stage_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/cli/console"
	"capline/internal/customer/audit"
	"capline/internal/lab/clustertest"
	"capline/internal/lab/drill/customer"
	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
	"capline/internal/lab/drill/stage"
	"capline/internal/proto/api"
)

// referenceFleet has about 40,000 machines. Its pace keeps the servers below their limit, and keys
// arriving in every millisecond, so that a pause in dealing shows as a gap.
const referenceFleet = `{
  "seed": 12, "cluster": {"ledgers": 3, "placers": 6},
  "fleet": [
    {"name": "home", "owners": 19500, "speed": [0.5, 2]},
    {"name": "office", "owners": 2300, "machines": [2, 6], "speed": [0.5, 2]},
    {"name": "lab", "owners": 185, "machines": [15, 80], "speed": [0.7, 2]},
    {"name": "farm", "owners": 15, "machines": [200, 600], "speed": [1, 3]}
  ],
  "jobs": [{"name": "large", "groups": %d, "work_ms": [100, 400]}],
  "deadline_s": 600
}`

// BenchmarkAroundAJob times what operators and customers do before, during and after one large job, on real
// processes. Run it with -benchtime 1x. The larger size needs 10 GB of disk.
func BenchmarkAroundAJob(b *testing.B) {
	binary := clustertest.Binary(b)
	for _, groups := range []int{600_000, 6_000_000} {
		b.Run(fmt.Sprint(groups), func(b *testing.B) {
			s := openScene(b, binary, groups)
			s.timed("enroll", func() { s.check(s.EnrollFirst(s.ctx, func(int64, int64) {})) })
			s.timed("submit", s.submit)
			calm := s.awaitPercent(1)
			calmUntil := s.awaitPercent(49)
			merges := s.mergeFiveTimes()
			restart := s.restartLeader()
			s.awaitStatus(func(status client.JobStatus) bool { return status.Archived })
			s.check(s.StopFleet())
			s.reportPause("calm", span{calm, calmUntil})
			s.reportPause("merge", merges...)
			s.reportPause("restart", restart)
			s.timed("results", s.download)
			s.timed("audit", s.audit)
			s.timed("page", s.loggedInJobPage())
			b.ReportMetric(float64(s.Usage().Ledgers.PeakBytes>>20), "ledger-MiB")
		})
	}
}

type span struct{ from, until time.Time }

// A scene is a stage with one customer and its job.
type scene struct {
	*stage.Stage
	b        *testing.B
	ctx      context.Context
	customer *client.Client
	input    client.Input
	job      *client.Job

	mu sync.Mutex
	// keysAt holds the Unix milliseconds in which some machine got keys.
	keysAt map[int64]bool
}

func openScene(b *testing.B, binary string, groups int) *scene {
	cast := must.Get(must.Get(scenario.Parse(fmt.Appendf(nil, referenceFleet, groups))).Draw())
	s := &scene{b: b, ctx: b.Context(), input: customer.Input(cast.Corpus(), &cast.Work[0]), keysAt: map[int64]bool{}}
	s.Stage = must.Get(stage.Open(s.ctx, cast, stage.Options{
		Binary: binary, Dir: b.TempDir(), Records: s.noteKeys, Failed: func(err error) { b.Error(err) },
	}))
	b.Cleanup(s.Close)
	s.customer = must.Get(s.Customer(s.ctx, "large"))
	b.Cleanup(s.customer.Close)
	s.job = must.Get(client.NewJob(b.TempDir(), s.input, client.JobOptions{Cap: client.DefaultCap, DiscardIDs: true}))
	s.Fleet.Record(customer.SlicesOf(s.job))
	return s
}

func (s *scene) check(err error) {
	s.b.Helper()
	if err != nil {
		s.b.Fatal(err)
	}
}

func (s *scene) timed(name string, step func()) {
	start := time.Now()
	step()
	s.report(name, time.Since(start))
}

func (s *scene) report(name string, took time.Duration) {
	s.b.ReportMetric(took.Seconds()*1000, name+"-ms")
}

func (s *scene) noteKeys(_ int, records history.Log) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := records.Visit(history.Visitor{Reply: func(reply *history.Reply) { s.keysAt[reply.Got/1e6] = true }}); err != nil {
		s.b.Error(err)
	}
}

// reportPause reports the longest time without keys that touches one of the spans.
func (s *scene) reportPause(name string, spans ...span) {
	var longest, last int64
	for _, at := range slices.Sorted(maps.Keys(s.keysAt)) {
		touches := func(w span) bool { return last <= w.until.UnixMilli() && at >= w.from.UnixMilli() }
		if last != 0 && slices.ContainsFunc(spans, touches) {
			longest = max(longest, at-last)
		}
		last = at
	}
	s.report(name+"-pause", time.Duration(longest)*time.Millisecond)
}

func (s *scene) submit() { must.Get(s.customer.Submit(s.ctx, s.job, s.input, nil)) }

func (s *scene) awaitStatus(reached func(client.JobStatus) bool) {
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		status := must.Get(s.customer.Status(s.ctx, s.job.ID()))
		if reached(status) {
			return
		}
		if s.b.Failed() || time.Now().After(deadline) {
			s.b.Fatalf("gave up waiting, at %+v", status)
		}
	}
}

func (s *scene) awaitPercent(percent int) time.Time {
	s.awaitStatus(func(status client.JobStatus) bool { return 100*int(status.Accepted) >= percent*s.input.Groups })
	return time.Now()
}

// mergeFiveTimes joins pairs of owners that have both read the job, which costs a pass over all its groups.
// It reports the slowest.
func (s *scene) mergeFiveTimes() (merges []span) {
	var slowest time.Duration
	for i := range 5 {
		start := s.awaitPercent(50 + 4*i)
		must.Get(s.Operator.Merge(s.ctx, fmt.Sprint("office-", 2*i), fmt.Sprint("office-", 2*i+1)))
		slowest = max(slowest, time.Since(start))
		merges = append(merges, span{start, time.Now()})
	}
	s.report("merge", slowest)
	return merges
}

// restartLeader kills the ledger that deals the job, starts it at once, and waits until all its replicas are cleared.
func (s *scene) restartLeader() span {
	s.awaitPercent(75)
	shard := must.Get(s.customer.Status(s.ctx, s.job.ID())).Shard
	leader, start := s.Cluster.Ledger(s.Cluster.Health(s.ctx).Leader(shard)), time.Now()
	s.timed("restart", func() {
		leader.Kill()
		s.check(leader.Start())
		s.check(s.Cluster.WaitReady(s.ctx))
	})
	return span{start, time.Now()}
}

func (s *scene) download() {
	groups := 0
	for result, err := range s.customer.Results(s.ctx, s.job, client.GroupTask(0)) {
		if s.check(err); !result.Task.IsCombine() {
			groups++
		}
	}
	if groups != s.input.Groups {
		s.b.Fatalf("got the results of %d groups out of %d", groups, s.input.Groups)
	}
}

func (s *scene) audit() {
	report, _, err := audit.Job(s.ctx, s.customer, audit.Known{Job: s.job.ID(), Manifests: s.job.Manifests()})
	if s.check(err); report.Violation != nil {
		s.b.Fatal(report.Violation)
	}
}

// loggedInJobPage starts a console, logs in, and returns the step that fetches the job's page.
func (s *scene) loggedInJobPage() func() {
	token := must.Get(api.ParseToken(s.Cluster.OperatorToken))
	server := httptest.NewServer(console.New(console.Config{Cluster: token.Cluster, Placers: token.Addrs, Logger: slog.New(slog.DiscardHandler)}))
	s.b.Cleanup(server.Close)
	browser, path := http.Client{Jar: must.Get(cookiejar.New(nil))}, "/jobs/"+s.job.ID().String()
	s.check(must.Get(browser.PostForm(server.URL+"/login", url.Values{"token": {s.Cluster.OperatorToken}})).Body.Close())
	return func() {
		page := must.Get(browser.Get(server.URL + path))
		must.Get(io.ReadAll(page.Body))
		if s.check(page.Body.Close()); page.StatusCode != http.StatusOK || page.Request.URL.Path != path {
			s.b.Fatalf("the job's page gave %s at %s", page.Status, page.Request.URL)
		}
	}
}
