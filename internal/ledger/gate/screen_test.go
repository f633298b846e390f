package gate

import (
	"bytes"
	"testing"

	"capline/internal/migrate/shard"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
	"capline/internal/proto/wire"
)

// reportOn returns a genuine report of the largest size.
func (r *rig) reportOn(task ident.Task) exchange.Report {
	schedule := secret.Keys()
	_, seen, err := schedule.Group(task.Index()).Open(nil, schedule.SealGroup(nil, task.Index(), []byte("text")))
	check(r.t, err)
	return exchange.Report{Task: task, Sealed: bytes.Repeat([]byte{1}, exchange.MaxSealedResult), Witness: seen}
}

// fullRequest makes up a full hand of reports, with the given ones last.
func fullRequest(seq uint64, reports ...exchange.Report) exchange.Request {
	request := exchange.Request{Seq: seq, Cores: 1, Job: secret.ID()}
	for i := range uint32(exchange.MaxHand - len(reports)) {
		request.Reports = append(request.Reports, exchange.Report{Task: ident.CombineTask(i), Sealed: make([]byte, exchange.MaxSealedResult)})
	}
	request.Reports = append(request.Reports, reports...)
	return request
}

func (r *rig) logged() int64 { return r.shard.group.Status().LogBytes }

func (r *rig) resultsTaken() (count int) {
	var records [][]byte
	check(r.t, r.shard.Do(r.t.Context(), shard.AppendCheckpoint(nil, secret.ID()), func(s *shard.State) { records = s.Job(secret.ID()).Transcript() }))
	for _, record := range records {
		check(r.t, transcript.Read(record, func(event transcript.Event) error {
			if event.Kind == transcript.Report {
				count++
			}
			return nil
		}))
	}
	return count
}

func TestJunkReportsStayOutOfTheLog(t *testing.T) {
	for name, next := range map[string]func(r *rig, i uint64, held ident.Task) exchange.Request{
		"under a spent number": func(*rig, uint64, ident.Task) exchange.Request { return fullRequest(0) },
		"under new numbers":    func(_ *rig, i uint64, _ ident.Task) exchange.Request { return fullRequest(2 + i) },
		"under huge numbers":   func(_ *rig, i uint64, _ ident.Task) exchange.Request { return fullRequest(2 + i<<(64-seqShift)) },
		"beside a forged one": func(_ *rig, _ uint64, held ident.Task) exchange.Request {
			return fullRequest(2, exchange.Report{Task: held})
		},
		"as copies of a true one": func(r *rig, i uint64, held ident.Task) exchange.Request {
			request := fullRequest(2 + i)
			for j := range request.Reports {
				request.Reports[j] = r.reportOn(held)
			}
			return request
		},
	} {
		r := newRig(t)
		_, first := r.send(r.forward(1, firstAsk))
		before := r.logged()
		for i := range uint64(20) {
			if verdict, _ := r.send(r.forward(1, next(r, i, first.Grants[0].Task))); verdict.Status != wire.Answered {
				t.Fatalf("%s: status %d", name, verdict.Status)
			}
		}
		if grown := r.logged() - before; grown > exchange.MaxRequest/8 {
			t.Errorf("%s: twenty requests put %d bytes in the log", name, grown)
		}
	}
}

func TestCopiesOfAReportThatRaceEachOtherAreNotAllLogged(t *testing.T) {
	r := newRig(t)
	_, first := r.send(r.forward(1, firstAsk))
	f := r.forward(1, exchange.Request{Seq: 2, Job: secret.ID(), Reports: []exchange.Report{r.reportOn(first.Grants[0].Task)}})
	const copies = 200
	before := r.logged()
	for f.ID = 0; f.ID < copies; f.ID++ {
		r.out.Send(f.Append(nil))
	}
	for range copies {
		<-r.verdicts
	}
	if r.reads(); r.logged()-before > copies/10*exchange.MaxSealedResult {
		t.Errorf("the log grew by %d bytes", r.logged()-before)
	}
}

func TestAnHonestReportCountsWithOrWithoutItsPass(t *testing.T) {
	for name, test := range map[string]struct {
		befall   func(*rig)
		screened bool
	}{
		"as dealt":                    {func(*rig) {}, false},
		"after its entry was lost":    {func(r *rig) { r.shard.passes.use(1, 2, 1) }, true},
		"after its hand was sent too": {func(r *rig) { r.send(r.forward(1, firstAsk)) }, false},
		"at a new leader": {func(r *rig) {
			r.shard.passes[1].Store(0)
			r.shard.setTerm(99)
			r.reads()
		}, false},
	} {
		r := newRig(t)
		_, first := r.send(r.forward(1, firstAsk))
		report := r.reportOn(first.Grants[0].Task)
		test.befall(r)
		if hasPass := r.shard.passes[1].Load()&countMask > 0; hasPass == test.screened {
			t.Errorf("%s: has a pass: %v", name, hasPass)
		}
		f := r.forward(1, exchange.Request{Seq: 2, Want: 1, Cores: 1, Job: secret.ID(), Reports: []exchange.Report{report}})
		_, reply := r.send(f)
		_, again := r.send(f)
		if reply.Seq != 2 || again.Seq != 2 || len(reply.Grants) != 1 || len(again.Grants) != 1 || again.Grants[0].Task != reply.Grants[0].Task {
			t.Errorf("%s: got %+v, and then %+v", name, reply, again)
		}
		if got := r.resultsTaken(); got != 1 {
			t.Errorf("%s: the transcript has %d reports", name, got)
		}
	}
}
