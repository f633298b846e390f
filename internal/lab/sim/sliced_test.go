package sim

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/archive"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	jobs "capline/internal/proto/job"
	"capline/internal/proto/layout"
)

func playSliced(t *testing.T, owners int, script func(*slicedScene)) {
	playWitnessed(t, func(w *world) { script(w.withSlices(owners)) })
}

// overInFirstSlice runs a job's first slice until it is settled, and returns owners who together are over its share, though far within the cap.
func (s *slicedScene) overInFirstSlice() (j *client.Job, owners []string, rest func()) {
	j, rest = s.submitFirstSlice()
	status := s.until(j.ID(), "settled in its first slice", func(status client.JobStatus) bool { return status.Slices[0].Settled })
	return j, s.fewestOver(int(status.Slices[0].Cap), status), rest
}

func (s *slicedScene) expectNoFinding(j *client.Job) {
	if status := s.statusOf(j.ID()); status.State == client.Held || len(status.Overruns) > 0 {
		s.failf("the job is %s (%s), with the overruns %v", status.State, status.Reason, status.Overruns)
	}
}

func TestAnOwnerWhoIsOverItsShareOfASettledSliceIsBarredInAll(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		j, owners, rest := s.overInFirstSlice()
		acknowledged := s.mergeOwners(owners)
		rest()
		s.untilArchived(j.ID())
		s.expectNoKeys(owners, acknowledged)
		s.expectSound(j)
		s.expectNoFinding(j)
	})
}

func TestAnOwnerWhomAMergePutsOverItsPartOfTheLimitInOneSliceIsDealtNoMoreOfAny(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		j, _, rest := s.overInFirstSlice()
		status := s.statusOf(j.ID())
		owners := s.fewestOver(int(status.Limit/sliceCount), status)
		if read := s.readBy(owners, status); len(read) > int(status.Slices[0].Cap) {
			s.failf("the owners have read %d groups, which is over the share too", len(read))
		}
		acknowledged := s.mergeOwners(owners)
		rest()
		s.untilArchived(j.ID())
		s.expectNoKeys(owners, acknowledged)
		s.expectSound(j)
		s.expectNoFinding(j)
	})
}

// withoutLeader keeps a shard from having one until it is mended.
func (s *slicedScene) withoutLeader(shard ident.Shard) (mend func()) {
	for key := range s.storeNow() {
		if strings.HasPrefix(key, "marks/") && path.Base(key) == fmt.Sprint(shard) {
			mend = s.refuse(refusal{prefix: key, reads: true})
		}
	}
	time.Sleep(30 * time.Second)
	return mend
}

// The ruling needs the first slice's shard, which has no leader until each ledger has been killed in turn, the directory's leader first.
// The other shards have the merge long before it is acknowledged.
func TestAMergeBarsAnOwnerInEverySliceThoughLeadersCrashBeforeTheRuling(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		j, owners, rest := s.overInFirstSlice()
		s.stalls.Store(true)
		rest()
		first := int(s.health().Leader(layout.Directory)) - 1
		mend := s.withoutLeader(s.statusOf(j.ID()).Slices[0].Shard)
		ctx, giveUp := context.WithTimeout(s.ctx, 10*time.Second)
		defer giveUp()
		if reply, _ := s.operator.Merge(ctx, owners...); reply.Acknowledged {
			s.failf("a merge is acknowledged without a shard")
		}
		applied := time.Now()
		s.stalls.Store(false)
		for i := range s.ledgers {
			restart := kill(s.ledgers[(first+i)%len(s.ledgers)])
			time.Sleep(8 * time.Second)
			restart()
			time.Sleep(8 * time.Second)
		}
		mend()
		s.awaitWhole()
		s.untilArchived(j.ID())
		s.expectNoKeys(owners, applied)
		s.expectSound(j)
		s.expectNoFinding(j)
	})
}

