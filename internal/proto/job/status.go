package job

import (
	"slices"
	"strings"

	"capline/internal/proto/ident"
)

// A State is where a job stands.
type State string

// The states. Finished and Cancelled are final.
const (
	Running   State = "running"
	Held      State = "held"
	Finished  State = "finished"
	Cancelled State = "cancelled"
)

// Ended reports whether the job will never deal again.
func (s State) Ended() bool { return s == Finished || s == Cancelled }

// RestoredFrom begins the reason of every job that a restore cancels. It never changes, since archives hold it.
const RestoredFrom = "the cluster was restored from a backup"

// EndedByRestore reports, from a job's reason, whether it may have given out keys that its record lacks.
func EndedByRestore(reason string) bool { return strings.HasPrefix(reason, RestoredFrom) }

// A Hold is the kind of thing that a held job waits for.
type Hold string

// The holds. HoldOwners lifts by itself when owners appear; the others wait for the customer to resume or cancel.
const (
	HoldOwners   Hold = "owners"
	HoldOverrun  Hold = "overrun"
	HoldFailing  Hold = "failing"
	HoldDisputed Hold = "disputed"
	// HoldParked is a job of which only tasks are left that have used their tries without a verdict.
	HoldParked Hold = "parked"
)

// A Need is what a job's function must get before the tasks that went wrong can succeed.
type Need string

// The needs. There is none if the fault may be the machines'.
const (
	NeedsTime    Need = "time"
	NeedsMemory  Need = "memory"
	NeedsMending Need = "mending"
)

// A Status is a job's progress and exposure, as its customer sees them.
type Status struct {
	State State `json:"state"`
	Hold  Hold  `json:"hold,omitempty"`
	// Reason explains a hold, a cancellation, failed tasks, or why a running job is not moving, in words and numbers.
	Reason string `json:"reason,omitempty"`
	// Stalled tells that a running job is not moving.
	Stalled       bool `json:"stalled,omitempty"`
	OwnersMissing int  `json:"owners_missing,omitempty"`
	// Liftable tells that a resume would raise the limit of a job that is held for owners.
	Liftable bool `json:"liftable,omitempty"`
	// Needs is set for a job that is held for its tasks, or has ended without them.
	Needs Need `json:"function_needs,omitempty"`
	// Settled is only for a slice, which has nothing left to do and waits to finish with the others.
	Settled bool `json:"settled,omitempty"`
	// Notice counts the job's holds so far. A resume quotes it, so it cannot answer a later one.
	Notice uint32 `json:"notice,omitempty"`

	Terms Terms `json:"terms"`
	// Limit is the most that an owner is dealt, and Lifted tells that it is above half the cap.
	Limit  uint32 `json:"limit"`
	Lifted bool   `json:"lifted,omitempty"`

	// Stored counts the groups that have been uploaded, and Skipped those that a rerun leaves out.
	Stored  uint32 `json:"stored"`
	Skipped uint32 `json:"skipped,omitempty"`
	// Parked counts the tasks that wait for the customer.
	Parked uint32 `json:"parked,omitempty"`
	// Faulty counts the accepted groups in which the function failed on a document.
	Faulty uint32 `json:"faulty,omitempty"`
	// Rate is the groups done a second of late, and SecondsLeft what that leaves. Both are zero when unknown.
	Rate        float64 `json:"groups_per_second,omitempty"`
	SecondsLeft float64 `json:"seconds_left,omitempty"`
	// Bounds is set for a running job that is asked for by itself.
	Bounds *Bounds `json:"bounds,omitempty"`

	// Accepted and Failed count groups. Combines counts numbers given out, some of them to combines since split.
	Accepted         uint32 `json:"accepted"`
	Failed           uint32 `json:"failed,omitempty"`
	Combines         uint32 `json:"combines"`
	CombinesAccepted uint32 `json:"combines_accepted"`
	// Grants counts cards dealt, and Reads distinct pairs of owner and group.
	Grants uint64 `json:"grants"`
	Reads  uint64 `json:"reads"`
	// Owners counts those that have read anything, and LargestExposure is the most that one has.
	Owners          uint32 `json:"owners"`
	LargestExposure uint32 `json:"largest_exposure"`

	Overruns []Overrun `json:"overruns,omitempty"`
	// Dependent lists accepted tasks that lack independent agreement since a merge, and
	// Disputed those on which independent owners agreed on other bytes.
	Dependent []ident.Task `json:"dependent,omitempty"`
	Disputed  []ident.Task `json:"disputed,omitempty"`

	// OpenedMs and EndedMs are Unix milliseconds.
	OpenedMs int64 `json:"opened_ms"`
	EndedMs  int64 `json:"ended_ms,omitempty"`
}

