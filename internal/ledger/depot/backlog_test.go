package depot

import (
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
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
	for room, named := range map[int64]bool{10: false, 0: true} { // One that takes nothing would fail the next job too.
		withRig(t, 2, func(t *testing.T, r *rig) {
			r.spool.most = room
			r.send(1, exchange.NewStub(nil, []byte("records")), exchange.Chunk{Bytes: []byte("rec")})
			if r.DiskFailure() == nil {
				t.Error("the disk took the result")
			}
			r.end()
			r.kernel.Apply(kernel.NewEntry(nil).Cancel(theJob, ""), false)
			go r.Run(t.Context())
			if time.Sleep(3 * stuckAfter); (r.DiskFailure() != nil) != named {
				t.Errorf("with room for %d bytes, after the job's end: %v", room, r.DiskFailure())
			}
		})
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
