package drill_test

import (
	"flag"
	"testing"

	"capline/internal/lab/clustertest"
)

var withRealFleet = flag.Bool("real-fleet", false, "run the drill real-fleet, which needs 32 idle cores for five minutes")

func TestARealFleetKeepsToItsReads(t *testing.T) {
	if !*withRealFleet {
		t.Skip("it runs with -real-fleet")
	}
	user{T: t, binary: clustertest.Binary(t)}.drill(0, "../../../drills/real-fleet.json")
}
