// Package check holds one job's history against Capline's promises, and measures it.
//
// It relies on what machines and customers saw and shares no logic with the ledger, so that one mistake cannot
// hide in both. Jobs are independent, so callers may check several at once.
package check

import (
	"fmt"
	"time"

	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/ident"
)

// A Case is the evidence on one job. Enrollments and machines are places in the cast.
type Case struct {
	Cast   *scenario.Cast
	Job    *scenario.Job
	Log    history.Log
	Merges []history.Merge
	Ending Ending
	// Transcript is what the job's audit transcript said after the last fault.
	// It is nil for a job that the cluster no longer serves.
	Transcript *Transcript
	// Skew is how far two hosts' records of one instant may differ. It is zero on one host.
	Skew time.Duration
}

// An Ending is what the job's customer was told.
type Ending struct {
	State  scenario.State
	Reason string
	// Overruns lists the enrollments of each owner that the job reports as over its cap.
	Overruns [][]uint32
	// Seconds runs from the start of the submit to the job's end, or to the start of its present hold.
	Seconds float64
	// Opened is when the submit was answered, and Ended when the job finished or was refused, if it did.
	Opened, Ended int64
	// HeldUntil lists, in order, when each hold that lifted was last seen in force.
	HeldUntil []int64
}

// A Transcript is the part of a job's audit transcript that charges owners.
type Transcript struct {
	Charges []Charge
	// Inputs lists the groups under each combine.
	Inputs map[ident.Task][]uint32
}

// A Charge is a task that an enrollment was dealt or handed.
type Charge struct {
	Enrollment uint32
	Task       ident.Task
}

// A Promise is one of the things that every drill checks.
type Promise string

// The promises, and the limits that a drill file may add.
const (
	Cap          Promise = "cap"
	ChargedFirst Promise = "charged first"
	OneResult    Promise = "one result"
	RightResult  Promise = "right result"
	Independence Promise = "independence"
	EndState     Promise = "end state"
	Limit        Promise = "limit"
)

// A Breach is a promise that the job broke: the first instance, and how many there were.
type Breach struct {
	Promise Promise
	First   string
	Count   int
}

func (b Breach) String() string {
	if b.Count > 1 {
		return fmt.Sprintf("%s: %s (and %d more)", b.Promise, b.First, b.Count-1)
	}
	return fmt.Sprintf("%s: %s", b.Promise, b.First)
}

// A Verdict is what the evidence shows.
type Verdict struct {
	Breaches []Breach
	// Grants counts distinct pairs of machine and task, and Reads of owner and group.
	Grants, Reads int64
	// UnreadKeys counts the keys in replies that their machines never read.
	UnreadKeys      int64
	LargestExposure int
	LongestStall    time.Duration
	StallBegan      int64
	// Waits has, for each reply with new work, the microseconds that its machine waited.
	Waits []uint32
}

// Judge checks one job. It fails only if the log cannot be read.
func Judge(c Case) (Verdict, error) {
	t := &trial{Case: c, owners: newOwners(c.Merges)}
	if err := t.load(); err != nil {
		return Verdict{}, fmt.Errorf("reading the history of %s: %w", c.Job.Name, err)
	}
	t.checkCap()
	if c.Transcript != nil {
		t.checkCharges()
	}
	t.checkComplete()
	t.checkAccepted()
	t.checkCombiners()
	t.measureWaiting()
	t.checkEnding()
	return t.verdict, nil
}

func (t *trial) breach(promise Promise, format string, args ...any) {
	for i := range t.verdict.Breaches {
		if known := &t.verdict.Breaches[i]; known.Promise == promise {
			known.Count++
			return
		}
	}
	t.verdict.Breaches = append(t.verdict.Breaches, Breach{promise, fmt.Sprintf(format, args...), 1})
}

func (t *trial) name(enrollment uint32) string { return t.Cast.Enrollments[enrollment].Name }
