package scribe_test

import (
	"bytes"
	"testing"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/scribe"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func TestNewsLeavesOutWhatTheKernelHasNoUseFor(t *testing.T) {
	k := new(kernel.Kernel)
	update := feed.Update{Enrollments: []feed.Enrollment{{ID: 1, Presence: roster.Reachable}}, Whole: true}
	if news := scribe.News(k, update); news != nil {
		t.Errorf("presence alone is written as %q", news)
	}
	update.Enrollments = append(update.Enrollments, feed.Enrollment{ID: 2, Presence: roster.Seen, Barred: true})
	want := kernel.Entry(nil).Follow(&feed.Update{Enrollments: []feed.Enrollment{{ID: 2, Barred: true}}})
	if news := scribe.News(k, update); !bytes.Equal(news, want) {
		t.Errorf("a bar is written as %q", news)
	}
}

func TestATurnIsWhatTheMachineSaidWhateverThePolicyDoesToTheRequest(t *testing.T) {
	k, id := new(kernel.Kernel), ident.Job{1}
	order := job.Order{ID: id, Terms: job.Terms{Groups: 2, Cap: 2, Checks: 1}}
	k.Apply(kernel.NewEntry(nil).Follow(&feed.Update{To: 1, Open: []job.Order{order}}).Store(id, 0, 2, ident.Hash{}).
		Decided(kernel.Commands{}.SetLimit(id, 2).SetWindow(id, 1)).
		Turn(&kernel.Turn{Machine: 1, Enrollment: 7, Seq: 1, Want: 1, Offers: []kernel.Offer{{Job: 1, N: 1}}}), false)
	request := exchange.Request{Seq: 2, Reports: []exchange.Report{
		{Job: ident.Job{2}, Sealed: []byte("of no job")},
		{Job: id, Task: ident.GroupTask(1), Sealed: []byte("not held")},
		{Job: id, Sealed: []byte("label")},
		{Job: id, Sealed: []byte("a second")},
	}}
	var s scribe.Scribe
	s.Hear(k, 9, 9, &exchange.Request{Reports: []exchange.Report{{Job: id, Sealed: []byte("of a stranger")}}})
	s.Hear(k, 1, 7, &request)
	for i, report := range request.Reports {
		if report.Sealed != nil {
			t.Errorf("the policy is shown %q", report.Sealed)
		}
		request.Reports[i], request.Seq = exchange.Report{Job: id, Sealed: []byte("forged")}, 3
	}
	offers := []kernel.Offer{{Job: 1, N: 1}}
	want := kernel.Entry(nil).Turn(&kernel.Turn{Machine: 9, Enrollment: 9}).Turn(&kernel.Turn{
		Machine: 1, Enrollment: 7, Seq: 2, Reports: []kernel.Report{{Held: kernel.Held{Job: 1}, Sealed: []byte("label")}}, Want: 1, Offers: offers,
	})
	if got := s.Turn(s.Turn(nil, 0, 0, nil), 1, 1, offers); !bytes.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
