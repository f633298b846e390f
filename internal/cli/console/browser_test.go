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

	"capline/client"
	"capline/internal/base/words"
)

// A browser is one tab of headless Chromium. Anything that Chromium complains of, such as a breach
// of the content policy or an asset that does not load, fails the test. An outage that a page reports does not.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func newBrowser(t *testing.T, width int64) browser {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CAPLINE_REQUIRE_TOOLS") == "1" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip("chromium is not on the PATH")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WSURLReadTimeout(time.Minute),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("allow-insecure-localhost", true), // the certificate in these tests is self-signed
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)

	b := browser{t, ctx}
	b.do(chromedp.Navigate("about:blank"), chromedp.EmulateViewport(width, 844))
	ok(0, chromedp.Listen(ctx, func(event any) {
		if t.Context().Err() != nil { // The test has ended, and its console with it, while the page may still ask.
			return
		}
		if added, is := event.(*log.EventEntryAdded); is && added.Entry.Level == log.EntryLevelError && !strings.Contains(added.Entry.Text, "status of 503") && !isOfMissingJob(added.Entry) {
			t.Errorf("Chromium complains: %s %s", added.Entry.Text, added.Entry.URL)
		}
	}))(t)
	return b
}

// isOfMissingJob picks the answers by which a page learns that its job is deleted.
func isOfMissingJob(e *log.Entry) bool {
	return strings.Contains(e.Text, "status of 404") && (strings.Contains(e.URL, "/jobs/") || strings.Contains(e.URL, "/still-so?job="))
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

func evaluate[T any](b browser, script string) T {
	b.t.Helper()
	return ok(chromedp.Run(b.ctx, chromedp.Evaluate[T](script)))(b.t)
}

func (b browser) count(selector string) int {
	return evaluate[int](b, `document.querySelectorAll("`+selector+`").length`)
}

// await waits for the page to change by itself.
func (b browser) await(condition string) {
	b.t.Helper()
	until(b.t, condition, func() bool { return evaluate[bool](b, condition) })
}

func (b browser) logIn(token string) {
	b.t.Helper()
	b.do(chromedp.SendKeys(chromedp.CSS("input[name=token]"), token))
	b.follow(".login button")
}

const tooWide = `[document.documentElement, ...document.querySelectorAll(".card, .notice")].find(e => e.scrollWidth > e.clientWidth)?.outerHTML.slice(0, 200) ?? ""`

// faint finds a badge whose contrast is under the 4.5 that WCAG asks of small text, in either colour scheme.
const faint = `["light", "dark"].flatMap(scheme => {
	const pen = new OffscreenCanvas(1, 1).getContext("2d", {willReadFrequently: true});
	const luminance = (...colours) => {
		for (pen.fillStyle of colours) pen.fillRect(0, 0, 1, 1);
		const [r, g, b] = [...pen.getImageData(0, 0, 1, 1).data].map(c => (c /= 255) <= 0.04045 ? c / 12.92 : ((c + 0.055) / 1.055) ** 2.4);
		return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
	};
	document.documentElement.style.colorScheme = scheme;
	const found = [...document.querySelectorAll(".badge")].filter(badge => {
		const style = getComputedStyle(badge), ratio = luminance(style.color) / luminance(getComputedStyle(document.body).backgroundColor, style.backgroundColor);
		return Math.max(ratio, 1 / ratio) < 4.5;
	}).map(badge => scheme + ": " + badge.innerText);
	document.documentElement.style.colorScheme = "";
	return found;
}).join()`

// shows checks the page's visible text, that none of it needs scrolling sideways, and that its badges can be read.
// With CAPLINE_SCREENSHOTS set to a folder, it saves a picture there too.
func (b browser) shows(name string, phrases ...string) {
	b.t.Helper()
	text := evaluate[string](b, "document.body.innerText")
	if wide := evaluate[string](b, tooWide); wide != "" {
		b.t.Errorf("the %s page is too wide for its window, at %s", name, wide)
	}
	if badges := evaluate[string](b, faint); badges != "" {
		b.t.Errorf("the %s page has faint badges: %s", name, badges)
	}
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			b.t.Errorf("the %s page lacks %q:\n%s", name, phrase, text)
		}
	}
	if dir := os.Getenv("CAPLINE_SCREENSHOTS"); dir != "" {
		ok(0, os.WriteFile(filepath.Join(dir, name+".png"), ok(chromedp.Run(b.ctx, chromedp.FullScreenshot(100)))(b.t), 0o600))(b.t)
	}
}

const phone, desktop = 390, 1200

func aPhoneShowsEverythingOverTLS(t *testing.T, s *scene) {
	token := ok(s.operator.Invite(t.Context(), client.Customer, longName))(t)[0].Token.Encode()
	ok(s.operator.Invite(t.Context(), client.Owner, longName))(t)
	id := submit(t, ok(client.New(token, client.Options{}))(t), client.JobOptions{Name: longName, Cap: client.Percent(5)})
	url, _ := serveTLS(t, s.config)
	for name, width := range map[string]int64{"phone": phone, "desktop": desktop} {
		b := newBrowser(t, width)
		b.do(chromedp.Navigate(url + "/jobs/" + words.ShortID(id)))
		b.shows(name+"-login", "Log in")
		b.logIn(token)
		b.shows(name+"-long-job", longName, "This job is held")

		// A link on another site needs no second login.
		b.do(chromedp.Navigate(`data:text/html,<a href="` + url + `/">jobs</a>`))
		b.follow("a")
		b.shows(name+"-long-jobs", longName, "Running")

		b.follow("header button")
		b.logIn(s.cluster.OperatorToken)
		b.shows(name+"-all-jobs", longName, "alice")
		b.follow(`a[href="/fleet"]`)
		b.do(chromedp.SendKeys(chromedp.CSS("input[name=q]"), "www"))
		b.follow(".search button")
		b.shows(name+"-search", longName)
	}
}

