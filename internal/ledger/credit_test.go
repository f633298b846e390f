package ledger_test

import (
	"os"
	"path/filepath"
	"testing"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/proto/transcript"
)

func TestAJobsWorkCountsOnceWhicheverCopiesAreRestored(t *testing.T) {
	if testing.Short() {
		t.Skip("each of its three restores waits for the old ledgers")
	}
	blobs := filepath.Join(t.TempDir(), "blobs")
	r := newRig(t, localcluster.Options{Blobs: blobs})
	r.startFleet()
	_, err := r.operator.Merge(t.Context(), "owner-0", "owner-1") // The archives then refer to a merge.
	check(t, err)
	job, seen := r.halfRun()
	monday, tuesday := filepath.Join(t.TempDir(), "monday"), filepath.Join(t.TempDir(), "tuesday")
	func() {
		r.mu.Lock() // Every agent stops at its next grant.
		defer r.mu.Unlock()
		r.capline("backup", monday, "--config", r.Ledgers[0].Config)
	}()
	r.await("more results", func() bool { return int(r.status(job).Accepted) >= min(len(seen)+40, rigGroups/2) })
	r.capline("backup", tuesday, "--config", r.Ledgers[0].Config)

	restore := func(backup string) (credited, reported uint64) {
		r.restore(backup)
		r.await("an archive", func() bool { return r.status(job).Archived })
		owners, err := r.operator.Accounts(t.Context(), client.Owner)
		check(t, err)
		for _, owner := range owners {
			credited += owner.Results
		}
		fetched, err := r.customer.Transcript(t.Context(), job.ID())
		check(t, err)
		for _, record := range fetched.Records {
			check(t, transcript.Read(record, func(event transcript.Event) error {
				if event.Kind == transcript.Report {
					reported++
				}
				return nil
			}))
		}
		return credited, reported
	}
	var most uint64
	for _, backup := range []string{monday, tuesday} {
		credited, reported := restore(backup)
		if most = reported; credited != reported || reported == 0 {
			t.Errorf("from %s, owners are credited with %d results, and reported %d", filepath.Base(backup), credited, reported)
		}
	}
	r.capline("customers", "quota", "default", "--stored", "3GiB", "--token", r.OperatorToken) // so that the register has the credit
	archives := filepath.Join(blobs, "archives", job.ID().String())
	check(t, os.Rename(archives, filepath.Join(t.TempDir(), "lost")))
	if credited, _ := restore(monday); credited != most {
		t.Errorf("without the archives, owners are credited with %d results, and reported %d", credited, most)
	}
}
