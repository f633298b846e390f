package kernel_test

import (
	"bytes"
	"testing"

	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

func TestALargeResultIsAcceptedOnlyWithItsLocationAndACombineGetsItsSummary(t *testing.T) {
	k, id, group := new(kernel.Kernel), ident.Job{1}, ident.GroupTask(0)
	order := job.Order{ID: id, Terms: job.Terms{Groups: 1, Cap: 1, Checks: 1, Combine: true, Function: spec.Spec{Large: true}}}
	k.Apply(kernel.NewEntry(nil).Follow(&feed.Update{To: 1, Open: []job.Order{order}}).Store(id, 0, 1, ident.Hash{}).
		Decided(kernel.Commands{}.SetLimit(id, 1).SetWindow(id, 2)), false)
	var seq uint64
	turn := func(owner ident.Enrollment, offers []kernel.Offer, reports ...kernel.Report) kernel.Reply {
		seq++
		return k.Apply(kernel.NewEntry(nil).Turn(&kernel.Turn{Machine: ident.Machine(owner), Enrollment: owner, Seq: seq, Want: 1, Offers: offers, Reports: reports}), true).Replies[0]
	}
	turn(1, []kernel.Offer{{Job: 1, Deck: kernel.Fresh, N: 1}})
	turn(2, []kernel.Offer{{Job: 1, Deck: kernel.Fresh, N: 1}})

	report := kernel.Report{Held: kernel.Held{Job: 1, Task: group}, Sealed: exchange.NewStub([]byte("summary"), []byte("long records"))}
	if first, second := turn(1, nil, report), turn(2, nil, report); len(first.Closed) != 1 || len(second.Closed) != 0 || k.Job(id).Verdict(group) != kernel.Open {
		t.Fatalf("with no location the reports gave %+v and %+v", first.Closed, second.Closed)
	}
	report.Location = job.Segment{7}.At(9)
	turn(2, nil, report)

	var snapshot bytes.Buffer
	must.Get(0, k.Snapshot()(&snapshot))
	must.Get(0, k.Restore(&snapshot))
	want := job.Result{Task: group, Sealed: report.Sealed, Location: report.Location}
	if got := k.Job(id).AppendResult(nil, group); !bytes.Equal(got, want.Append(nil)) || k.Job(id).StoredBytes() != int64(len("long records")) {
		t.Fatalf("the result is %q, of %d bytes", got, k.Job(id).StoredBytes())
	}

	combine := ident.CombineTask(0)
	k.Apply(kernel.NewEntry(nil).Decided(kernel.Commands{}.FormCombine(id, []uint32{0}).List(id, []ident.Enrollment{3}).
		DrawLot(id, combine, kernel.Lot{Names: 1, Listed: true})), false)
	if grants := turn(3, []kernel.Offer{{Job: 1, Deck: kernel.Won, N: 1, Task: combine}}).Grants; len(grants) != 1 || string(grants[0].Inputs()[0].Sealed) != "summary" {
		t.Errorf("the combine was granted as %+v", grants)
	}
}
