package exchange_test

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"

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
	return &exchange.Request{Seq: 300, Want: 4, Cores: 2, Job: ident.Job{1}, Reports: []exchange.Report{
		{Task: ident.GroupTask(7), Sealed: []byte("result"), Witness: [32]byte{1}},
		{Task: ident.GroupTask(8), Failure: exchange.Crashed, Witness: [32]byte{2}},
		{Task: ident.GroupTask(9), Failure: exchange.Disowned},
		{Task: ident.CombineTask(1), Sealed: []byte("partial")},
	}}
}

func sampleReply() *exchange.Reply {
	return &exchange.Reply{Seq: 300, Job: ident.Job{1}, Function: spec.Spec{Module: [32]byte{5}, MemoryMiB: 64, Seconds: 9}, Grants: []exchange.Grant{
		{Task: ident.GroupTask(7), Key: [32]byte{1}},
		{Task: ident.CombineTask(1), Key: [32]byte{2}, Inputs: []exchange.Input{{Group: 3, Key: [32]byte{3}, Sealed: []byte("result")}}},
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
}

func TestMessagesReadBackOnlyWhenWhole(t *testing.T) {
	checkWhole(t, sampleRequest())
	checkWhole(t, &exchange.Request{Seq: 1, Want: 1})
	checkWhole(t, sampleReply())
	checkWhole(t, &exchange.Reply{Seq: 1})
	checkWhole(t, &exchange.Beat{Token: 1 << 60, Instance: 2})
	checkWhole(t, &exchange.BeatReply{Token: 1, Again: true, Bar: exchange.Revoked})
}

func TestTheLogKeepsARequestWithoutItsWitnesses(t *testing.T) {
	want, read := sampleRequest(), sampleRequest()
	r := codec.NewReader(want.AppendVerified(nil))
	want.Reports[0].Witness, want.Reports[1].Witness = [32]byte{}, [32]byte{}
	if read.ReadVerified(&r); r.Done() != nil || !reflect.DeepEqual(read, want) {
		t.Fatalf("%+v, %v", read, r.Err())
	}
}

func TestTheLargestRequestFitsAndNoneBeyondALimitIsAccepted(t *testing.T) {
	largest := exchange.Report{Task: math.MaxUint32 - 1, Sealed: make([]byte, exchange.MaxSealedResult)}
	full := exchange.Request{Seq: math.MaxUint64, Want: 255, Cores: 255, Reports: slices.Repeat([]exchange.Report{largest}, exchange.MaxHand)}
	if data := full.Append(nil); len(data) > exchange.MaxRequest || new(exchange.Request).Decode(data) != nil {
		t.Errorf("the largest request, of %d bytes, does not pass", len(data))
	}
	for name, reports := range map[string][]exchange.Report{
		"too many reports":                   make([]exchange.Report, exchange.MaxHand+1),
		"too large a result":                 {{Sealed: make([]byte, exchange.MaxSealedResult+1)}},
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
