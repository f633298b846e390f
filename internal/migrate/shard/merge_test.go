package shard_test

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// twins returns a fleet whose enrollments 1 and 2 are giants that have read all that they may.
func twins(t *testing.T, margin uint32) (*shardtest.Fleet, *job.Job) {
	f := shardtest.New(1)
	f.Enroll(2, 100)
	f.Enroll(100, 1)
	terms := shardtest.Terms(1000, 100)
	terms.MergeMargin = margin
	j := f.Submit(terms)
	if !f.RunUntil(time.Minute, func() bool { return j.Spent(1) && j.Spent(2) }) {
		t.Fatal("the giants never filled up")
	}
	return f, j
}

func TestTheDefaultMarginKeepsAnyTwoMergedOwnersUnderTheCap(t *testing.T) {
	f, j := twins(t, 0)
	f.Merge(1, 2)
	if status := finish(t, f, j, time.Hour); len(status.Overruns) > 0 {
		t.Errorf("%+v", status.Overruns)
	}
	checkResults(t, j)
}

func TestAnOverrunHoldsTheJobWithTheExactGroupsUntilTheCustomerResumes(t *testing.T) {
	f, j := twins(t, 1)
	preview := j.PreviewMerge(roster.Merge{1, 2})
	f.Merge(1, 2)
	status := hold(t, f, j, job.HoldOverrun)
	union := f.Exposure(j.Order().ID, 1)
	if len(status.Overruns[0].Groups) != union || union >= 200 || int(preview.Exposure) != union || int(j.Exposure(2)) != union {
		t.Fatalf("the machines read %d groups; the preview said %d, and the status %+v", union, preview.Exposure, status)
	}
	if resent := f.Turn(f.Machines[0], ask(0)); len(resent.Grants) > 0 {
		t.Error("an owner over the cap was sent its hand again")
	}
	f.Apply(shard.AppendResume(nil, j.Order().ID, status.Notice-1))
	if f.RunFor(time.Minute); j.Status().Grants != status.Grants {
		t.Error("a held job went on dealing")
	}
	f.Apply(shard.AppendResume(nil, j.Order().ID, status.Notice))
	status = finish(t, f, j, time.Hour)
	if !status.Overruns[0].Acknowledged || status.Terms.Cap != 100 || f.Exposure(j.Order().ID, 1) != union {
		t.Errorf("%+v", status)
	}
	checkResults(t, j)
}

func TestAMergeCountsItsOwnersReadsOnEveryPageAndNobodyElses(t *testing.T) {
	for checks := uint32(1); checks <= 2; checks++ {
		f := shardtest.New(1)
		f.Enroll(200, 2)
		// The next owners share the low bits of their numbers with the first.
		f.Enroll(1<<16-200, 0)
		f.Enroll(200, 2)
		terms := shardtest.Terms(40_000, 4000)
		terms.Checks = checks
		j := f.Submit(terms)
		if !f.RunUntil(time.Minute, func() bool { return j.Status().CombinesAccepted >= 100 }) {
			t.Fatalf("%+v", j.Status())
		}
		for _, pair := range []roster.Merge{{1, 2}, {3, 1<<16 + 4}, {2, 1<<16 + 1}} {
			f.Merge(pair...)
			if charged, read := int(j.Exposure(pair[0])), f.Exposure(j.Order().ID, pair[0]); charged != read || read == 0 {
				t.Errorf("with %d checks, %v read %d groups, and were charged for %d", checks, pair, read, charged)
			}
		}
	}
}

// agreeOn has enrollments 1 and 2 agree on a result for the job's only group, while its combine keeps the job open.
func agreeOn(t *testing.T, sealed []byte) (*shardtest.Fleet, *job.Job) {
	f := shardtest.New(1)
	f.Enroll(8, 1)
	j := f.Submit(shardtest.Terms(1, 1))
	for _, m := range f.Machines[:2] {
		f.Turn(m, ask(1))
		f.Turn(m, exchange.Request{Seq: 2, Job: j.Order().ID, Reports: []exchange.Report{{Sealed: sealed}}})
	}
	if j.Status().Accepted != 1 {
		t.Fatal("the result was not accepted")
	}
	f.Merge(1, 2)
	return f, j
}

func TestAResultThatLostItsIndependenceGetsAFreshCheck(t *testing.T) {
	f, j := agreeOn(t, shardtest.Answer(0))
	if status := j.Status(); len(status.Dependent) != 1 || status.Reads != 1 {
		t.Fatalf("%+v", status)
	}
	if status := finish(t, f, j, time.Hour); len(status.Dependent) != 0 || status.Reads != 4 {
		t.Errorf("%+v", status)
	}
}

func TestAResultThatIndependentOwnersContradictKeepsItsBytesAndIsDisputed(t *testing.T) {
	f, j := agreeOn(t, []byte("plot"))
	status := hold(t, f, j, job.HoldDisputed)
	if r := results(t, j, 0)[0]; !r.Disputed || string(r.Sealed) != "plot" || len(status.Disputed) != 1 {
		t.Errorf("%+v, %+v", r, status)
	}
}

func TestAJobOpenedLaterStartsWithEarlierMerges(t *testing.T) {
	f := shardtest.New(1)
	f.Enroll(3, 100)
	f.Enroll(100, 1)
	f.Merge(3, 2)
	f.Merge(1, 2)
	j := f.Submit(shardtest.Terms(1000, 100))
	finish(t, f, j, time.Hour)
	if read := f.Exposure(j.Order().ID, 3); read != 50 {
		t.Errorf("the chain of three read %d groups", read)
	}
}

func TestAnArchivedJobReportsLaterMergesAsItWouldHaveInTheShard(t *testing.T) {
	f, j := twins(t, 1)
	finish(t, f, j, time.Hour)
	var archive bytes.Buffer
	if err := j.Snapshot()(&archive); err != nil {
		t.Fatal(err)
	}
	merges := []roster.Merge{{1, 2}, {2, 3, 4, 5, 6, 7, 8, 9}}
	for _, merge := range merges {
		f.Merge(merge...)
	}
	loaded, err := job.LoadArchive(&archive, merges)
	if err != nil {
		t.Fatal(err)
	}
	status := loaded.Status()
	if status.State != job.Finished || len(status.Overruns) != 1 || len(status.Dependent) == 0 ||
		len(status.Overruns[0].Groups) != f.Exposure(j.Order().ID, ident.Enrollment(1)) {
		t.Errorf("%+v", status)
	}
	if !reflect.DeepEqual(status, j.Status()) || !reflect.DeepEqual(loaded.Transcript(), j.Transcript()) {
		t.Error("the archive and the shard differ")
	}
	if loaded.Order().WrappedSecret != nil {
		t.Error("the archive holds the job's secret")
	}
	checkResults(t, loaded)
}
