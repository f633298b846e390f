package gate

import (
	"testing"

	"capline/internal/lab/knownbugs"
)

// A host that resumes from a snapshot, with its store and its placer, is just as it was then: warm, and with its link open.
// It must deal the first time and not the second. Only a witness tells them apart, which the simulator's tests show.
func TestWithNoWitnessAHostThatResumesLooksAsItDidAtItsSnapshot(t *testing.T) {
	original := newRig(t)
	if verdict, _ := original.send(original.forward(1, firstAsk)); verdict.Grants == 0 {
		t.Error("a sound host deals nothing")
	}
	resumed := newRig(t)
	verdict, _ := resumed.send(resumed.forward(1, firstAsk))
	knownbugs.Expect(t, "rollback-with-no-witness", verdict.Grants > 0, "a machine that drops its stamp is dealt under the same number again")
}
