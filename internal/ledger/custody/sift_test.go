package custody

import (
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
)

// admitting returns a vault that has admitted a job of the built-in function for each secret.
func admitting(t *testing.T, secrets ...keys.JobSecret) *Vault {
	v := NewVault(Secret{1}, ident.Hash{1})
	v.UseStore(must.Get(blob.Open(t.TempDir())))
	for _, secret := range secrets {
		order := &job.Order{ID: secret.ID(), Terms: job.Terms{Function: spec.Spec{Format: spec.Current}}, WrappedSecret: must.Get(v.Wrap(t.Context(), secret))}
		if err := v.Admit(t.Context(), order); err != nil {
			t.Fatal(err)
		}
	}
	return v
}

// reportOn is an honest report on a group of five documents.
func reportOn(secret keys.JobSecret, group uint32) exchange.Report {
	schedule := secret.Keys()
	_, echo, _ := schedule.Group(group).Open(nil, schedule.SealGroup(nil, group, 5, []byte("text")))
	return exchange.Report{Job: secret.ID(), Task: ident.GroupTask(group), InputEcho: echo, Sealed: make([]byte, 5+keys.ResultOverhead)}
}

func TestSiftChecksEachReportAgainstItsOwnJob(t *testing.T) {
	a, b := keys.JobSecret{1}, keys.JobSecret{2}
	v, moved, foreign := admitting(t, a, b), reportOn(a, 1), reportOn(a, 1)
	moved.Task, foreign.Job = ident.GroupTask(2), b.ID()
	request := exchange.Request{Seq: 5, Reports: []exchange.Report{moved, reportOn(a, 1), foreign, reportOn(b, 3), reportOn(a, 4)}}
	if v.Sift(&request) != 2 || request.Seq != 0 || len(request.Reports) != 3 || request.Reports[1].Job != b.ID() {
		t.Fatalf("with false witnesses: %+v", request)
	}
	if request.Seq = 5; v.Sift(&request) != 0 || request.Seq != 5 || request.Reports[0].Failure != exchange.NoFailure {
		t.Errorf("with true ones: %+v", request)
	}
	if v.Forget(a.ID()); v.Sift(&request) != 2 {
		t.Error("a report passed unchecked once its job was forgotten")
	}
}

func TestAResultOfTheWrongLengthIsAFailure(t *testing.T) {
	secret := keys.JobSecret{1}
	v := admitting(t, secret)
	for _, length := range []int{0, 4, 6, spec.MaxResult} {
		report := reportOn(secret, 1)
		report.Sealed, report.Faulty = make([]byte, length+keys.ResultOverhead), true
		request := exchange.Request{Seq: 5, Reports: []exchange.Report{report}}
		if v.Sift(&request) != 0 || request.Reports[0].Failure != exchange.BadOutput || request.Reports[0].Sealed != nil || request.Reports[0].Faulty {
			t.Errorf("%d bytes for five documents pass as %+v", length, request.Reports)
		}
	}
	padded := reportOn(secret, 1)
	padded.InputEcho[17], padded.Sealed = 200, make([]byte, 200+keys.ResultOverhead)
	if keys.InputEcho(padded.InputEcho).Documents() != 200 || v.Sift(&exchange.Request{Reports: []exchange.Report{padded}}) != 1 {
		t.Error("a liar's own count of documents passes")
	}
}
