package exchange_test

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// A message is a pointer to one of the things that a machine and the ledger say.
type message[T any] interface {
	*T
	Append([]byte) []byte
	Decode([]byte) error
}

func sampleRequest() *exchange.Request {
	first, second := ident.Job{1}, ident.Job{2}
	return &exchange.Request{Seq: 300, Want: 4, Idle: 1, Cores: 300, MemoryMiB: 4096, NoModules: true, Stamp: exchange.Stamp{Seq: 299, Proof: exchange.Proof{9}}, Shunned: []ident.Job{first}, Reports: []exchange.Report{
		{Job: first, Task: ident.GroupTask(7), Faulty: true, Sealed: []byte("result"), WorkedMicros: 1e12, LongestMicros: 1e11, InputEcho: [32]byte{1}},
		{Job: first, Task: ident.GroupTask(8), Failure: exchange.Crashed, InputEcho: [32]byte{2}},
		{Job: second, Task: ident.GroupTask(9), Failure: exchange.Disowned},
		{Job: second, Task: ident.GroupTask(10), Failure: exchange.NoRoom},
		{Job: first, Task: ident.CombineTask(1), Sealed: []byte("partial")},
	}, Progress: []exchange.Progress{
		{Name: exchange.Name{Job: second, Task: ident.GroupTask(11)}, Done: exchange.AllDone / 3, WorkedMillis: 1e9, LeftMillis: 7},
		{Name: exchange.Name{Job: first, Task: ident.CombineTask(2)}},
	}}
}

func sampleReply() *exchange.Reply {
	return &exchange.Reply{Seq: 300, Proof: exchange.Proof{9}, Advice: exchange.Advice{Prompt: true, Unhurried: 1 << 31, Pace: exchange.Pace{Time: 900, Tasks: 7}}, Parts: []exchange.Part{
		{Job: ident.Job{1}, Input: ident.Job{1}, Function: spec.Spec{Module: [32]byte{5}, Needs: spec.Tensors, MemoryMiB: 64, Seconds: 9, Format: spec.Current, ResultBytes: 300, SummaryBytes: 20}, Grants: []exchange.Grant{
			{Task: ident.GroupTask(7), Key: [32]byte{1}},
			{Task: ident.CombineTask(1), Key: [32]byte{2}, Inputs: []exchange.Input{{Group: 3, Key: [32]byte{3}, Sealed: []byte("result")}}},
		}},
		{Job: ident.Job{2}, Input: ident.Job{3}, Grants: []exchange.Grant{{Task: ident.GroupTask(7), Key: [32]byte{4}}}},
	}}
}

func checkWhole[T any, M message[T]](t *testing.T, sent M) {
	t.Helper()
	data, read := sent.Append(nil), M(new(T))
	if err := read.Decode(data); err != nil || !reflect.DeepEqual(read, sent) {
		t.Errorf("%+v reads as %+v, %v", sent, read, err)
	}
	for n := range data {
		if read.Decode(data[:n]) == nil {
			t.Errorf("the first %d bytes of %+v are accepted", n, sent)
		}
	}
	if read.Decode(append(data, 0)) == nil {
		t.Errorf("a byte after %+v is accepted", sent)
	}
	later := M(new(T))
	if err := later.Decode(append(data, 7, 2, 'h', 'i', 9, 0)); err != nil || !reflect.DeepEqual(later, sent) {
		t.Errorf("with a later release's fields, %+v reads as %+v, %v", sent, later, err)
	}
	if read.Decode(append(data, 7, 2, 'h')) == nil {
		t.Errorf("a field that is cut short after %+v is accepted", sent)
	}
}

func TestMessagesReadBackOnlyWhenWhole(t *testing.T) {
	checkWhole(t, sampleRequest())
	checkWhole(t, &exchange.Request{Seq: 1, Want: 1})
	checkWhole(t, sampleReply())
	checkWhole(t, &exchange.Reply{Seq: 1})
	checkWhole(t, &exchange.Present{Call: 3, Stamp: exchange.Stamp{Seq: 1, Proof: exchange.Proof{2}}})
	checkWhole(t, &exchange.Beat{Token: 1 << 60, Instance: 2})
	checkWhole(t, &exchange.BeatReply{Token: 1, Again: true, Bar: exchange.Revoked})
}