func TestResultsOfASettledSliceGetAFurtherCheckAfterAMergeWhileTheOthersRun(t *testing.T) {
	playSliced(t, 2*slicedOwners, func(s *slicedScene) {
		j, rest := s.submitFirstSlice()
		s.until(j.ID(), "settled in its first slice", func(status client.JobStatus) bool { return status.Slices[0].Settled || status.Slices[0].Archived })
		time.Sleep(5 * time.Minute)
		if status := s.statusOf(j.ID()); status.State != client.Running || status.Lifted {
			s.failf("while a slice waits for the others the job is %+v", status)
		}
		s.mu.Lock()
		readers := slices.DeleteFunc(slices.Clone(s.keys), func(key keySeen) bool { return key.group != 0 })
		s.mu.Unlock()
		var owners []string
		for _, key := range readers {
			owners = append(owners, key.owner)
		}
		if effects := must.Get(s.operator.PreviewMerge(s.ctx, owners...)).Effects; len(effects) != 1 || effects[0].Dependent == 0 {
			s.failf("the readers of one group checked nothing for each other: %+v", effects)
		}
		s.mergeOwners(owners)
		rest()
		if s.expectSound(j); len(s.statusOf(j.ID()).Dependent) > 0 {
			s.failf("independence: the job has finished with results on which an owner agreed with itself: %+v", s.statusOf(j.ID()))
		}
	})
}

func TestAJobThatABarLeavesShortOfOwnersIsHeldUntilTheyCome(t *testing.T) {
	playSliced(t, 10, func(s *slicedScene) {
		j, owners, rest := s.overInFirstSlice()
		acknowledged := s.mergeOwners(append(owners, s.names[len(owners)]))
		rest()
		held := s.until(j.ID(), "held", func(status client.JobStatus) bool { return status.State == client.Held })
		if held.Hold != jobs.HoldOwners || held.OwnersMissing == 0 {
			s.failf("the job is %+v", held)
		}
		s.addOwners(held.OwnersMissing)
		s.expectSound(j)
		s.expectNoKeys(owners, acknowledged)
	})
}

func TestAForbiddenReaderOfASettledSliceHoldsTheOthers(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		excluded := s.names[len(s.names)-1]
		s.readers = must.Get(s.customer.Readers(s.ctx, client.ReadersRequest{Exclude: []string{excluded}}))
		j, rest := s.submitPart(false)
		before := s.until(j.ID(), "settled in its last slices", func(status client.JobStatus) bool { return status.Slices[1].Settled && status.Slices[2].Settled })
		owners := []string{s.names[0], excluded}
		effects := must.Get(s.operator.PreviewMerge(s.ctx, owners...)).Effects
		acknowledged, read := s.mergeOwners(owners), s.readBy(owners, before)
		rest()
		time.Sleep(30 * time.Second)
		held := s.statusOf(j.ID())
		if held.Hold != jobs.HoldOverrun || held.Grants != before.Grants || len(held.Overruns) != 1 || !held.Overruns[0].Forbidden || !slices.Equal(held.Overruns[0].Groups, read) {
			s.failf("the owner has read %v, and the job is %+v", read, held)
		}
		if len(effects) != 1 || !effects[0].Holds || int(effects[0].ForbiddenGroups) != len(read) {
			s.failf("the owner has read %d groups, and the dry run gave %+v", len(read), effects)
		}
		must.Get(s.customer.Resume(s.ctx, j.ID(), held.Notice))
		s.expectSound(j)
		s.expectNoKeys(owners, acknowledged)
		if ended := s.statusOf(j.ID()); !ended.Overruns[0].Acknowledged {
			s.failf("the job has forgotten the resume: %+v", ended.Overruns)
		}
	})
}

func TestARerunAfterOneThatWasCancelledWithSomeOfItsChargesKeepsEveryBar(t *testing.T) {
	playSliced(t, 2*slicedOwners, func(s *slicedScene) {
		j, owners, rest := s.overInFirstSlice()
		acknowledged := s.mergeOwners(owners)
		rest()
		first := s.untilArchived(j.ID())
		release := s.holdFirstCharges(j)
		broken := must.Get(s.customer.Rerun(s.ctx, j, client.RerunOptions{Name: "broken"})).Job
		s.until(broken.ID(), "given some charges", func(status client.JobStatus) bool { return status.Slices[1].Stored > 0 })
		if status := must.Get(s.customer.Cancel(s.ctx, broken.ID())); status.Stored > 0 || len(status.Overruns) > 0 || status.LargestExposure != first.LargestExposure {
			s.failf("the cancelled rerun is %+v, after %+v", status, first)
		}
		release()
		for range 10 {
			_, err := api.Delete.Call(s.ctx, s.customer.Caller(), api.JobRef{Job: j.ID()})
			if want := fmt.Sprintf("the rerun %s needs job %s", broken.ID(), j.ID()); err == nil || !strings.Contains(err.Error(), want) {
				s.failf("deleting the job before its rerun gives %v", err)
			}
		}
		s.insist("deleting", func() error { return s.customer.Delete(s.ctx, broken.ID()) })
		if status := s.statusOf(j.ID()); status.LargestExposure != first.LargestExposure || status.ExposureIncomplete || status.Reads != first.Reads {
			s.failf("after the rerun's deletion the job is %+v, and it was %+v", status, first)
		}
		rerun := must.Get(s.customer.Rerun(s.ctx, j, client.RerunOptions{Name: "again"})).Job
		s.expectSound(rerun, first)
		s.expectNoKeys(owners, acknowledged)
	})
}

