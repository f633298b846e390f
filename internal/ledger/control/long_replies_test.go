package control

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/ledger/archive"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An answerer is a directory's leader that has one reply to every call.
type answerer struct {
	*caller
	reply any
	// beforePage may take the kept replies away.
	beforePage     func()
	largest, total int
}

var answerersKey = api.EnvelopeKey([32]byte{1})

func newAnswerer(reply any) (*answerer, *api.Caller) {
	a := &answerer{caller: &caller{Server: &Server{long: newLongReplies(leastSending)}}, reply: reply, beforePage: func() {}}
	token := api.Token{Addrs: []string{"127.0.0.1:1"}, Cluster: api.Identity{Envelope: api.EnvelopePublic(answerersKey)}}
	return a, api.NewCallerWith(token, &http.Client{Transport: a})
}

func (a *answerer) RoundTrip(r *http.Request) (*http.Response, error) {
	sealed, _ := io.ReadAll(r.Body)
	call, key, err := api.OpenCall(answerersKey, sealed)
	reply := a.reply
	if call.Method == api.ReplyPages.Name {
		a.beforePage()
		reply, err = routes()[call.Method].serve(a.caller, context.Background(), call)
	}
	sealed = key.SealPaged(reply, err, a.keepReply)
	a.largest, a.total = max(a.largest, len(sealed)), a.total+len(sealed)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(sealed))}, nil
}

// statusWithOverruns has so many groups in each of two overruns, and as many dependent tasks.
func statusWithOverruns(groups int) (status api.JobStatus) {
	for owner := range ident.Enrollment(2) {
		o := job.Overrun{Owner: owner, Enrollments: []ident.Enrollment{owner, 9}}
		for group := range uint32(groups) {
			o.Groups = append(o.Groups, 10_000_000+3*group+uint32(owner))
		}
		status.Overruns = append(status.Overruns, o)
	}
	for group := range uint32(groups) {
		status.Dependent = append(status.Dependent, ident.GroupTask(10_000_000+group))
	}
	status.Disputed = []ident.Task{ident.CombineTask(7), ident.GroupTask(0)}
	return status
}

func TestNoReplyGrowsWithAJobsFindings(t *testing.T) {
	for _, groups := range []int{10, 3_000_000} { // As JSON, the second passes api.MaxReply.
		synctest.Test(t, func(t *testing.T) {
			want := statusWithOverruns(groups)
			a, client := newAnswerer(want)
			got, err := client.Status(t.Context(), ident.Job{})
			same := func(a, b job.Overrun) bool { return a.Owner == b.Owner && slices.Equal(a.Groups, b.Groups) }
			if err != nil || !slices.EqualFunc(got.Overruns, want.Overruns, same) || len(want.Overruns[1].Groups) != groups ||
				!slices.Equal(got.Dependent, want.Dependent) || !slices.Equal(got.Disputed, want.Disputed) {
				t.Errorf("the findings of %d groups are not whole: %v", groups, err)
			}
			if a.largest > api.PageBytes+100 || a.total > 3*groups+2000 || len(a.long.kept) > 0 {
				t.Errorf("%d groups took %d bytes, %d in one reply, and %d replies stay", groups, a.total, a.largest, len(a.long.kept))
			}
		})
	}
}

func TestListsOfGroupsSurviveEveryWayThatTheyTravel(t *testing.T) {
	status := statusWithOverruns(5)
	status.Overruns = append(status.Overruns, job.Overrun{Groups: []uint32{}}, job.Overrun{Groups: []uint32{1<<32 - 1, 0, 1 << 31}})
	synctest.Test(t, func(t *testing.T) {
		list := api.JobList{Jobs: []api.JobStatus{status, {}, status}, Next: 3}
		_, client := newAnswerer(list)
		if got, err := api.Jobs.Call(t.Context(), client, api.JobsRequest{}); err != nil || !reflect.DeepEqual(got, list) {
			t.Errorf("the list is %+v: %v", got, err)
		}
		given := api.Given{Runs: 2, Groups: []uint32{4, 900}}
		_, client = newAnswerer(given)
		if got, err := api.GivenTo.Call(t.Context(), client, api.GivenRequest{}); err != nil || !reflect.DeepEqual(got, given) {
			t.Errorf("what was given is %+v: %v", got, err)
		}
	})
	found := finding{Status: status.Status, Grants: archive.Grants{3: {8, 2, 2}, 1: {5}}}
	if found.pack(); found.Status.Dependent != nil || found.Grants[3] != nil {
		t.Errorf("lists stay in the JSON: %+v", found)
	}
	if err := found.unpack(); err != nil || !reflect.DeepEqual(found, finding{Status: status.Status, Grants: archive.Grants{3: {2, 2, 8}, 1: {5}}}) {
		t.Errorf("between ledgers it becomes %+v: %v", found, err)
	}
}

func TestALongReplyGoesOnFromWhereItWasAndIsNotAskedForWithoutEnd(t *testing.T) {
	want := api.Who{Name: strings.Repeat("x", 5*api.PageBytes)}
	for pagesPerLeader, ends := range []api.Code{api.Unavailable, ""} {
		synctest.Test(t, func(t *testing.T) {
			a, client := newAnswerer(want)
			client.Patience = time.Second
			served := 0
			a.beforePage = func() {
				if served++; served > pagesPerLeader {
					a.long, served = newLongReplies(leastSending), 0
				}
			}
			if got, err := api.WhoAmI.Call(t.Context(), client, api.None{}); api.CodeOf(err) != ends || err == nil && got.Name != want.Name || a.total > 6*api.PageBytes {
				t.Errorf("with %d pages from each leader, %d bytes came: %v", pagesPerLeader, a.total, err)
			}
		})
	}
}

func TestLongRepliesStayWithinTheirRoomAndWithTheirToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLongReplies(10 * sendingParts)
		keep := func(token, name byte, bytes int, want api.Code) {
			t.Helper()
			if err := l.keep(replyName{ident.Hash{token}, ident.Hash{name}}, make([]byte, bytes)); api.CodeOf(err) != want {
				t.Errorf("reply %d of token %d: %v", name, token, err)
			}
		}
		keep(1, 1, 25, "")
		keep(1, 1, 25, "")
		keep(1, 2, 1, api.Unavailable)
		keep(2, 3, 10, "")
		keep(3, 4, 10, api.Unavailable)
		if _, err := l.page(replyName{ident.Hash{2}, ident.Hash{1}}, 0); api.CodeOf(err) != api.NotFound {
			t.Errorf("another token's page: %v", err)
		}
		time.Sleep(yieldsAfter)
		keep(3, 4, 1000, "")
		time.Sleep(keptFor + time.Second)
		if _, err := l.page(replyName{ident.Hash{3}, ident.Hash{4}}, 0); api.CodeOf(err) != api.NotFound {
			t.Errorf("a reply that nobody fetched: %v", err)
		}
	})
}
