package gate

import (
	"testing"

	"capline/internal/lab/knownbugs"
)

func TestARunningHostThatResumesFromASnapshotWithItsPlacer(t *testing.T) {
	r := newRig(t)
	r.send(r.forward(1, firstAsk))
	resumed := newRig(t) // It is as the first was at the snapshot: warm, and with its link open.
	verdict, _ := resumed.send(resumed.forward(1, firstAsk))
	knownbugs.Expect(t, "running-hosts-snapshot", verdict.Grants > 0, "a machine that drops its stamp is dealt under the same number again")
}
