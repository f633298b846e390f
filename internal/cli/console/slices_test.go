package console

import (
	"strings"
	"testing"

	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

func TestAJobInSlicesNamesAllItsShards(t *testing.T) {
	status := api.JobStatus{Shard: 2, Status: job.Status{State: job.Running, Terms: job.Terms{Groups: 10, Cap: 2}}, Slices: []api.SliceStatus{{Shard: 2}, {Shard: 5}}}
	if html := rendered(t, jobView(status, api.ExposureList{}, job.Plan{})); !strings.Contains(html, "in 2 slices, on shards 2, 5") {
		t.Errorf("the page is\n%s", html)
	}
}
