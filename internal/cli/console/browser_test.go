package console

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/chromedp"
)

// A browser is one tab of headless Chromium. Anything that Chromium complains of, such as a breach
// of the content policy or an asset that does not load, fails the test.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func newBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CAPLINE_REQUIRE_TOOLS") == "1" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip("chromium is not on the PATH")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WindowSize(1200, 900), chromedp.WSURLReadTimeout(time.Minute),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)

	b := browser{t, ctx}
	b.do(chromedp.Navigate("about:blank"))
	ok(0, chromedp.Listen(ctx, func(event any) {
		if added, is := event.(*log.EventEntryAdded); is && added.Entry.Level == log.EntryLevelError {
			t.Errorf("Chromium complains: %s %s", added.Entry.Text, added.Entry.URL)
		}
	}))(t)
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ok(0, chromedp.Do(b.ctx, steps...))(b.t)
}

// follow clicks, and waits for the page that the click leads to.
func (b browser) follow(selector string) {
	b.t.Helper()
	ok(chromedp.RunResponse(b.ctx, chromedp.Click(chromedp.CSS(selector))))(b.t)
}

func (b browser) count(selector string) int {
	return ok(chromedp.Run(b.ctx, chromedp.Evaluate[int](`document.querySelectorAll("`+selector+`").length`)))(b.t)
}

// shows checks the page's visible text. With CAPLINE_SCREENSHOTS set to a folder, it saves a picture there too.
func (b browser) shows(name string, phrases ...string) {
	b.t.Helper()
	if b.count("meta[http-equiv]") > 0 {
		b.follow(`a[href="?still"]`)
	}
	text := ok(chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText")))(b.t)
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			b.t.Errorf("the %s page lacks %q:\n%s", name, phrase, text)
		}
	}
	if dir := os.Getenv("CAPLINE_SCREENSHOTS"); dir != "" {
		ok(0, os.WriteFile(filepath.Join(dir, name+".png"), ok(chromedp.Run(b.ctx, chromedp.FullScreenshot(100)))(b.t), 0o600))(b.t)
	}
}

func pagesWorkInChromium(t *testing.T, s *scene) {
	b := newBrowser(t)
	b.do(chromedp.Navigate(s.url))
	b.shows("login", "Log in")
	b.do(chromedp.SendKeys(chromedp.CSS("input[name=token]"), s.cluster.OperatorToken))
	b.follow(".login button")
	b.shows("jobs", "alice", hostileName, "too-tight", "more must enroll")
	if cookie := ok(chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.cookie")))(t); cookie != "" || b.count("main img") > 0 {
		t.Errorf("a name became markup, or a script could read the cookie %q", cookie)
	}

	b.follow(`a[href="/jobs/` + s.held.String() + `"]`)
	b.shows("held", "This job is held", "Nobody has read anything")
	b.do(chromedp.Navigate(s.url + "/jobs/" + s.finished.String()))
	b.shows("finished", "200 of 200 groups", "cap 180", "Most exposed owners")
	if within, over := b.count(".chart rect.within"), b.count(".chart rect.over"); within < 3 || over != 0 {
		t.Errorf("the chart has %d owners within the limit and %d over the cap", within, over)
	}

	// Between them, all four owners have read all 200 groups.
	ok(s.operator.Merge(t.Context(), "north", "east", "south", "west"))(t)
	b.do(chromedp.Navigate(s.url + "/jobs/" + s.finished.String()))
	b.shows("overrun", "north has read 200 groups, and the cap is 180", "independent agreement is missing for 200 tasks")
	if b.count(".chart rect") != 1 || b.count(".chart rect.over") != 1 {
		t.Error("the chart should have one owner, over the cap")
	}

	b.follow(`a[href="/fleet"]`)
	b.shows("fleet", "north, east, south, west", "acknowledged", "reachable")
	b.follow(`a[href="/cluster"]`)
	b.shows("cluster", "Directory", "Shard 1", "leader", "Node 3")
	s.cluster.Ledgers[2].Kill()
	for b.count("#problems") == 0 {
		b.do(chromedp.Navigate(s.url + "/cluster?still"))
	}
	b.shows("degraded", "needs attention", "No answer")

	b.follow("header button")
	b.shows("login", "Log in")
}