// CapInForce is the cap that Overruns are judged against. After a restore, Stored is only what the backup knew.
func (s Status) CapInForce() uint32 {
	return s.Terms.CapInForce(s.State.Ended() && !EndedByRestore(s.Reason), s.Stored)
}

// An Overrun is an owner whom a merge showed to have read more than the cap or, if it is Forbidden, to be none of the job's Readers.
type Overrun struct {
	Owner       ident.Enrollment   `json:"owner"`
	Enrollments []ident.Enrollment `json:"enrollments"`
	Groups      []uint32           `json:"groups"`
	// Acknowledged tells that the customer chose to go on without this owner.
	Acknowledged bool `json:"acknowledged,omitempty"`
	// Forbidden tells that the owner is excluded or lacks a tag. Groups then has what it was given in the runs that found so.
	Forbidden bool `json:"forbidden,omitempty"`
	// Runs names those, in the status of documents that have had several.
	Runs []ident.Job `json:"runs,omitempty"`
}

// OverCap returns those of some overruns that are not Forbidden.
func OverCap(overruns []Overrun) []Overrun {
	return slices.DeleteFunc(slices.Clone(overruns), func(o Overrun) bool { return o.Forbidden })
}

// IsOverCap reports whether an owner has passed the cap, which a forbidden reader need not have.
func (s Status) IsOverCap() bool { return len(OverCap(s.Overruns)) > 0 }

// Forbidden returns those of some overruns that are.
func Forbidden(overruns []Overrun) []Overrun {
	return slices.DeleteFunc(slices.Clone(overruns), func(o Overrun) bool { return !o.Forbidden })
}

// WithForbidden adds other runs' forbidden readers to a run's overruns. It lists each once, with its groups of all those runs.
func WithForbidden(overruns, others []Overrun) (all []Overrun) {
	for _, o := range slices.Concat(overruns, Forbidden(others)) {
		at := slices.IndexFunc(all, func(listed Overrun) bool { return o.Forbidden && listed.Forbidden && listed.Owner == o.Owner })
		if at < 0 {
			all = append(all, o)
			continue
		}
		all[at].Runs = slices.Concat(all[at].Runs, o.Runs)
		all[at].Groups = slices.Compact(slices.Sorted(slices.Values(slices.Concat(all[at].Groups, o.Groups))))
	}
	return all
}

// An Exposure is how many distinct groups of a job one owner has been given keys to.
type Exposure struct {
	Owner  ident.Enrollment `json:"owner"`
	Groups uint32           `json:"groups"`
}

// A MergeEffect is what a merge does, or would do, to one job.
type MergeEffect struct {
	// Exposure is the size of the union of what the enrollments have read.
	Exposure uint32 `json:"exposure"`
	Cap      uint32 `json:"cap_groups"`
	// Dependent counts tasks on which the enrollments checked or combined each other's work.
	Dependent uint32 `json:"dependent"`
	// ForbiddenGroups counts those that this run gave the owner, if it is a forbidden reader of them.
	ForbiddenGroups uint32 `json:"forbidden_groups,omitempty"`
	// Holds tells that the job stops until its customer has answered a finding.
	Holds bool `json:"holds,omitempty"`
}
