package stage

import (
	"fmt"
	"slices"

	"capline/internal/lab/drill/fleet"
	"capline/internal/lab/drill/scenario"
)

const (
	// usualSubfleet keeps each subfleet's heap small enough that collecting it does not show in machines' waits.
	usualSubfleet = 5000
	maxSubfleets  = 128
	// placerReserve is for a placer's files, links and callers, and for machines that spread unevenly.
	placerReserve   = 0.2
	subfleetReserve = 64
)

// PlacersFor returns how many placers it takes to hold so many machines' connections on this host.
func PlacersFor(machines int) int { return placersFor(machines, OpenFileLimit()) }

func placersFor(machines, fileLimit int) int {
	return ceilDiv(machines, max(1, int(float64(fileLimit)*(1-placerReserve))-subfleetReserve))
}

// localSubfleets returns how many processes the fleet needs on this host, or why the drill cannot fit on it.
func localSubfleets(cast *scenario.Cast, fileLimit int, ownPlacers bool) (int, error) {
	machines := len(cast.Machines)
	if needed := placersFor(machines, fileLimit); ownPlacers && cast.Cluster.Placers < needed {
		return 0, fmt.Errorf("%d machines need at least %d placers here, where a process may open %d files, and the drill has %d: add placers, or use several hosts",
			machines, needed, fileLimit, cast.Cluster.Placers)
	}
	files := 2 // its connection, and a call
	if slices.ContainsFunc(cast.Fleet, func(c scenario.OwnerClass) bool { return c.Replay > 0 }) {
		files += fleet.ReplaysAtOnce
	}
	count := max(1, ceilDiv(machines, max(1, min(usualSubfleet, (fileLimit-subfleetReserve)/files))))
	if count > maxSubfleets {
		return 0, fmt.Errorf("%d machines would take %d processes here, where one may open %d files, and the limit is %d: use several hosts",
			machines, count, fileLimit, maxSubfleets)
	}
	return count, nil
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }
