// Package check holds one job's history against Capline's promises, and measures it. Drills and the simulator share it.
//
// It relies on what machines and customers saw and shares no logic with the ledger, so that one mistake cannot
// hide in both. It reads no clock: times may be any positive numbers that keep events in order, though waits and
// stalls take them for nanoseconds. Jobs are independent, so callers may check several at once.
package check

import (
	"fmt"
	"time"
)

// A Promise is one of the things that every drill checks.
type Promise string

// The promises, and the limits that a drill file may add.
const (
	Cap          Promise = "cap"
	ChargedFirst Promise = "charged first"
	OneResult    Promise = "one result"
	RightResult  Promise = "right result"
	Independence Promise = "independence"
	Closed       Promise = "closed"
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
		return Verdict{}, fmt.Errorf("reading its history: %w", err)
	}
	t.checkCap()
	if c.Transcript != nil {
		t.checkCharges()
	}
	t.checkClosures()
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

func (t *trial) name(enrollment uint32) string { return t.Fleet.Enrollments[enrollment].Name }
