package console

import (
	"bytes"
	"context"
	"html/template"
	"net/http"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A view is one page, ready to render.
type view struct {
	Template, Title string
	// Section marks the link in the header.
	Section string
	// Live pages keep themselves current.
	Live bool
	// Job is the one that a page which is not Live stands for only while it exists.
	Job string
	// Search is what the reader has typed in the page's search box.
	Search string
	// Show is the filter that a search keeps.
	Show string
	// Redirect sends the reader elsewhere, in place of a page.
	Redirect string
	User     *user
	Body     any
}

// A loader gathers a page from the cluster.
type loader func(ctx context.Context, caller *api.Caller, r *http.Request) (view, error)

func (s *server) showPage(w http.ResponseWriter, r *http.Request, load loader, pages places) {
	u := s.sessions.find(cookieValue(r), time.Now())
	if u == nil {
		askToLogIn(w, r)
		return
	}
	var v view
	err := pages.do(r.Context(), func(ctx context.Context) (err error) {
		v, err = load(ctx, u.caller, r)
		return err
	})
	if code := api.CodeOf(err); code == api.Unauthorized || code == api.Barred {
		s.sessions.close(cookieValue(r))
		askToLogIn(w, r)
		return
	}
	if err == nil && v.Template == "" && v.Redirect == "" {
		w.WriteHeader(http.StatusNoContent)
		return
	} else if err != nil {
		p := problemOf(err, u.Role, u.IsOperator())
		v = view{Template: "problem", Title: p.Title, Live: p.Outage, Body: p}
	} else if v.Redirect != "" {
		http.Redirect(w, r, v.Redirect, http.StatusSeeOther)
		return
	}
	v.User, v.Search = u, searchOf(r)
	s.render(w, httpStatus(err), v)
}

func searchOf(r *http.Request) string { return strings.TrimSpace(r.URL.Query().Get("q")) }

// loadStillSo gives no page. One that is not Live asks it whether its reader is still logged in, and its job still there,
// which costs the cluster far less than the page would.
func loadStillSo(ctx context.Context, caller *api.Caller, r *http.Request) (_ view, err error) {
	if id, none := ident.ParseJob(r.FormValue("job")); none == nil {
		_, err = api.Status.Call(ctx, caller, api.JobRef{Job: id})
	}
	return view{}, err
}

func loadMissing(context.Context, *api.Caller, *http.Request) (view, error) {
	return view{}, api.Errorf(api.NotFound, "there is no such page")
}

func (s *server) render(w http.ResponseWriter, status int, v view) {
	var html bytes.Buffer
	if err := templates.ExecuteTemplate(&html, v.Template+".html", v); err != nil {
		s.Logger.Error("cannot render a page", "page", v.Template, "error", err)
		http.Error(w, "The console cannot show this page. Its log says why.", http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(status)
	_, _ = w.Write(html.Bytes()) // The reader has gone.
}

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"number":     func(n any) string { return words.Number(whole(n)) },
	"count":      func(n any, noun string) string { return words.Count(whole(n), noun) },
	"percent":    func(part, of any) string { return words.Percent(whole(part), whole(of)) },
	"bytes":      func(n any) string { return humanize.Bytes(uint64(whole(n))) },
	"ago":        words.Ago,
	"shortID":    words.ShortID,
	"names":      someNames,
	"list":       words.List[layout.NodeID],
	"tone":       toneOf,
	"warnings":   jobtext.Warnings,
	"choices":    jobtext.Choices,
	"invite":     jobtext.Invite,
	"tagging":    jobtext.Tagging,
	"unheard":    jobtext.Unheard,
	"doubts":     jobtext.Doubts,
	"inDoubt":    jobtext.InDoubt,
	"tags":       jobtext.Tags,
	"pastLimit":  jobtext.PastLimit,
	"incomplete": jobtext.IsIncomplete,
	"now":        func() string { return time.Now().UTC().Format("2 Jan 15:04:05 MST") },
	"pace":       jobtext.Pace,
	"done":       jobtext.Done,
	"labelled":   jobtext.Labelled,
	"function":   jobtext.Function,
	"toRun":      jobtext.GroupsToRun,
	"spaced":     func(s string) string { return strings.ReplaceAll(s, "_", " ") },
	"at":         func(x float64) string { return strconv.FormatFloat(x, 'f', 1, 64) },
}).ParseFS(files, "templates/*.html"))

// whole lets templates, which know no generics, pass any kind of integer.
func whole(n any) int64 { return reflect.ValueOf(n).Convert(reflect.TypeFor[int64]()).Int() }

// someNames lists the first few of what may be hundreds.
func someNames(names []string) string {
	first := headOf(names, 12)
	if first.More > 0 {
		return strings.Join(first.Items, ", ") + " and " + words.Number(first.More) + " more"
	}
	return strings.Join(names, ", ")
}

// A head is the start of a list that may be too long for a page.
type head[T any] struct {
	Items []T
	More  int
}

func headOf[T any](items []T, most int) head[T] {
	shown := min(len(items), most)
	return head[T]{items[:shown], len(items) - shown}
}
