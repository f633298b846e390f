package layout

import (
	"fmt"
	"maps"
	"slices"

	"capline/internal/proto/ident"
)

// ZoneRisks says, by zone, what its loss would stop that works now. A cluster without zones has none.
func (h Health) ZoneRisks() map[string]string {
	risks := map[string]string{}
	for _, zone := range h.Layout.Zones() {
		var stopped []ident.Shard
		for _, group := range h.Layout.Groups {
			if !group.Creating && h.HasQuorum(group.ID) && !h.outlasts(group.ID, zone) {
				stopped = append(stopped, group.ID)
			}
		}
		if len(stopped) > 0 {
			risks[zone] = groupNames(stopped) + ", for too few replicas are up in the others"
		}
	}
	if zones := h.placerZones(); len(zones) == 1 && zones[0] != "" {
		risks[zones[0]] = "every call and job, for no placer is up in another"
	}
	return risks
}

// outlasts goes by who votes, and not by who should.
func (h Health) outlasts(group ident.Shard, zone string) bool {
	lead, _ := h.lead(group)
	left := 0
	for _, node := range h.Nodes {
		if r, _ := h.Replica(node.ID, group); r.Cleared && node.Zone != zone && slices.Contains(lead.Voters, node.ID) {
			left++
		}
	}
	return 2*left > len(lead.Voters)
}

func (h Health) placerZones() (zones []string) {
	for _, node := range h.Nodes {
		zones = append(zones, node.PlacerZones...)
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

func (h Health) zoneProblems() (problems []string) {
	risks := h.ZoneRisks()
	for _, zone := range slices.Sorted(maps.Keys(risks)) {
		problems = append(problems, fmt.Sprintf("the loss of zone %s would stop %s", zone, risks[zone]))
	}
	return problems
}
