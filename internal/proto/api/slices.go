package api

import (
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A large job is cut into slices, of which the first has the job's own ID. These calls are about the one slice that they name:
// Prepare, Store, ReadPack, Results, Settled, Segments, Transcript and Records. All others are about the whole job, and take only its ID.
var (
	// Cut is the cluster's choice for a new upload. The answer changes with the fleet, so a client keeps the first. A rerun has its input's.
	Cut = Method[job.Terms, job.Cut]{Name: "cut", Roles: customers}
	// SetSlicing changes the fields that are not zero, and returns the rule that then stands.
	SetSlicing = Method[Slicing, Slicing]{Name: "set-slicing", Roles: operators, Dated: true}
)

// Slicing is the rule by which a cluster cuts jobs: one slice for each so many Groups of the job, and for each so many
// Machines of the fleet, whichever is fewer, and at most one for each shard.
type Slicing struct {
	Groups   uint32 `json:"groups,omitempty"`
	Machines uint32 `json:"machines,omitempty"`
}

// A SliceStatus is what a JobStatus has of one slice.
type SliceStatus struct {
	ID       ident.Job   `json:"id"`
	Shard    ident.Shard `json:"shard"`
	Manifest ident.Hash  `json:"manifest"`
	// The slice has Groups groups from First on, of which the first Stored have been uploaded. Cap is its share of the job's.
	First  uint32 `json:"first"`
	Groups uint32 `json:"groups"`
	Stored uint32 `json:"stored"`
	Cap    uint32 `json:"cap_groups"`
	// State is the slice's own. One that has ended is Archived soon after.
	State    job.State `json:"state"`
	Archived bool      `json:"archived,omitempty"`
	// Settled tells that it has nothing left to do, and waits to finish with the others.
	Settled bool `json:"settled,omitempty"`
}
