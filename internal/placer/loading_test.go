package placer

import (
	"testing"

	"capline/internal/proto/ident"
)

func TestOneJobsRecordsWaitTheirTurnAndLeaveRoomForAnothers(t *testing.T) {
	var pool loading
	var loads []*load
	for range 100 {
		loads = append(loads, pool.ask(ident.Job{1}, 48<<20))
	}
	other := pool.ask(ident.Job{2}, 48<<20)
	if used, wanted := pool.state(); used > loadingBytes || !wanted || !other.hasRoom() {
		t.Fatalf("%d bytes are in use, and the other job has room: %t", used, other.hasRoom())
	}
	pool.end(other)
	pool.end(loads[99]) // Its machine has gone.
	for i, l := range loads[:99] {
		if !l.hasRoom() {
			t.Fatalf("record %d has no room in its turn", i)
		}
		pool.end(l)
	}
	if used, wanted := pool.state(); used != 0 || wanted || len(pool.byJob) > 0 {
		t.Errorf("%d bytes stay in use", used)
	}
}
