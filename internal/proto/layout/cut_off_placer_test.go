package layout

import (
	"testing"

	"capline/internal/lab/knownbugs"
)

func TestAPlacerThatIsCutOffAfterItsFirstVisitorIsNamed(t *testing.T) {
	h := Health{Nodes: []NodeHealth{{Reach: []string{"visited"}}}, Visits: []Visit{{Addr: "127.0.0.1:1", Error: "timeout"}}}
	knownbugs.Expect(t, "placer-cut-off-after-its-first-visitor", len(h.visitProblems()) == 0, "the only placer's address is silent")
}
