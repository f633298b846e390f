package policy_test

import (
	"testing"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

func TestOnlyAJobThatUnderstatesItsDocumentsIsCancelledForItsResults(t *testing.T) {
	t.Parallel()
	const groups = 2000
	for declared, wantCancelled := range map[uint64]bool{groups: true, groups * spec.MaxGroupDocs: false} {
		f, job := newFleet(t, 1), terms(groups, groups)
		job.Documents, job.Combine, job.Function.Format = declared, false, spec.Current
		for _, m := range f.enroll(50, 1) {
			m.behave = func(r *exchange.Report) bool {
				r.Sealed = make([]byte, job.Function.ResultSize(spec.MaxGroupDocs)+16)
				return true
			}
		}
		j := f.submit(job)
		f.runUntil(10*time.Minute, j.Ended)
		if cancelled, _ := j.Cancelled(); !j.Ended() || cancelled != wantCancelled || j.LeastResultBytes() > 2*job.Reservation() {
			t.Errorf("with %d documents declared, the job is %+v", declared, f.status(j))
		}
	}
}

func TestOnlyAJobThatUnderstatesItsDocumentsIsCancelledForItsLargeResults(t *testing.T) {
	t.Parallel()
	const groups, documents = 2000, 20
	for declared, wantCancelled := range map[uint64]bool{groups: true, groups * documents: false} {
		f, large := newFleet(t, 1), terms(groups, groups)
		large.Documents, large.Combine, large.Function = declared, false, spec.Spec{Format: spec.Current, Large: true, ResultBytes: 1000}
		f.scribe.Locate = func(ident.Job, ident.Task, []byte) job.Location { return job.Segment{1}.At(0) }
		stub := exchange.NewStub(nil, make([]byte, large.Function.ResultSize(documents)+16))
		for _, m := range f.enroll(50, 1) {
			m.behave = func(r *exchange.Report) bool {
				r.Sealed = stub
				return true
			}
		}
		j := f.submit(large)
		f.runUntil(10*time.Minute, j.Ended)
		if cancelled, _ := j.Cancelled(); !j.Ended() || cancelled != wantCancelled || j.StoredBytes() > 3*large.StoredRoom() {
			t.Errorf("with %d documents declared, the job stores %d bytes and is %+v", declared, j.StoredBytes(), f.status(j))
		}
	}
}

func TestOnlyARerunThatUnderstatesItsDocumentsIsCancelledForItsLargeResults(t *testing.T) {
	t.Parallel()
	const groups, run, documents = 400, 40, 20 // Its groups have 20 documents, and the others one.
	for declared, wantCancelled := range map[uint64]bool{run: true, run * documents: false, 0: false} {
		f, large := newFleet(t, 1), terms(groups, groups)
		large.Documents, large.Combine, large.Function = groups-run+run*documents, false, spec.Spec{Format: spec.Current, Large: true, ResultBytes: 1000}
		f.scribe.Locate = func(ident.Job, ident.Task, []byte) job.Location { return job.Segment{1}.At(0) }
		stub := exchange.NewStub(nil, make([]byte, large.Function.ResultSize(1)+16))
		for _, m := range f.enroll(50, 1) {
			m.behave = func(r *exchange.Report) bool {
				r.Sealed = stub
				return true
			}
		}
		first := f.submit(large)
		f.runUntil(10*time.Minute, first.Ended)
		stub = exchange.NewStub(nil, make([]byte, large.Function.ResultSize(documents)+16))
		j := f.rerun(first, func(group uint32) bool { return group >= run }, func(o *job.Order) { o.Skipped, o.RunDocuments = groups-run, declared })
		f.runUntil(10*time.Minute, j.Ended)
		if cancelled, _ := j.Cancelled(); !j.Ended() || cancelled != wantCancelled {
			t.Errorf("with %d documents declared, the rerun stores %d bytes and is %+v", declared, j.StoredBytes(), f.status(j))
		}
	}
}
