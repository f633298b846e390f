package knownbugs

import (
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"capline/internal/lab/clustertest"
)

var withDrills = flag.Bool("drills", false, "run the drills that show known issues, which need 32 idle cores")

func TestARealFleetKeepsToItsReads(t *testing.T) {
	if !*withDrills {
		t.Skip("it runs with -drills")
	}
	said, err := exec.CommandContext(t.Context(), clustertest.Binary(t), "drill", filepath.Join(root, "drills", "real-fleet.json"), "--out", t.TempDir()).CombinedOutput()
	excess := regexp.MustCompile(`read each group .* max_reads_per_group .*`).Find(said)
	if err != nil && excess == nil {
		t.Fatalf("%v\n%s", err, said)
	}
	Expect(t, "real-fleet-spends-more-reads", excess != nil, string(excess))
}
