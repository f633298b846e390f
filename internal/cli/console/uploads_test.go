package console

import (
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"capline/client"
)

func theRunsOfAnUploadStandTogether(t *testing.T, s *scene) {
	const name = "2026/17 Smith"
	ctx, token := t.Context(), ok(s.operator.Invite(t.Context(), client.Customer, "carol"))(t)[0].Token.Encode()
	carol := ok(client.New(token, client.Options{}))(t)
	in := client.InputOf([][]client.Document{{{ID: "1", Bytes: []byte("a contract")}}})
	first := ok(client.NewJob(t.TempDir(), in, client.JobOptions{Name: name, Cap: client.Percent(100), FreshBudget: true}))(t)
	ok(carol.Cancel(ctx, ok(carol.Submit(ctx, first, in, nil))(t).ID))(t)
	between := submit(t, carol, client.JobOptions{Name: "between", Cap: client.Percent(5)})
	again := ok(carol.Rerun(ctx, first, client.RerunOptions{Name: "second look"}))(t).Status.ID
	defer func() { ok(carol.Cancel(ctx, again))(t); ok(carol.Cancel(ctx, between))(t) }()

	for size, width := range map[string]int64{"phone": phone, "desktop": desktop} {
		b := newBrowser(t, width)
		b.do(chromedp.Navigate(s.url + "/jobs/" + url.PathEscape(name)))
		b.logIn(token)
		b.shows(size+"-ended", name, "cancelled", "As of")
		evaluate[bool](b, `Date.now = (now => () => now() + 5.5 * 60000)(Date.now), true`)
		b.await(`document.getElementById("age").innerText.includes("5 minutes ago")`)

		b.follow(`nav a[href="/"]`)
		b.shows(size+"-runs", "Run 2", "second look", "Run 1")
		rows := evaluate[string](b, `[...document.querySelectorAll("tbody")].map(rows => rows.id).join()`)
		if want := "upload-" + first.ID().String() + ",job-" + again.String() + ",job-" + first.ID().String(); !strings.Contains(rows, want) {
			t.Errorf("the rows are %s, and lack %s", rows, want)
		}
		b.follow(`a[href="/?show=held"]`)
		if b.shows(size+"-held-only", "between", "Show all"); b.count("#job-"+first.ID().String()) != 0 {
			t.Error("a cancelled job is listed among those that are held")
		}
	}
}
