package ledger_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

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

// inviteInVain makes an account that the blob store does not get.
func (r *rig) inviteInVain(role client.Role, name string) (token string, account client.Account) {
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	answered := make(chan []client.Invitation)
	go func() {
		made, err := r.operator.Invite(ctx, role, name)
		if err == nil {
			r.t.Errorf("the invitation of %s is confirmed", name)
		}
		answered <- made
	}()
	r.await("the account", func() bool {
		accounts, _ := r.operator.Accounts(ctx, role)
		if len(accounts) > 0 {
			account = accounts[len(accounts)-1]
		}
		return account.Name == name
	})
	time.Sleep(2 * time.Second) // in which it could be confirmed
	cancel()
	made := <-answered
	if len(made) != 1 {
		r.t.Fatalf("the token of %s is lost", name)
	}
	return made[0].Token.Encode(), account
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

	mend, mendAnnex := r.block("register"), r.block("archives/owners")
	_, xena := r.inviteInVain(client.Owner, "xena")
	lost := ident.Enrollment(xena.ID)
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
	mendAnnex()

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
	r.block("archives/owners")
	r.inviteInVain(client.Owner, "xena")
	r.mergeInVain("owner-2", "xena")
	r.holdCombines.Store(false)
	r.await("the job's end", func() bool { return r.status(job).State.Ended() })
	mend()
	r.await("an archive", func() bool { return r.status(job).Archived })
}

func TestAJobThatFinishesWhileTheRegisterLacksItsOwnerOutlastsRestoresWithHerBudget(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startMachines(invite(t, r.operator, 3))
	backup := r.backUp()
	job, err := client.NewJob(t.TempDir(), documents(rigGroups/10), client.JobOptions{FreshBudget: true, Cap: client.Percent(100)})
	check(t, err)
	_, err = r.customer.Submit(t.Context(), job, documents(rigGroups/10), nil)
	check(t, err)

	mend := r.block("register")
	xena, err := r.operator.Invite(t.Context(), client.Owner, "xena") // the fourth, without whom it cannot finish
	check(t, err)
	r.startMachines(xena)
	r.await("an archive", func() bool { return r.status(job).Archived })
	seen, err := r.results(t.Context(), job)
	check(t, err)
	for _, p := range r.Ledgers {
		p.Kill()
	}
	mend()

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
