package job

import (
	"time"

	"capline/internal/proto/exchange"
)

// Progress is what a shard's policy knows of a job that has not ended, beyond the kernel's record. Package jobstatus puts it into words.
type Progress struct {
	// Note has the record of holds as it is in the log.
	Note Note
	// Hold is the policy's own, if any. A job that the kernel has stopped has none.
	Hold Hold
	// Shortage is set with HoldOwners.
	Shortage Shortage
	// Parked counts those tasks. If no reachable owner is left to read any of them, it takes ParkedLack more.
	Parked, ParkedLack int
	// Troubled counts the tasks that have gone wrong, and are parked or wait for another try.
	Troubled int
	// Cause is what has most often gone wrong under this leader.
	Cause exchange.Failure

	// These each keep it from dealing.
	NoStore, NoDirectory, NoKey, NoInput, NoMemory bool
	ResultsWait                                    ResultsWait
	// Mustering tells that the shard waits for machines' stamps, after a cold start, and Doubted that this job still does.
	Mustering, Doubted bool
	// Suspended tells that the job's customer is.
	Suspended bool
	// Busy tells that the fleet works for other jobs.
	// Shunned tells that machines which were dealt its tasks take no more.
	Busy, Shunned bool
	// Unproven tells that it has not started, since too few owners have shown the memory for it.
	Unproven bool
	// While it waits for owners to fetch its data, so many have it, and so many must.
	HaveData, NeedData int
	// SinceGrant is how long ago a task was given out.
	SinceGrant time.Duration
	// Awaited counts the attempts that are waited for, and Late those that are overdue. Recalled counts the tasks that wait for one owner.
	Awaited, Late, Recalled int
	// Of the awaited, so many wait for their input or their turn, and so many results are on their way, by their machines' word.
	Unbegun, Sending int

	Flow Flow
}

// A ResultsWait is what keeps a ledger from taking a job's large results.
type ResultsWait uint8

// What they wait for.
const (
	ResultsMove ResultsWait = iota
	WaitForStore
	WaitForDisk
)

// Flow is how fast a job moves, and what it has left.
type Flow struct {
	// Timed tells that the job moves and most attempts have come back, so that these figures are not just those of the quickest.
	Timed bool
	// The rates are results a second, of late.
	GroupRate, CombineRate float64
	// CombineTime is zero until a combine has been accepted.
	GroupTime, LongGroupTime, CombineTime time.Duration
	// FreshFor is how long the fresh cards will last, and SinceFresh how long ago one was drawn.
	FreshFor, SinceFresh time.Duration
	// FanIn is the size of the next combines.
	FanIn int
}

// A Shortage is why a job lacks owners.
type Shortage struct {
	// Hopeless tells that even all the Known owners are too few. The figures are then theirs, at the highest limit.
	// Otherwise they are the reachable owners', at the present one. Both leave out those who are Unfit,
	// and the second those who could help but are Fetching the job's data or Busy with other jobs.
	Hopeless                     bool
	Known, Unfit, Fetching, Busy int
	// Unheard counts those of the Unfit who could help, and of whom no bid has reached the shard lately.
	Unheard int
	Limit   uint32
	// The job needs Reads. The owners have Room, of which KeptBack is so that every group finds different readers.
	Reads, Room, KeptBack int64
	// Missing is how many more owners would be enough, and Liftable tells that a resume would raise the limit.
	Missing  int
	Liftable bool
	// Lost counts the reads that lost attempts and retries have cost, and that owners had room for when they left. If that goes on, it takes MissingAtThatRate.
	Lost              int64
	MissingAtThatRate int
}
