package sim

import (
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/archive"
	"capline/internal/proto/pack"
)

// withWaitingRerun returns a cancelled job, and a rerun of it that has its charges and no machines.
func (w *world) withWaitingRerun() (j, rerun client.JobID) {
	w.open()
	first := w.cancelled(&suspect{Client: w.customer})
	again := must.Get(w.customer.Rerun(w.ctx, first, client.RerunOptions{Name: "again"}))
	time.Sleep(5 * time.Second)
	return first.ID(), again.Job.ID()
}

// holdRead keeps the next read under a prefix waiting, and its repeats, until released is closed.
func (w *world) holdRead(prefix string) (held, released chan struct{}) {
	held, released = make(chan struct{}, 1), make(chan struct{})
	w.bucket.watch(func(_ *host, a access) {
		if !a.writes && strings.HasPrefix(a.key, prefix) {
			select {
			case held <- struct{}{}:
			default:
			}
			<-released
		}
	})
	return held, released
}

func TestARerunThatIsDeletedWithItsDocumentsWhileItIsArchivedIsNoProblem(t *testing.T) {
	play(t, 3, func(w *world) {
		j, rerun := w.withWaitingRerun()
		held, released := w.holdRead(archive.ChargesOf(j, rerun).Key)
		must.Get(w.customer.Cancel(w.ctx, rerun))
		<-held
		go func() { w.demand(w.customer.DeleteRuns(w.ctx, j, []client.JobID{rerun}), "deleting both") }()
		for w.storeNow()[archive.ChargesOf(j, rerun).Key] != nil {
			time.Sleep(10 * time.Millisecond)
		}
		close(released)
		time.Sleep(time.Second)
		if problems := w.health().Problems(); len(problems) > 0 {
			w.failf("the cluster has the problems %q", problems)
		}
	})
}

func TestAJobThatIsBeingDeletedWithItsRerunHasLostNoRecord(t *testing.T) {
	play(t, 3, func(w *world) {
		j, rerun := w.withWaitingRerun()
		// The deletion ends the rerun. If its archiving were quick enough to leave charges, the status would rightly count them.
		w.refuse(refusal{prefix: archive.ChargesOf(j, rerun).Key})
		held, released := w.holdRead(pack.Prefix(j)) // It asks whether the job is being uploaded, once the rerun has gone.
		go func() { w.demand(w.customer.DeleteRuns(w.ctx, j, []client.JobID{rerun}), "deleting both") }()
		<-held
		time.AfterFunc(time.Second, func() { close(released) })
		if status, err := w.customer.Status(w.ctx, j); client.CodeOf(err) != client.NotFound {
			w.failf("its exposure is incomplete: %v, with the error %v", status.ExposureIncomplete, err)
		}
	})
}
