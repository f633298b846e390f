package depot

import (
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

func TestADiskThatCanNeverTakeAnUploadIsNamedWhileThatLasts(t *testing.T) {
	withRig(t, 2, func(t *testing.T, r *rig) {
		r.spool.most = 10
		r.send(1, exchange.NewStub(nil, []byte("records")), exchange.Chunk{Bytes: []byte("rec")})
		if r.Wait() != job.WaitForDisk || r.DiskFailure() == nil {
			t.Errorf("the job waits for %v", r.Wait())
		}
		go r.Run(t.Context())
		if time.Sleep(stuckAfter); r.Wait() != job.ResultsMove {
			t.Errorf("the job still waits for %v", r.Wait())
		}
		if time.Sleep(time.Minute); r.DiskFailure() == nil {
			t.Error("the disk is no better, and is no longer named")
		}
	})
}

func TestADiskIsNotNamedForAResultThatNoJobWants(t *testing.T) {
	cancel := kernel.NewEntry(nil).Cancel(theJob, "")
	for fate, c := range map[string]struct {
		befall func(*rig)
		wanted bool
	}{
		"cancelled":         {func(r *rig) { r.kernel.Apply(cancel, false) }, false},
		"dropped":           {func(r *rig) { r.kernel = kernel.Kernel{} }, false},
		"on another ledger": {func(r *rig) { r.unhosted = true }, false},
		"held":              {(*rig).overrun, true},
	} {
		for _, room := range []int64{10, 0} { // One that takes nothing would fail the next job too.
			withRig(t, 2, func(t *testing.T, r *rig) {
				r.spool.most = room
				r.send(1, exchange.NewStub(nil, []byte("records")), exchange.Chunk{Bytes: []byte("rec")})
				if r.DiskFailure() == nil {
					t.Error("the disk took the result")
				}
				r.end()
				synctest.Wait()
				c.befall(r)
				go r.Run(t.Context())
				if time.Sleep(3 * stuckAfter); (r.DiskFailure() != nil) != (c.wanted || room == 0) {
					t.Errorf("with room for %d bytes, and the job %s: %v", room, fate, r.DiskFailure())
				}
			})
		}
	}
}

// overrun puts a job in the rig's place that is held, since two owners who had a group each have been merged.
func (r *rig) overrun() {
	order := job.Order{ID: theJob, Terms: job.Terms{Groups: 2, Cap: 1, Function: spec.Spec{Large: true}}}
	entry := kernel.NewEntry(nil).Follow(&feed.Update{To: 1, Open: []job.Order{order}}).Store(theJob, 0, 2, ident.Hash{}).
		Decided(kernel.Commands{}.SetLimit(theJob, 1).SetWindow(theJob, 2))
	for owner := range ident.Enrollment(2) {
		entry = entry.Turn(&kernel.Turn{Machine: ident.Machine(owner + 1), Enrollment: owner + 1, Seq: 1, Want: 1, Offers: []kernel.Offer{{Job: 1, Deck: kernel.Fresh, N: 1}}})
	}
	r.kernel = kernel.Kernel{}
	r.kernel.Apply(entry.Follow(&feed.Update{From: 1, To: 2, Merges: []roster.Merge{{1, 2}}}), false)
	if j := r.kernel.Job(theJob); j.Dealing() || j.Ended() {
		panic("the job is not held")
	}
}

func TestJobsWhoseResultsWaitLeaveMemoryForAnother(t *testing.T) {
	withRig(t, 2, func(t *testing.T, r *rig) {
		for range 8 {
			for stuck := r.Depot.Intake(t.Context(), ident.Job{2}, r); stuck.takeMemory(exchange.MaxResultBytes); {
			}
		}
		r.sendWhole(1, "records")
		if r.sendWhole(2, "records"); len(r.blobs()) != 1 {
			t.Error("its result was not stored")
		}
	})
}
