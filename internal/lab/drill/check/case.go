package check

import (
	"time"

	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A Case is the evidence on one job. Enrollments and machines are places in the Fleet.
type Case struct {
	Fleet  *Fleet
	Terms  job.Terms
	Expect Expectation
	// Slices may be empty for a job in one piece.
	Slices []history.Slice

	Log      history.Log
	Merges   []history.Merge
	Closures []Closure
	Ending   Ending
	// Transcript is what the job's audit transcript said after the last fault.
	// It is nil for a job that the cluster no longer serves.
	Transcript *Transcript
	// Skew is how far two hosts' records of one instant may differ. It is zero on one host.
	Skew time.Duration
}

// A Fleet says who is who.
type Fleet struct {
	Enrollments []Enrollment
	// Machines gives each machine's enrollment.
	Machines []uint32
}

// FleetOf says who is who in a cast.
func FleetOf(cast *scenario.Cast) *Fleet {
	fleet := &Fleet{}
	for _, enrollment := range cast.Enrollments {
		known := Enrollment{Name: enrollment.Name}
		if cast.Fleet[enrollment.Class].Collude {
			known.Ring = 1 + enrollment.Class
		}
		fleet.Enrollments = append(fleet.Enrollments, known)
	}
	for _, machine := range cast.Machines {
		fleet.Machines = append(fleet.Machines, machine.Enrollment)
	}
	return fleet
}

// An Enrollment is one invited owner.
type Enrollment struct {
	Name string
	// Ring is zero, or a number that it shares with those who tell the same lies.
	Ring int
}

// Refused is the state of a job that the cluster would not open.
const Refused job.State = "refused"

// An Expectation is how a job should end.
type Expectation struct {
	States []job.State
	// Unanswered lists the groups that need no result, and Uncombined those that need no combine, in a finished job.
	Unanswered, Uncombined []uint32
	// Disputed lists the tasks that the cluster marked so, and with which the customer chose to go on.
	// If enough owners did agree on other bytes, a result need only have been independent as owners were known when it was reported.
	Disputed []ident.Task
	// These are nil for no limit.
	Seconds, ReadsPerGroup *float64
}

// A Closure is a time in which no request may get a key, as after a revocation or the job's end was acknowledged.
type Closure struct {
	// Until is zero for one that was never lifted.
	Since, Until int64
	// It binds the Enrollments and the Machines, or with neither the whole fleet.
	Enrollments, Machines []uint32
	// Cause completes "after ...".
	Cause string
	// Charged, if set, is the job's transcript as it was read after Since. A bid may stand from before a closure,
	// so the time of asking does not show that its key was dealt in it. A charge that came after that reading does.
	Charged *Transcript
}

// An Upload says that so many of a job's groups were there by a time. They are the first of each slice, in about equal parts.
type Upload struct {
	Groups uint32
	At     int64
}

// An Ending is what the job's customer was told.
type Ending struct {
	State  job.State
	Reason string
	// Overruns lists the enrollments of each owner that the job reports as over its cap.
	Overruns [][]uint32
	// Seconds runs from the start of the submit to the job's end, or to the start of its present hold.
	Seconds float64
	// Opened is when the job was opened, and Ended when it finished or was refused, if it did.
	Opened, Ended int64
	// Uploaded is the upload's progress, in order. Without any, all groups were there when the job was opened.
	Uploaded []Upload
	// HeldUntil lists, in order, when each hold that lifted was last seen in force.
	HeldUntil []int64
}