func TestAbilitiesThatAShardDoesNotKnowAreSkipped(t *testing.T) {
	for names, noModules := range map[string]bool{"\x02\x06avx512\x04wasi": false, "\x01\x06avx512": true} {
		var read exchange.Request
		data := bytes.Replace((&exchange.Request{Seq: 1, Lacks: spec.AllAbilities}).Append(nil), []byte("\x01\x04wasi"), []byte(names), 1)
		if err := read.Decode(data); err != nil || read.NoModules != noModules || read.Lacks != spec.AllAbilities {
			t.Errorf("%q reads as %+v, %v", names, read, err)
		}
	}
}

func TestARequestsLengthShowsNeitherFaultsNorTimes(t *testing.T) {
	other := sampleRequest()
	other.Reports[0].Faulty, other.Reports[0].WorkedMicros = false, 1
	if got, want := len(other.Append(nil)), len(sampleRequest().Append(nil)); got != want {
		t.Fatalf("%d bytes against %d", got, want)
	}
}

func TestAReplyListsNoMoreThanAMachineMayHold(t *testing.T) {
	half := exchange.Part{Grants: make([]exchange.Grant, exchange.MaxHeld/2)}
	reply := exchange.Reply{Parts: []exchange.Part{half, half}}
	if err := new(exchange.Reply).Decode(reply.Append(nil)); err != nil {
		t.Error(err)
	}
	if reply.Parts = append(reply.Parts, sampleReply().Parts[1]); new(exchange.Reply).Decode(reply.Append(nil)) == nil {
		t.Error("one grant too many is accepted")
	}
}

func TestTheLargestRequestFitsAndNoneBeyondALimitIsAccepted(t *testing.T) {
	largest := exchange.Report{Task: math.MaxUint32 - 1, Sealed: make([]byte, exchange.MaxSealedResult)}
	full := exchange.Request{Seq: math.MaxUint64, Want: 255, Cores: 255, Reports: slices.Repeat([]exchange.Report{largest}, exchange.MaxGrants)}
	for i := range full.Reports {
		full.Reports[i].Job[0] = byte(i + 1)
	}
	if data := full.Append(nil); len(data) > exchange.MaxRequest || new(exchange.Request).Decode(data) != nil {
		t.Errorf("the largest request, of %d bytes, does not pass", len(data))
	}
	for name, reports := range map[string][]exchange.Report{
		"too many reports":                   make([]exchange.Report, exchange.MaxGrants+1),
		"too large a result":                 {{Sealed: make([]byte, exchange.MaxSealedResult+1)}},
		"a faulty result that is none":       {{Failure: exchange.Crashed, Faulty: true}},
		"an unknown failure":                 {{Failure: exchange.FailureKinds}},
		"a failure that only a ledger finds": {{Failure: exchange.Disagreed}},
	} {
		if new(exchange.Request).Decode((&exchange.Request{Reports: reports}).Append(nil)) == nil {
			t.Errorf("a request with %s is accepted", name)
		}
	}
}

func fuzz[T any, M message[T]](f *testing.F, sample M) {
	f.Add(sample.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		fresh, reused := M(new(T)), M(new(T))
		if fresh.Decode(data) != nil {
			return
		}
		// Servers decode into a message that held another's, and none of that may show through.
		canonical := fresh.Append(nil)
		if reused.Decode(sample.Append(nil)) != nil || reused.Decode(canonical) != nil || !bytes.Equal(reused.Append(nil), canonical) {
			t.Fatalf("%+v is written and read as %+v", fresh, reused)
		}
	})
}

func FuzzRequest(f *testing.F)   { fuzz(f, sampleRequest()) }
func FuzzReply(f *testing.F)     { fuzz(f, sampleReply()) }
func FuzzBeat(f *testing.F)      { fuzz(f, &exchange.Beat{Token: 1, Instance: 2}) }
func FuzzBeatReply(f *testing.F) { fuzz(f, &exchange.BeatReply{Token: 1, Again: true}) }

func TestQuietAndFirstAreFieldsThatAnEarlierWorkerSkips(t *testing.T) {
	sent := sampleReply()
	plain := sent.Append(nil)
	sent.Quiet, sent.First = 95*time.Second, []ident.Job{{2}, {9}}
	data := sent.Append(nil)
	var read exchange.Reply
	if err := read.Decode(data); err != nil || !reflect.DeepEqual(&read, sent) || !read.IsFirst(ident.Job{9}) || read.IsFirst(ident.Job{1}) {
		t.Errorf("%+v reads as %+v, %v", sent, read, err)
	}
	fields, extends := bytes.CutPrefix(data, plain)
	if r := codec.NewReader(fields); !extends || exchange.Finish(&r) != nil {
		t.Errorf("the reply ends in %x, which is not only fields", fields)
	}
	checkWhole(t, &exchange.Request{Seq: 1, Summonable: true})
}
