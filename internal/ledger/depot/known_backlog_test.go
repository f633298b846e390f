package depot

import (
	"context"
	"fmt"
	"testing"
	"time"

	"capline/internal/lab/knownbugs"
	"capline/internal/proto/exchange"
)

func TestADiskIsNotNamedForAResultThatNoJobWants(t *testing.T) {
	var failure error
	withRig(t, 2, func(t *testing.T, r *rig) {
		running, end := context.WithCancel(t.Context())
		r.Intake = r.Depot.Intake(running, theJob, r)
		r.spool.most = 10
		r.send(1, exchange.NewStub(nil, []byte("records")), exchange.Chunk{Bytes: []byte("rec")})
		if r.DiskFailure() == nil {
			t.Error("the disk took the result")
		}
		end()
		go r.Run(t.Context())
		time.Sleep(10 * time.Minute)
		failure = r.DiskFailure()
	})
	knownbugs.Expect(t, "deleted-jobs-large-result-leaves-every-ledger-ailing", failure != nil, fmt.Sprint("ten minutes after the job's end: ", failure))
}
