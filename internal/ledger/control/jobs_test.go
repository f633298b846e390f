package control

import (
	"encoding/json"
	"slices"
	"testing"

	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

func TestAPageOfJobsWithLongFindingsFitsAReply(t *testing.T) {
	long := api.JobStatus{Status: job.Status{Overruns: []job.Overrun{{Groups: slices.Repeat([]uint32{599_999}, 20_000)}}}}
	one, err := json.Marshal(long)
	if n := fitting(slices.Repeat([]api.JobStatus{long}, api.MaxJobsPage)); err != nil || n == 0 || n*len(one) > api.MaxReply {
		t.Errorf("a page has %d statuses of %d bytes: %v", n, len(one), err)
	}
}