func TestAnEndedJobShowsATotalOverTheCapAndNoLesserOne(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		j := s.submitSliced()
		ended := s.untilArchived(j.ID())
		owners := s.fewestOver(slicedCap, ended)
		within := owners[:len(owners)-1]
		s.mergeOwners(within)
		if status := s.statusOf(j.ID()); len(status.Overruns) > 0 || int(status.LargestExposure) != len(s.readBy(within, ended)) || status.Owners != ended.Owners+1-uint32(len(within)) {
			s.failf("after a merge within the cap the job is %+v", status)
		}
		s.mergeOwners(owners)
		listed := must.Get(s.customer.Jobs(s.ctx))[0]
		if listed.State != client.Finished || len(listed.Overruns) != 1 || !slices.Equal(listed.Overruns[0].Groups, s.readBy(owners, ended)) || listed.Overruns[0].Acknowledged {
			s.failf("after a merge over the cap the job is %+v", listed)
		}
		s.expectSound(j)
	})
}

func TestATotalOverTheCapHoldsEverySliceUntilOneResumeAndBindsTheRerun(t *testing.T) {
	playSliced(t, 2*slicedOwners, func(s *slicedScene) {
		j := s.submitSliced()
		s.until(j.ID(), "half done", func(status client.JobStatus) bool { return status.Accepted > slicedGroups/2 })
		s.stalls.Store(true)
		time.Sleep(3 * time.Second)
		before := s.statusOf(j.ID())
		owners := s.fewestOver(slicedCap, before)
		least := len(s.readBy(owners, before))
		effects := must.Get(s.operator.PreviewMerge(s.ctx, owners...)).Effects
		acknowledged := s.mergeOwners(owners)
		held := s.statusOf(j.ID())
		time.Sleep(time.Second) // for keys that are on their way
		read := s.readBy(owners, before)
		if held.Hold != jobs.HoldOverrun || len(held.Overruns) != 1 || !slices.Equal(held.Overruns[0].Groups, read) || int(held.LargestExposure) != len(read) {
			s.failf("the owner has read %v, and the job is %+v", read, held)
		}
		if len(effects) != 1 || effects[0].Job != j.ID() || !effects[0].Holds || int(effects[0].Exposure) < least || int(effects[0].Exposure) > len(read) || effects[0].Cap != slicedCap {
			s.failf("the owner has read %d groups, and the dry run gave %+v", len(read), effects)
		}
		s.stalls.Store(false)
		must.Get(s.customer.Resume(s.ctx, j.ID(), before.Notice))
		if time.Sleep(30 * time.Second); s.statusOf(j.ID()).Grants != held.Grants {
			s.failf("the job deals while it is held")
		}
		if resumed := must.Get(s.customer.Resume(s.ctx, j.ID(), held.Notice)); resumed.State == client.Held || !resumed.Overruns[0].Acknowledged {
			s.failf("after the resume the job is %+v", resumed)
		}
		s.expectSound(j)

		first := s.statusOf(j.ID())
		rerun := must.Get(s.customer.Rerun(s.ctx, j, client.RerunOptions{Name: "again"})).Job
		held = s.until(rerun.ID(), "held", func(status client.JobStatus) bool { return status.State == client.Held && status.Stored > 0 })
		if held.Grants > 0 || len(held.Slices) != sliceCount || !first.Overruns[0].Acknowledged {
			s.failf("the rerun is %+v, after %+v", held, first)
		}
		must.Get(s.customer.Resume(s.ctx, rerun.ID(), held.Notice))
		s.expectSound(rerun, first)
		s.expectNoKeys(owners, acknowledged)
	})
}

