package directory

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"

	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

// afterJobs returns a directory that has archived so many jobs of 50 groups, each with its list and its sketch of readers.
func afterJobs(t testing.TB, jobs int) *State {
	s := founded(t, 8)
	terms := job.Terms{Groups: 50, Documents: 50, Cap: 5, Checks: 1, Weight: 1, Combine: true, Function: spec.Spec{Format: spec.Current}}
	for i := range jobs {
		order, readers := job.Order{Customer: 1, Terms: terms}, make(Readers, 100)
		for _, random := range [][]byte{order.ID[:], order.Manifest[:], order.Seed[:], readers} {
			rand.Read(random)
		}
		status := job.Status{State: job.Finished, Terms: terms, Stored: 50, Accepted: 50, Grants: 200, Reads: 200, EndedMs: 1.8e12 + 777*int64(i)}
		do(t, s, Command{Bind: &Bind{Customer: 1, Name: fmt.Sprint("batch-", i), Order: order, Listed: true}})
		do(t, s, Command{Archive: &Archive{Job: order.ID, Key: fmt.Sprint("archives/", order.ID, "/", rand.Text()), Bytes: 10_000, Work: 1, Status: &status, Readers: readers}})
	}
	return s
}

func TestAnEndedJobAddsLittleToASnapshot(t *testing.T) {
	const jobs = 2000
	s, restored := afterJobs(t, jobs), New()
	data := snapshotOf(t, s)
	if err := restored.Restore(bytes.NewReader(data)); err != nil || !bytes.Equal(snapshotOf(t, restored), data) || len(restored.Lists) != jobs || len(restored.Jobs()) != jobs {
		t.Errorf("it restores with %d jobs and %d lists: %v", len(restored.Jobs()), len(restored.Lists), err)
	}
	if each := len(data) / jobs; each > 350 {
		t.Errorf("each takes %d bytes", each)
	}
}

func BenchmarkALongHistory(b *testing.B) {
	const jobs = 100_000
	s := afterJobs(b, jobs)
	data := snapshotOf(b, s)
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			snapshotOf(b, s)
		}
		b.ReportMetric(float64(len(data))/jobs, "B/job")
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			if err := New().Restore(bytes.NewReader(data)); err != nil {
				b.Fatal(err)
			}
		}
	})
}
