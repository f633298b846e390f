package job

import (
	"math/rand/v2"
	"testing"
)

func TestTheOwnersThatRunsNeedAreTheFewestWithRoomForThem(t *testing.T) {
	dice := rand.New(rand.NewPCG(2, 1))
	for range 2000 {
		terms := Terms{Groups: 2 + dice.Uint32N(5000), Checks: 1 + dice.Uint32N(MaxChecks), Combine: dice.IntN(2) == 0}
		terms.Cap = 1 + dice.Uint32N(terms.Groups-1)
		runs := 1 + dice.IntN(8)
		needed := terms.PlanRuns(runs, 0).OwnersNeeded
		enough, short := terms.PlanRuns(runs, needed), terms.PlanRuns(runs, needed-1)
		if enough.OwnersMissing > 0 || enough.RoomFor < runs || short.OwnersMissing != 1 || short.RoomFor >= runs || runs == 1 && needed != terms.Plan(0).OwnersNeeded {
			t.Fatalf("%+v gives %+v and %+v", terms, enough, short)
		}
	}
}