func TestNoSliceOfARerunDealsUntilAllHaveTheirChargesAndEachOthersBars(t *testing.T) {
	playSliced(t, 2*slicedOwners, func(s *slicedScene) {
		j, owners, rest := s.overInFirstSlice()
		acknowledged := s.mergeOwners(owners)
		rest()
		first := s.untilArchived(j.ID())
		release := s.holdFirstCharges(j)
		rerun := must.Get(s.customer.Rerun(s.ctx, j, client.RerunOptions{Name: "again"})).Job
		time.Sleep(30 * time.Second)
		if status := s.statusOf(rerun.ID()); status.Grants > 0 || status.Slices[0].Stored > 0 || status.Slices[1].Stored == 0 {
			s.failf("cap: while its first slice lacks its charges, the rerun is %+v", status)
		}
		release()
		s.expectSound(rerun, first)
		s.expectNoFinding(rerun)
		s.expectNoKeys(owners, acknowledged)
	})
}

// holdFirstCharges keeps the next rerun's first slice from its charges. The submit reads them too, before it stores any key.
func (s *slicedScene) holdFirstCharges(j *client.Job) (release func()) {
	released := make(chan struct{})
	s.bucket.watch(func(_ *host, a access) {
		if !a.writes && a.key == archive.ChargesOf(j.ID(), j.ID()).Key && s.keysStored() > 0 {
			<-released
		}
	})
	return func() { close(released) }
}

func (s *slicedScene) keysStored() (count int) {
	for key := range s.storeNow() {
		if strings.HasPrefix(key, "keys/") {
			count++
		}
	}
	return count
}

func TestASlicedJobIsHeldListedCancelledReleasedAndDeletedAsOne(t *testing.T) {
	playSliced(t, 4, func(s *slicedScene) {
		j := s.submitSliced()
		held := s.until(j.ID(), "held", func(status client.JobStatus) bool { return status.State == client.Held })
		if held.OwnersMissing != 5 || !strings.Contains(held.Reason, "480 reads at no more than 60 groups") {
			s.failf("the job lacks %d owners: %s", held.OwnersMissing, held.Reason)
		}
		shards := map[ident.Shard]bool{}
		for _, slice := range held.Slices {
			shards[slice.Shard] = true
		}
		uploads := must.Get(api.Lists.Call(s.ctx, s.customer.Caller(), api.None{})).Uploads
		if listed := must.Get(s.customer.Jobs(s.ctx)); len(listed) != 1 || len(uploads) != 1 || len(shards) != sliceCount {
			s.failf("%d jobs and %d uploads are listed, on %d shards", len(listed), len(uploads), len(shards))
		}
		later := held.Slices[1].ID
		if _, err := s.customer.Cancel(s.ctx, later); client.CodeOf(err) != client.NotFound || client.CodeOf(s.customer.Delete(s.ctx, later)) != client.NotFound {
			s.failf("a slice can be cancelled or deleted by itself: %v", err)
		}
		if status := must.Get(s.customer.Cancel(s.ctx, j.ID())); status.State != client.Cancelled || status.Reason != "the customer cancelled the job" {
			s.failf("after a cancel the job is %+v", status)
		}
		if !must.Get(api.Release.Call(s.ctx, s.customer.Caller(), api.JobRef{Job: j.ID()})) {
			s.failf("a job that nobody read is not released")
		}
		s.insist("deleting", func() error { return s.customer.Delete(s.ctx, j.ID()) })
		for key := range s.storeNow() {
			if !strings.HasPrefix(key, "archives/sent/") && slices.ContainsFunc(held.Slices, func(slice api.SliceStatus) bool { return strings.Contains(key, slice.ID.String()) }) {
				s.failf("the deletion left %s", key)
			}
		}
	})
}

func TestAJobIsNotReleasedIfOnlyALaterSliceWasRead(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		j, _ := s.submitPart(false)
		s.until(j.ID(), "dealing", func(status client.JobStatus) bool { return status.Grants > 0 })
		status := must.Get(s.customer.Cancel(s.ctx, j.ID()))
		if status.Grants == 0 || status.Slices[0].Stored > 0 || must.Get(api.Release.Call(s.ctx, s.customer.Caller(), api.JobRef{Job: j.ID()})) {
			s.failf("cap: the job is released, or is not as the scene needs: %+v", status)
		}
	})
}

