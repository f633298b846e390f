package cli

import (
	"strings"
	"testing"

	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

func TestADryRunTellsOfAnOverrunThatAnOpenUploadWouldLeave(t *testing.T) {
	for exposure, want := range map[uint32]string{10: "within the cap", 11: "if the upload goes no further", 51: "the job would be held"} {
		var p page
		effect := api.JobEffect{State: job.Running, MergeEffect: job.MergeEffect{Exposure: exposure, Cap: 50, Holds: exposure > 50}, CapSoFar: new(uint32(10))}
		printMergePreview(&p, api.MergeReply{Effects: []api.JobEffect{effect}})
		if said := string(p.bytes()); !strings.Contains(said, want) {
			t.Errorf("of %d groups it says %q", exposure, said)
		}
	}
}
