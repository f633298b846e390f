package job

// A RunsPlan says whether a fleet is enough for several whole runs of one upload, which share its cap.
type RunsPlan struct {
	Runs          int `json:"runs"`
	OwnersNeeded  int `json:"owners_needed"`
	OwnersMissing int `json:"owners_missing"`
	// RoomFor is how many runs the fleet is enough for, or Unlimited.
	RoomFor int `json:"room_for_runs"`
}

// Unlimited is the room for runs of owners who may read every group.
const Unlimited = -1

// PlanRuns is for terms with no Refusal.
func (t Terms) PlanRuns(runs, owners int) RunsPlan {
	plan := RunsPlan{Runs: runs, OwnersNeeded: t.EnoughOwners(t.HighestLimit())}
	if t.HighestLimit() < t.Groups {
		// Each run but the last is taken to use its slack, and no owner to be dealt a group that it has read before.
		reads := t.readsOf(t.Groups)
		plan.OwnersNeeded = OwnersFor(reads+int64(runs-1)*(reads+t.Slack()), t.HighestLimit()) + t.ReadsPerGroup() - 1
	}
	plan.OwnersMissing = max(0, plan.OwnersNeeded-owners)
	plan.RoomFor = t.PlanRerun(t.Groups, owners, nil).RoomFor
	return plan
}

func (t Terms) readsOf(groups uint32) int64 { return int64(t.ReadsPerGroup()) * int64(groups) }

// A RerunPlan says whether a fleet has room for one more run.
type RerunPlan struct {
	// Groups are those to run, Reads what they take, and Room what the Owners may still read.
	Groups        uint32 `json:"groups"`
	Reads         int64  `json:"reads"`
	Room          int64  `json:"room"`
	Owners        int    `json:"owners"`
	OwnersMissing int    `json:"owners_missing"`
	// OwnersOffline are among the Owners. NeedsOffline tells that the fleet is enough only with some of them.
	OwnersOffline int  `json:"owners_offline,omitempty"`
	NeedsOffline  bool `json:"needs_offline,omitempty"`
	Lending
	// RoomFor is how many such runs the fleet is enough for, or Unlimited.
	RoomFor int `json:"room_for_runs"`
}

// PlanRerun weighs a run of some groups against so many owners, of which those in read have read before. See EnoughOwners.
func (t Terms) PlanRerun(groups uint32, owners int, read []Exposure) RerunPlan {
	exposures := make([]uint32, len(read))
	for i, e := range read {
		exposures[i] = e.Groups
	}
	limit, reads, fleet := t.HighestLimit(), t.readsOf(groups), HeadroomOf(exposures).With(max(0, owners-len(read)))
	plan := RerunPlan{Groups: groups, Reads: reads, Room: fleet.Under(limit), Owners: owners}
	switch outlook := (Outlook{Terms: &t, Reads: reads, Certain: reads, Active: fleet}); {
	case t.Groups == 0:
		plan.RoomFor = Unlimited
	case limit == 0 || groups == 0:
	case outlook.Hopeless() && limit >= t.Groups:
		plan.OwnersMissing = t.ReadsPerGroup() - owners
	case outlook.Hopeless():
		plan.OwnersMissing = OwnersFor(reads-t.Assured(fleet, limit), limit)
	case limit >= t.Groups:
		plan.RoomFor = Unlimited
	default:
		plan.RoomFor = 1 + int((t.Assured(fleet, limit)-reads)/(reads+reads/10))
	}
	return plan
}
