package ledger_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/proto/ident"
)

func (r *rig) backUp() (backup string) {
	backup = filepath.Join(r.t.TempDir(), "backup")
	r.capline("backup", backup, "--config", r.Ledgers[0].Config)
	return backup
}

func (r *rig) numberOf(invited string) ident.Enrollment {
	invitations, err := r.operator.Invite(r.t.Context(), client.Owner, invited)
	check(r.t, err)
	return invitations[0].Enrollment
}

// mergeInVain makes a merge that the shards apply and the register does not get.
func (r *rig) mergeInVain(names ...string) {
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	before, err := r.operator.Merges(ctx)
	check(r.t, err)
	go func() { _, _ = r.operator.Merge(ctx, names...) }()
	r.await("the merge", func() bool {
		merges, _ := r.operator.Merges(ctx)
		return len(merges) > len(before)
	})
}

func TestNothingThatLastsDependsOnWhatTheRegisterLacks(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	backup := r.backUp()
	earlier, err := r.runJob()
	check(t, err)
	r.await("an archive", func() bool { return r.status(earlier).Archived })
	running, _ := r.halfRun()
	impatient, err := client.New(r.CustomerToken, client.Options{Patience: 1})
	check(t, err)
	defer impatient.Close()

	mend := r.block("register")
	lost := r.numberOf("xena")
	r.mergeInVain("owner-2", "xena")
	r.holdCombines.Store(false)
	r.await("the job's end", func() bool { return r.status(running).State.Ended() })
	if _, err := impatient.Transcript(t.Context(), earlier.ID()); client.CodeOf(err) != client.Unavailable {
		t.Errorf("asking for a checkpoint over a merge that the register lacks gave: %v", err)
	}
	// That has waited for seconds, in which an archive would have been written.
	if archives := r.stored("archives", running.ID().String()); len(archives) > 0 {
		t.Errorf("%q has an owner whom the register lacks", archives)
	}
	for _, p := range r.Ledgers {
		p.Kill()
	}
	mend()

	r.restore(backup)
	if next := r.numberOf("yuri"); next <= lost {
		t.Errorf("number %d was lost, and the next owner gets %d", lost, next)
	}
	owners, err := r.operator.Accounts(t.Context(), client.Owner)
	if fleet, _ := r.operator.Fleet(t.Context()); len(owners) != rigOwners+1 || fleet.Owners != rigOwners+1 || fleet.Enrollments != rigOwners+1 {
		t.Errorf("there are %d owners (%v), in the fleet %+v", len(owners), err, fleet)
	}
	if _, err := r.customer.Rerun(t.Context(), running, client.RerunOptions{}); client.CodeOf(err) != client.Refused {
		t.Errorf("running the lost job's documents again gave: %v", err)
	}
	if _, err := r.customer.Rerun(t.Context(), earlier, client.RerunOptions{}); err != nil {
		t.Errorf("running the archived job's documents again gave: %v", err)
	}
}

func TestAJobIsArchivedOnceTheRegisterHasItsOwners(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	job, _ := r.halfRun()
	mend := r.block("register")
	r.numberOf("xena")
	r.mergeInVain("owner-2", "xena")
	r.holdCombines.Store(false)
	r.await("the job's end", func() bool { return r.status(job).State.Ended() })
	mend()
	r.await("an archive", func() bool { return r.status(job).Archived })
}

func TestAnArchiveWithALostMergeOpensWholeAndTakesLaterOnes(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	backup := r.backUp()
	job, seen := r.halfRun()
	mend := r.block("register")
	r.mergeInVain("owner-2", "owner-3")
	r.holdCombines.Store(false)
	r.await("an archive", func() bool { return r.status(job).Archived })
	for _, p := range r.Ledgers {
		p.Kill()
	}
	mend()

	r.restore(backup)
	r.checkEndedWith(job, seen, client.Finished)
	everyone := make([]string, rigOwners)
	for i := range everyone {
		everyone[i] = fmt.Sprint("owner-", i)
	}
	_, err := r.operator.Merge(t.Context(), everyone...)
	check(t, err)
	r.restore(backup)
	if status := r.status(job); status.Owners != 1 || len(status.Dependent) < rigGroups {
		t.Errorf("with all its owners merged, the job has %d, and %d results that lack independent agreement", status.Owners, len(status.Dependent))
	}
}
