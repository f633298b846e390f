// Package independent checks what a cluster's clients sent and got back against what the manuals promise.
//
// It was written from the manuals alone, and shares no code with the drills' checks or the simulator, so that one
// misreading cannot pass all three. Its tests record the histories, on real processes that are made to fail.
//
// A check may use only what a client can know. An operation took effect at some moment within its Span,
// so one is held to another only if it began after the other was answered.
package independent

import (
	"time"

	"capline/client"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A Span runs from when a request was first sent to when its answer came, on the recorder's one clock.
type Span struct{ Sent, Answered time.Duration }

// Never is the Answered of a request that got no answer.
const Never = time.Duration(1<<63 - 1)

// After reports whether s began after the other was answered.
func (s Span) After(other Span) bool { return s.Sent > other.Answered }

// A History is all that the clients of one cluster saw. By its end every fault is healed and every merge acknowledged.
type History struct {
	Jobs map[ident.Job]*Job
	// Merges are in order. Each was acknowledged before the next was sent.
	Merges   []Merge
	Bars     []Bar
	Taggings []Tagging
	// Turns are what shards answered to dishonest placers, opened with the machines' secrets.
	Turns []Turn
	// Blackouts are the times in which the cluster could not know that it was up to date: its blob store was away,
	// or every ledger was rolled back.
	Blackouts []Span
	// Enrolled tells when each enrollment's machines had joined.
	Enrolled map[ident.Enrollment]time.Duration
	// Unsteady enrollments restarted, cloned or misused their machines, or were merged or barred,
	// so the ledger may rightly acknowledge a report of theirs and not count it.
	Unsteady map[ident.Enrollment]bool
	// Restored is when the cluster was restored from a backup, or zero. That may give an earlier job's archive to another shard.
	Restored time.Duration
	// Upgraded tells that an earlier release began the jobs.
	Upgraded bool
	// Listed are the customer's jobs as the cluster listed them at the end.
	Listed []ident.Job
}

// A Merge declared enrollments to be one owner.
type Merge struct {
	Span
	Enrollments []ident.Enrollment
}

// A Bar suspended or revoked an enrollment, or else one machine. Lifted is when a reinstatement was sent, or Never.
type Bar struct {
	Span
	Enrollment ident.Enrollment
	Machine    ident.Machine
	Lifted     time.Duration
}

// A Turn is a shard's sealed reply to a letter, a bid or both.
type Turn struct {
	Span
	Machine ident.Machine
	Shard   ident.Shard
	// Letter and Bid are their numbers. Room is how many tasks the bid takes, the urgent one included, or zero with no bid.
	HasLetter   bool
	Letter, Bid uint64
	// Taken is how much of the room the placer called used up.
	Room, Taken int
	// Rejected tells that the letter had reports and was answered as a repeat, as one is whose input was forged.
	Rejected bool
	// Drawn counts the new tasks, and Held all that the machine then held at the shard, whose highest number was Spent.
	Drawn, Held int
	Spent       uint64
	// A list had the keys of so many tasks that the letter had Named as missed, and of so many Unnamed. It left out those of Withheld named ones.
	Named, Unnamed, Withheld int
}

// A Job is the part of a history that concerns one job. The last of its Statuses, Counts and Reads came after it had ended.
// Groups have the numbers that the cluster knows them by.
type Job struct {
	Terms client.Terms
	// Starved jobs need more owners than the cluster ever had.
	Starved bool
	// Earlier is the run before this one of the same documents, if any.
	Earlier *Job
	// Documents counts each group's documents, and the function fails on one of those of each Faulty group.
	Documents []int
	Faulty    map[uint32]bool
	// Right is each group's result, RightLabels each document's label or failure by its ID, and RightSummary their sum,
	// as computed by the customer alone.
	Right                 []string
	RightLabels, Labels   map[string]string
	RightSummary, Summary map[string]uint64

	Deals     []Deal
	Reports   []Report
	Envelopes []Envelope
	// Statuses include the answers to submits and cancels.
	Statuses         []Status
	Counts           []Count
	Reads            []Read
	Cancels, Resumes []Span
	// Audits have the verdict of each audit, which was shown the checkpoints of those before it.
	Audits []string
	// Further is the last audit's count of cards that were not fresh, and Unverified of those among them whose lots it could not repeat.
	Further, Unverified int
	// Copies tell, for each other job that was submitted with its documents, whether it was refused as sent before.
	Copies []bool
	// Peeks have the error code of each call on the job by someone with no right to it.
	Peeks []client.Code
}

// A Deal is one reply that held keys.
type Deal struct {
	Span
	Enrollment ident.Enrollment
	Machine    ident.Machine
	// Seq is the reply's number, or zero if the machine did not note it.
	Seq uint64
	// Slice tells whose number that is, since each slice has a shard of its own.
	Slice int
	// Before is the highest number that can have been spent before a draw.
	Before uint64
	// Again tells that the number was spent, so that the reply lists all that the machine holds, some of it only by name.
	Again  bool
	Grants []exchange.Grant
}

// An Envelope is a request with one group's result, as a placer sees it.
type Envelope struct {
	Seq   uint64
	Task  ident.Task
	Bytes int
	// Task is as the request names it, in a slice that begins at the group First.
	First uint32
}

// A Report is one attempt's outcome. Sealed is empty if the attempt failed.
type Report struct {
	Span
	Enrollment ident.Enrollment
	Task       ident.Task
	Sealed     string
}

// A Status is one answer about where a job stands.
type Status struct {
	Span
	client.JobStatus
}

// A Count is one answer about how many groups each owner is charged for.
type Count struct {
	Span
	Charged map[ident.Enrollment]int
}

// A Read is one whole pass over a job's results.
type Read struct {
	Span
	Results map[ident.Task]Result
}

// A Result is a settled task. Sealed and Plain are empty if it was given up.
type Result struct {
	Sealed, Plain string
	Inputs        []uint32
}

func last[T any](list []T) T { return list[len(list)-1] }
