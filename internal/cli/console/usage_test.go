package console

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"capline/internal/proto/api"
)

func usageIsShownToWhomItConcerns(t *testing.T, s *scene) {
	alice, bob := s.visit(t), s.visit(t)
	alice.logIn(s.alice.Encode())
	bob.logIn(s.bob.Encode())
	const always = "/usage?from=&to="
	until(t, "the finished job is counted", func() bool { return strings.Contains(alice.get(always).body, "in 200 groups") })
	if page := alice.get(always).body; strings.Contains(page, "north") || strings.Contains(page, "Most often refuted") {
		t.Errorf("a customer sees the owners: %s", page)
	}
	if page := bob.get(always).body; strings.Contains(page, "alice") || !strings.Contains(page, "in 0 groups") {
		t.Errorf("a customer sees another's work: %s", page)
	}
	if page := alice.get("/usage?from=2001-01-01&to=2001-12-31").body; !strings.Contains(page, "in 0 groups") {
		t.Errorf("an earlier year has %s", page)
	}
	if got := alice.get("/usage?from=January"); got.status != 400 {
		t.Errorf("a malformed day gives %d", got.status)
	}
	for name, width := range map[string]int64{"phone": phone, "desktop": desktop} {
		b := newBrowser(t, width)
		b.do(chromedp.Navigate(s.url))
		b.logIn(s.cluster.OperatorToken)
		b.follow(`a[href="/usage"]`)
		b.shows(name+"-month", "By customer")
		b.do(chromedp.Navigate(s.url + always))
		b.shows(name+"-usage", "alice", "north", "No result was refuted")
	}
}

func TestTheMostOftenRefutedOwnersComeFirst(t *testing.T) {
	row := func(name string, results, refuted uint64) api.UsageRow {
		return api.UsageRow{Name: name, Work: api.Work{Results: results, Refuted: refuted}}
	}
	var page usagePage
	page.showOwners([]api.UsageRow{row("flaky", 90, 2), row("sound", 100, 0), row(hostileName, 0, 40)})
	var html strings.Builder
	ok(0, templates.ExecuteTemplate(&html, "usage.html", view{User: &user{Role: api.Operator}, Body: page}))(t)
	_, table, _ := strings.Cut(html.String(), `id="refuted"`)
	table, _, _ = strings.Cut(table, "</table>")
	if liar := strings.Index(table, "&lt;img"); liar < 0 || liar > strings.Index(table, "flaky") || strings.Contains(table, "sound") {
		t.Errorf("the table is %s", table)
	}
}
