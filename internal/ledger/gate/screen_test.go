package gate

import (
	"bytes"
	"testing"

	"capline/internal/kernel"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
	"capline/internal/proto/transcript"
	"capline/internal/proto/wire"
)

// bulky is a function whose results are as large as can be, so that each one that is logged shows.
var bulky = spec.Spec{Format: spec.Current, Module: spec.Hash{1}, ResultBytes: 3000}

const bulkyDocuments = 5

var bulkyResult = bulky.ResultSize(bulkyDocuments) + keys.ResultOverhead

// newHolder returns a rig in which machine 1 holds a task.
func newHolder(t *testing.T) (*rig, ident.Task) {
	r := newRigOf(t, bulky)
	_, first := r.send(r.forward(1, askOf(1)))
	return r, first.Parts[0].Grants[0].Task
}

func askOf(seq uint64, reports ...exchange.Report) exchange.Request {
	return exchange.Request{Seq: seq, Want: 1, Idle: 1, Cores: 1, MemoryMiB: 4096, Reports: reports}
}

// reportOn returns a report that has a group's true echo and the right length.
func (r *rig) reportOn(task ident.Task) exchange.Report {
	schedule := secret.Keys()
	_, seen, err := schedule.Group(task.Index()).Open(nil, schedule.SealGroup(nil, task.Index(), bulkyDocuments, []byte("text")))
	check(r.t, err)
	return exchange.Report{Job: secret.ID(), Task: task, Sealed: bytes.Repeat([]byte{1}, bulkyResult), InputEcho: seen}
}

// fullRequest fills a request up with reports on combines that do not exist.
func fullRequest(seq uint64, reports ...exchange.Report) exchange.Request {
	request := exchange.Request{Seq: seq, Cores: 1}
	for i := range uint32(exchange.MaxGrants - len(reports)) {
		request.Reports = append(request.Reports, exchange.Report{Job: secret.ID(), Task: ident.CombineTask(i), Sealed: make([]byte, exchange.MaxSealedResult)})
	}
	request.Reports = append(request.Reports, reports...)
	return request
}

func (r *rig) logged() int64 { return r.shard.group.Status().LogBytes }

func (r *rig) resultsTaken() (count int) {
	var records [][]byte
	check(r.t, r.shard.Do(r.t.Context(), kernel.Entry(nil).Checkpoint(secret.ID()), func(k *kernel.Kernel, _ *policy.Policy) {
		records = k.Job(secret.ID()).Transcript()
	}))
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

func TestReportsOnTasksThatAMachineDoesNotHoldStayOutOfTheLog(t *testing.T) {
	genuine := func(r *rig, seq uint64, task func(n uint32) ident.Task) exchange.Request {
		request := fullRequest(seq)
		for n := range request.Reports {
			request.Reports[n] = r.reportOn(task(uint32(n)))
		}
		return request
	}
	for name, next := range map[string]func(r *rig, i uint64, held ident.Task) exchange.Request{
		"under a spent number": func(*rig, uint64, ident.Task) exchange.Request { return fullRequest(0) },
		"under new numbers":    func(_ *rig, i uint64, _ ident.Task) exchange.Request { return fullRequest(2 + i) },
		"under huge numbers":   func(_ *rig, i uint64, _ ident.Task) exchange.Request { return fullRequest(2 + i<<58) },
		"beside a forged one": func(_ *rig, _ uint64, held ident.Task) exchange.Request {
			return fullRequest(2, exchange.Report{Job: secret.ID(), Task: held})
		},
		"as copies of a true one": func(r *rig, i uint64, held ident.Task) exchange.Request {
			return genuine(r, 2+i, func(uint32) ident.Task { return held })
		},
		"with true witnesses": func(r *rig, i uint64, held ident.Task) exchange.Request {
			return genuine(r, 2+i, func(n uint32) ident.Task { return ident.GroupTask((held.Index() + 1 + n) % 100) })
		},
	} {
		r, held := newHolder(t)
		before := r.logged()
		for i := range uint64(20) {
			if verdict, _ := r.send(r.forward(1, next(r, i, held))); verdict.Status != wire.Answered {
				t.Fatalf("%s: status %d", name, verdict.Status)
			}
		}
		if grown := r.logged() - before; grown > exchange.MaxRequest/8 {
			t.Errorf("%s: twenty requests put %d bytes in the log", name, grown)
		}
	}
}

func TestCopiesOfAReportThatRaceEachOtherAreNotAllLogged(t *testing.T) {
	r, held := newHolder(t)
	f := r.forward(1, exchange.Request{Seq: 2, Reports: []exchange.Report{r.reportOn(held)}})
	const copies = 200
	before := r.logged()
	for f.ID = 0; f.ID < copies; f.ID++ {
		r.out.Send(f.Append(nil))
	}
	for range copies {
		<-r.verdicts
	}
	if taken := r.resultsTaken(); taken != 1 || r.logged()-before > int64(copies/10*bulkyResult) {
		t.Errorf("%d reports count, and the log grew by %d bytes", taken, r.logged()-before)
	}
}

func TestAnHonestReportPassesTheScreenAndCountsOnce(t *testing.T) {
	for name, befall := range map[string]func(*rig){
		"as dealt":                    func(*rig) {},
		"after its task was sent too": func(r *rig) { r.send(r.forward(1, askOf(1))) },
		"after junk":                  func(r *rig) { r.send(r.forward(1, fullRequest(0))) },
		"at a new leader":             (*rig).changeTenure,
	} {
		r, held := newHolder(t)
		befall(r)
		f := r.forward(1, askOf(2, r.reportOn(held)))
		_, reply := r.send(f)
		_, again := r.send(f)
		if reply.Seq != 2 || again.Seq != 2 || len(reply.Parts) != 1 || len(again.Parts) != 1 || len(again.Parts[0].Grants) != 1 ||
			again.Parts[0].Grants[0].Task != reply.Parts[0].Grants[0].Task {
			t.Errorf("%s: got %+v, and then %+v", name, reply, again)
		}
		if got := r.resultsTaken(); got != 1 {
			t.Errorf("%s: the transcript has %d reports", name, got)
		}
	}
}

func (r *rig) changeTenure() {
	r.shard.setTerm(99)
	for dealing := false; !dealing; {
		// The first entries of a tenure only appoint its policy, and fail.
		_ = r.shard.Do(r.t.Context(), nil, func(_ *kernel.Kernel, p *policy.Policy) {
			p.Follow(wholeFleet())
			dealing = p.Offer().Cards > 0
		})
	}
}