func anUpdateDisturbsNothing(t *testing.T, s *scene) {
	b := newBrowser(t, phone)
	b.do(chromedp.Navigate(s.url))
	b.logIn(s.cluster.OperatorToken)
	b.do(chromedp.SendKeys(chromedp.CSS("input[name=q]"), "half typed"))
	link := `document.querySelector('a[href="/jobs/` + s.finished.String() + `"]')`
	evaluate[bool](b, link+`.focus(), scrollTo(0, 1e6), getSelection().selectAllChildren(`+link+`), true`)
	place := `[document.activeElement.href, Math.round(` + link + `.getBoundingClientRect().top), scrollY > 0, getSelection(), document.querySelector("input[name=q]").value].join()`
	before := evaluate[string](b, place)

	alice := ok(client.New(s.alice.Encode(), client.Options{}))(t)
	submit(t, alice, client.JobOptions{Name: "newcomer", Cap: client.Percent(5)})
	b.await(`document.body.innerText.includes("newcomer")`)
	if after := evaluate[string](b, place); after != before || !strings.Contains(after, "true") || !strings.Contains(after, "half typed") {
		t.Errorf("an update changed %q to %q", before, after)
	}
}

func pagesWorkInChromium(t *testing.T, s *scene) {
	b := newBrowser(t, desktop)
	b.do(chromedp.Navigate(s.url))
	b.shows("login", "Log in")
	b.logIn(s.cluster.OperatorToken)
	b.shows("jobs", "alice", hostileName, "too-tight", "more must enroll")
	if cookie := ok(chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.cookie")))(t); cookie != "" || b.count("main img") > 0 {
		t.Errorf("a name became markup, or a script could read the cookie %q", cookie)
	}

	b.follow(`a[href="/jobs/` + s.held.String() + `"]`)
	b.shows("held", "This job is held", "Nobody has read anything", "capline invite", "capline finish", "capline cancel", "The smallest cap that works with 4 owners is --cap 100%.", "--no-combine")
	b.do(chromedp.Navigate(s.url + "/jobs/" + s.finished.String()))
	b.shows("finished", "200 of 200 groups", "cap 180", "Most exposed owners")
	if within, over := b.count(".chart rect.within"), b.count(".chart rect.over"); within < 3 || over != 0 {
		t.Errorf("the chart has %d owners within the limit and %d over the cap", within, over)
	}

	// Any two of the four owners have checked some of each other's work.
	ok(s.operator.Merge(t.Context(), "north", "east"))(t)
	b.follow(`nav a[href="/"]`)
	b.shows("doubt", "In doubt\n1")
	if b.count("#job-"+s.finished.String()+" .state:not(.finished)") != 1 {
		t.Error("a job whose results are in doubt is green")
	}

	// Between them, all four owners have read all 200 groups.
	ok(s.operator.Merge(t.Context(), "north", "east", "south", "west"))(t)
	small := newBrowser(t, phone)
	small.do(chromedp.Navigate(s.url))
	small.logIn(s.alice.Encode())
	small.shows("phone-overrun-jobs", "over the cap\nin doubt")
	for name, b := range map[string]browser{"overrun": b, "phone-overrun": small} {
		b.do(chromedp.Navigate(s.url + "/jobs/" + s.finished.String()))
		b.shows(name, "north has read 200 groups, and the cap is 180", "north, east, south, west are one owner", "independent agreement is missing for 200 tasks", "capline finish")
		if b.count(".chart rect") != 1 || b.count(".chart rect.over") != 1 || evaluate[string](b, `document.querySelector("#largest bdi").innerText`) != "north" {
			t.Errorf("the %s page should have one owner, north, over the cap", name)
		}
	}

	b.follow(`a[href="/fleet"]`)
	b.shows("fleet", "north, east, south, west", "acknowledged", "reachable", "Outvoted")
	b.follow(`a[href="/cluster"]`)
	// On a busy machine a ledger is rightly called slow, and hands its leads over. Nothing else may be wrong.
	b.await(`(problems => problems.every(p => p.innerText.includes(" is slow")) &&
		document.querySelector(".badge").innerText == (problems.length ? "needs attention" : "healthy"))([...document.querySelectorAll("#problems p")])`)
	b.shows("cluster", "Directory", "Shard 1", "leader", "Ledger 3", "Placer\n"+s.cluster.Placers[1].Addr)
	s.cluster.Placers[1].Kill()
	b.await(`document.body.innerText.includes("placer ` + s.cluster.Placers[1].Addr + ` is down")`)
	s.cluster.Ledgers[2].Kill()
	b.await(`document.body.innerText.includes("ledger 3 does not answer")`)
	b.shows("degraded", "needs attention", "no answer", "linked to no ledger")
	s.startAll(t)

	b.follow("header button")
	b.shows("login", "Log in")
}