func TestACancellationThatReachedOneSliceEndsTheOthers(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		s.stalls.Store(true)
		j := s.submitSliced()
		status := s.until(j.ID(), "dealing", func(status client.JobStatus) bool { return status.Grants > 0 })
		mend := s.withoutLeader(status.Slices[2].Shard)
		ctx, giveUp := context.WithTimeout(s.ctx, 3*time.Second)
		defer giveUp()
		_, err := s.customer.Cancel(ctx, j.ID())
		if time.Sleep(time.Minute); err == nil || s.keysStored() != 1 {
			s.failf("the cancel gives %v, and leaves %d slices their keys", err, s.keysStored())
		}
		mend()
		if time.Sleep(time.Minute); s.keysStored() > 0 { // A call for the status would end it too.
			s.failf("a slice runs on")
		}
	})
}

// A ruling that went without those archives would bar owners for less than they have read, and fail the audit once they are back.
func TestACancellationEndsTheLastSliceThoughTheOthersArchivesAreLostAfterAMerge(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		j, _ := s.submitPart(false)
		status := s.until(j.ID(), "settled in its last slices", func(status client.JobStatus) bool { return status.Slices[1].Settled && status.Slices[2].Settled })
		mend := s.withoutLeader(status.Slices[0].Shard)
		briefly := func() context.Context {
			ctx, giveUp := context.WithCancel(s.ctx)
			time.AfterFunc(10*time.Second, giveUp)
			return ctx
		}
		_, cancelErr := s.customer.Cancel(briefly(), j.ID())
		time.Sleep(time.Minute)
		if reply, _ := s.operator.Merge(briefly(), s.names...); cancelErr == nil || reply.Acknowledged || s.keysStored() != 1 {
			s.failf("the cancel gives %v and the merge %+v, and %d slices have their keys", cancelErr, reply, s.keysStored())
		}
		restart := killAll(s.ledgers)
		for _, slice := range status.Slices[1:] {
			s.loseWithAllCopies(archive.Prefix(slice.ID))
		}
		restart()
		mend()
		if time.Sleep(3 * time.Minute); s.keysStored() > 0 {
			s.failf("a slice runs on")
		}
	})
}

func TestOneResumeAnswersForAFailingFunctionInEverySlice(t *testing.T) {
	playSliced(t, 2*slicedOwners, func(s *slicedScene) {
		s.fails.Store(true)
		j, rest := s.submitFirstSlice()
		held := s.until(j.ID(), "held", func(status client.JobStatus) bool { return status.Hold == jobs.HoldFailing })
		time.Sleep(5 * time.Second)
		rest()
		before := s.statusOf(j.ID()).Grants
		if time.Sleep(30 * time.Second); s.statusOf(j.ID()).Grants != before {
			s.failf("the other slices deal while the job is held")
		}
		must.Get(s.customer.Resume(s.ctx, j.ID(), held.Notice))
		again := s.until(j.ID(), "held again", func(status client.JobStatus) bool { return status.State == client.Held })
		if again.Hold == jobs.HoldFailing || again.Notice == held.Notice {
			s.failf("the customer is asked again: %+v", again)
		}
	})
}

func TestOneResumeRaisesTheLimitOfEverySlice(t *testing.T) {
	playSliced(t, slicedOwners/2, func(s *slicedScene) {
		leave := s.addOwners(slicedOwners / 2) // They count for a day, so the limit waits for them.
		time.Sleep(5 * time.Second)
		leave()
		j, rest := s.submitFirstSlice()
		held := s.until(j.ID(), "held", func(status client.JobStatus) bool { return status.State == client.Held })
		if !held.Liftable || held.Lifted || held.Limit != slicedCap/2 {
			s.failf("the job is %+v", held)
		}
		must.Get(s.customer.Resume(s.ctx, j.ID(), held.Notice))
		rest()
		ended := s.until(j.ID(), "ended or held", func(status client.JobStatus) bool { return status.State != client.Running })
		if ended.State != client.Finished || !ended.Lifted || ended.Limit > slicedCap || ended.LargestExposure > ended.Limit {
			s.failf("after one resume the job is %+v", ended)
		}
	})
}

func TestBarsMoveWithTheirShardsToAnotherLedger(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		j, owners, rest := s.overInFirstSlice()
		acknowledged := s.mergeOwners(owners)
		leader := s.health().Leader(s.statusOf(j.ID()).Slices[1].Shard)
		s.join(func(l layout.Layout, addr string) (layout.Layout, error) { return l.Replace(leader, addr) }).start()
		kill(s.ledgers[leader-1])
		s.awaitWhole()
		rest()
		s.untilArchived(j.ID())
		s.expectNoKeys(owners, acknowledged)
		s.expectSound(j)
	})
}

