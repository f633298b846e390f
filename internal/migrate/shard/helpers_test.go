package shard_test

import (
	"bytes"
	"testing"
	"time"

	"capline/internal/migrate/job"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

func finish(t *testing.T, f *shardtest.Fleet, j *job.Job, within time.Duration) job.Status {
	t.Helper()
	if !f.RunUntil(within, j.Ended) || j.State() != job.Finished {
		t.Fatalf("after %v the job is not finished: %+v", f.Now, j.Status())
	}
	return j.Status()
}

func hold(t *testing.T, f *shardtest.Fleet, j *job.Job, want job.Hold) job.Status {
	t.Helper()
	f.RunUntil(10*time.Minute, func() bool { return j.State() != job.Running })
	status := j.Status()
	if status.Hold != want || status.Reason == "" {
		t.Fatalf("want a hold for %s with a reason, have %+v", want, status)
	}
	return status
}

func results(t *testing.T, j *job.Job, from ident.Task) []job.Result {
	t.Helper()
	var all []job.Result
	for more := true; more; {
		var page []byte
		page, from, more = j.Results(from, 1000)
		if err := job.ReadResults(page, func(r job.Result) error { all = append(all, r); return nil }); err != nil {
			t.Fatal(err)
		}
	}
	return all
}

// checkResults demands every group's true result, and true combines that cover each group once.
func checkResults(t *testing.T, j *job.Job) {
	t.Helper()
	terms := j.Order().Terms
	groups, covered := results(t, j, ident.GroupTask(0)), make([]int, terms.Groups)
	if len(groups) != int(terms.Groups) {
		t.Fatalf("%d results for %d groups", len(groups), terms.Groups)
	}
	for _, r := range append(groups, results(t, j, ident.CombineTask(0))...) {
		if !bytes.Equal(r.Sealed, shardtest.Answer(r.Task)) {
			t.Fatalf("%v has the result %q (%v)", r.Task, r.Sealed, r.Failure)
		}
		for _, group := range r.Inputs {
			covered[group]++
		}
	}
	for group, times := range covered {
		if terms.Combine && times != 1 {
			t.Fatalf("group %d is under %d combines", group, times)
		}
	}
}

func misbehave(machines []*shardtest.Machine, how func(*exchange.Report) bool) {
	for _, m := range machines {
		m.Misbehave = how
	}
}

func lie(f *shardtest.Fleet) func(*exchange.Report) bool {
	return func(r *exchange.Report) bool {
		r.Sealed = shardtest.Answer(ident.Task(f.Rand.Uint32() | 1<<31))
		return true
	}
}

func crash(r *exchange.Report) bool {
	r.Failure = exchange.Crashed
	return true
}

func abandon(*exchange.Report) bool { return false }

func ask(seq uint64) exchange.Request {
	return exchange.Request{Seq: seq, Want: exchange.MaxHand, Cores: 1}
}

func fixedWork(d time.Duration) func(ident.Task) time.Duration {
	return func(ident.Task) time.Duration { return d }
}
