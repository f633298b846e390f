package job

import "capline/internal/proto/ident"

// A State is where a job stands.
type State string

// The states. Finished and Cancelled are final.
const (
	Running   State = "running"
	Held      State = "held"
	Finished  State = "finished"
	Cancelled State = "cancelled"
)

// A Hold is the kind of thing that a held job waits for.
type Hold string

// The holds. HoldOwners lifts by itself; the others wait for the customer to resume or cancel.
const (
	HoldOwners   Hold = "owners"
	HoldOverrun  Hold = "overrun"
	HoldFailing  Hold = "failing"
	HoldDisputed Hold = "disputed"
)

// A Status is a job's progress and exposure, as the release showed them.
type Status struct {
	State                                        State
	Hold                                         Hold
	Reason                                       string
	OwnersMissing                                int
	Notice, Limit                                uint32
	Lifted                                       bool
	Accepted, Failed, Combines, CombinesAccepted uint32
	Grants, Reads                                uint64
	Owners, LargestExposure                      uint32
	Overruns                                     []Overrun
	Dependent, Disputed                          []ident.Task
	OpenedMs, EndedMs                            int64
}

// An Overrun is an owner whom a merge showed to have read more than the cap.
type Overrun struct {
	Owner        ident.Enrollment   `json:"owner"`
	Enrollments  []ident.Enrollment `json:"enrollments"`
	Groups       []uint32           `json:"groups"`
	Acknowledged bool               `json:"acknowledged,omitempty"`
}

// An Exposure is how many distinct groups of a job one owner has been given keys to.
type Exposure struct {
	Owner  ident.Enrollment
	Groups uint32
}
