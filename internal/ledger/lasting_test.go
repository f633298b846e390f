package ledger_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"capline/client"
	"capline/internal/base/must"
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

// keepLogs returns a function that takes the store's logs back to now, with all that tells how far they came. It kills the ledgers.
func (r *rig) keepLogs() (putBack func()) {
	var logsBack func()
	r.whileDown(func() { logsBack = r.keep(r.inStore("logs"), r.inStore("marks"), r.inStore("clusters")) })
	return func() {
		for _, p := range r.Ledgers {
			p.Kill()
		}
		logsBack()
	}
}

func TestAnArchiveWhoseOwnerTheLogsHaveLostOpensNoSecondBudget(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	backup := r.backUp()
	running, _ := r.halfRun()
	putBack := r.keepLogs()
	lost := r.numberOf("xena")
	must.Get(r.operator.Merge(t.Context(), "owner-2", "xena"))
	r.holdCombines.Store(false)
	r.await("an archive", func() bool { return r.status(running).Archived })
	putBack()

	r.restore(backup)
	if next := r.numberOf("yuri"); next <= lost {
		t.Errorf("number %d was lost, and the next owner gets %d", lost, next)
	}
	owners, err := r.operator.Accounts(t.Context(), client.Owner)
	if fleet, _ := r.operator.Fleet(t.Context()); len(owners) != rigOwners+1 || fleet.Owners != rigOwners+1 || fleet.Enrollments != rigOwners+1 {
		t.Errorf("there are %d owners (%v), in the fleet %+v", len(owners), err, fleet)
	}
	r.await("a rerun to be refused", func() bool {
		_, err := r.customer.PlanRerun(t.Context(), running, client.RerunOptions{})
		return client.CodeOf(err) == client.Refused
	})
}

func TestAJobWhoseOwnerTheBackupLacksOutlastsRestoresWithHerBudget(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startMachines(invite(t, r.operator, 3))
	backup := r.backUp()
	job, err := client.NewJob(t.TempDir(), documents(rigGroups/10), client.JobOptions{FreshBudget: true, Cap: client.Percent(100)})
	check(t, err)
	_, err = r.customer.Submit(t.Context(), job, documents(rigGroups/10), nil)
	check(t, err)

	xena, err := r.operator.Invite(t.Context(), client.Owner, "xena") // the fourth, without whom it cannot finish
	check(t, err)
	r.startMachines(xena)
	r.await("an archive", func() bool { return r.status(job).Archived })
	seen, err := r.results(t.Context(), job)
	check(t, err)
	for _, p := range r.Ledgers {
		p.Kill()
	}

	for range 2 {
		r.restore(backup)
		r.checkEndedWith(job, seen, client.Finished)
		if given, err := r.customer.GivenTo(t.Context(), job.ID(), "xena"); len(seen) != rigGroups/10 || len(given.Groups) != len(seen) || given.Partial {
			t.Errorf("of %d groups, xena was given %+v: %v", len(seen), given, err)
		}
		if _, err := r.operator.Invite(t.Context(), client.Owner, "xena"); client.CodeOf(err) != client.Conflict {
			t.Errorf("inviting her again gave: %v", err)
		}
	}
	check(t, r.operator.Vouch(t.Context()))
	rerun, err := r.customer.Rerun(t.Context(), job, client.RerunOptions{})
	check(t, err)
	// That takes her machine again.
	if status, err := r.customer.Wait(t.Context(), rerun.Job.ID()); status.State != client.Finished || status.Owners != 4 {
		t.Errorf("the rerun is %s, with %d owners: %v", status.State, status.Owners, err)
	}
}

func TestAnArchiveWithALostMergeOpensWholeAndTakesLaterOnes(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	backup := r.backUp()
	job, seen := r.halfRun()
	putBack := r.keepLogs()
	must.Get(r.operator.Merge(t.Context(), "owner-2", "owner-3"))
	r.holdCombines.Store(false)
	r.await("an archive", func() bool { return r.status(job).Archived })
	putBack()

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

func TestAnArchiveStandsAgainstABackupThatHasAsMuchOfItsJob(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	job := r.waitingJob()
	backup := r.backUp()
	_, err := r.customer.Cancel(t.Context(), job.ID())
	check(t, err)
	r.await("an archive", func() bool { return r.status(job).Archived })
	before := r.status(job)

	r.restore(backup)
	if after := r.status(job); after.Reason != before.Reason {
		t.Errorf("it was archived with %q, and now has %q", before.Reason, after.Reason)
	}
	if _, err = r.customer.Rerun(t.Context(), job, client.RerunOptions{}); err != nil {
		t.Errorf("running its documents again gave: %v", err)
	}
}