func TestAQuotaCountsAllSlicesOfAJob(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		s.stalls.Store(true)
		j := s.submitSliced()
		used := must.Get(s.operator.Accounts(s.ctx, client.Customer))[0].Memory.Used
		s.demand(s.operator.SetQuota(s.ctx, client.QuotaRequest{Memory: new(used + used*2/sliceCount)}), "setting a quota")
		second, input := s.newJob()
		if _, err := s.customer.Submit(s.ctx, second, input, nil); client.CodeOf(err) != client.Refused {
			s.failf("a job with room for two of its slices gives %v", err)
		}
		if listed := must.Get(s.customer.Jobs(s.ctx)); len(listed) != 1 || listed[0].ID != j.ID() {
			s.failf("the jobs are %+v", listed)
		}
	})
}

func TestASlicedJobGoesOnAfterEveryLedgerIsWiped(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		j, owners, rest := s.overInFirstSlice()
		acknowledged := s.mergeOwners(owners)
		s.wipeAll()
		rest()
		s.expectSound(j)
		s.expectNoKeys(owners, acknowledged)
	})
}

// The first backup lacks the job, and the second has it running.
func TestARestoreEndsASlicedJobAsOneAndKeepsOneThatWasArchived(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		s.backUp()
		finished := s.submitSliced()
		s.untilArchived(finished.ID())
		cut, _ := s.submitFirstSlice()
		s.until(cut.ID(), "settled in its first slice", func(status client.JobStatus) bool { return status.Slices[0].Settled })
		s.backUp()
		for backup := range s.backups {
			s.restoreFrom(backup)
			s.expectSound(finished)
			status := s.statusOf(cut.ID())
			if status.State != client.Cancelled || !jobs.EndedByRestore(status.Reason) || !status.ExposureIncomplete || status.Accepted != slicedGroups/sliceCount {
				s.failf("after a restore from backup %d the job is %+v", backup, status)
			}
			if _, err := s.customer.Rerun(s.ctx, cut, client.RerunOptions{Name: "again"}); client.CodeOf(err) != client.Refused || len(must.Get(s.customer.Jobs(s.ctx))) != 2 {
				s.failf("cap: a rerun gives %v", err)
			}
		}
		s.insist("deleting", func() error { return s.customer.Delete(s.ctx, cut.ID()) })
	})
}

// The cluster then knows the jobs only by their lists, archives and spare manifests.
func TestARestoreThatHasLostTheLogsFindsEverySliceOfAJob(t *testing.T) {
	playSliced(t, 2*slicedOwners, func(s *slicedScene) {
		s.backUp()
		finished := s.submitSliced()
		s.untilArchived(finished.ID())
		rerun := must.Get(s.customer.Rerun(s.ctx, finished, client.RerunOptions{Name: "again"})).Job
		withoutArchive := s.untilArchived(rerun.ID()).Slices[0].ID
		cut, _ := s.submitPart(false)
		s.until(cut.ID(), "settled in its last slices", func(status client.JobStatus) bool { return status.Slices[1].Settled && status.Slices[2].Settled })
		must.Get(s.customer.Cancel(s.ctx, cut.ID()))
		s.untilArchived(cut.ID())
		s.restoreWithout("logs/", archive.Prefix(withoutArchive), archive.Prefix(cut.ID()))

		want := map[ident.Job]client.State{finished.ID(): client.Finished, rerun.ID(): client.Cancelled, cut.ID(): client.Cancelled}
		listed := must.Get(s.customer.Jobs(s.ctx))
		for _, status := range listed {
			accepted := uint32(slicedGroups)
			if status.State == client.Cancelled {
				accepted -= slicedGroups / sliceCount
			}
			if len(listed) != len(want) || status.State != want[status.ID] || status.Terms.Groups != slicedGroups || status.Accepted != accepted {
				s.failf("of %d jobs, one is %+v", len(listed), status)
			}
		}
		if tally := must.Get(s.customer.Tally(s.ctx, finished)); len(listed) == 0 || tally.Missing > 0 {
			s.failf("%d jobs are listed, and the first has the rows %+v", len(listed), tally)
		}
		s.insist("deleting", func() error { return s.customer.Delete(s.ctx, cut.ID()) })
	})
}
