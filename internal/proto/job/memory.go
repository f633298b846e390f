package job

import (
	"capline/internal/base/sparse"
	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
)

// What the kernel takes, in bytes.
const (
	// bytesForJob covers its tables' first pages, its deck and tickets, and bytesForFewOwners of its tables by owner.
	bytesForJob, bytesForFewOwners = 1 << 20, 512 << 10
	// A job has tables by owner in the kernel, the policy and the second count, and a bit for each owner in its two drums.
	ownerTables, ownersInByte = 3, 3
	// bytesForTask is a group's or a combine's own record, its place in a combine, and what the leader keeps of it.
	bytesForTask = 52
	// bytesForReader is an attempt, and its events in the transcript.
	bytesForReader = 22
	bytesForSeal   = 16
	// bytesForStub is what a large result takes beside its summary.
	bytesForStub = exchange.StubTrailer + len(Location{})
	// bytesForCombine is what a combine takes beyond a task.
	bytesForCombine = 48
	// firstFormatResult is a guess at a result in format 0, where it has no known size.
	firstFormatResult = 40
)

// retryEvery allows one task in so many a further reader. More than that comes out of the memory that is never reserved.
const retryEvery = 4

// MaxCombines is how many combines a job's reservation has room for. That covers every group in combines as small
// as the cap calls for, or the smallest fleet that could run the job, and leaves a quarter more for smaller ones.
func (t Terms) MaxCombines() uint32 {
	if !t.Combine {
		return 0
	}
	fanIn := max(1, min(exchange.MaxFanIn, t.Cap/8, t.Groups/max(1, 4*t.Cap)))
	return t.Groups/fanIn + t.Groups/fanIn/4 + exchange.MaxFanIn
}

// Short results are quicker in memory, and cost the blob store nothing. They stay there while a job's would take at most
// mostResultsInMemory, in groups of usualDocuments. journal/large-results.md has the costs of both.
const mostResultsInMemory, usualDocuments = 256 << 20, 5

// PlaceResults completes a new job's terms. It makes a module's results large if that spares the ledgers much memory,
// and leaves out summaries that no combine will read.
func (t *Terms) PlaceResults() {
	f := &t.Function
	if f.IsBuiltIn() {
		return
	}
	stored := *f
	stored.Large, stored.Unsummed = true, !t.Combine
	whole, stub := f.ResultSize(usualDocuments), stored.SummarySize()+bytesForStub
	hasShortLines := f.ResultBytes > 0 && f.ResultBytes <= spec.MaxLabelBytes
	if f.Large || hasShortLines && stub < whole && int64(t.Groups)*int64(whole) > mostResultsInMemory {
		*f = stored
	}
}

// Reservation is the memory that a ledger sets aside for a job on these terms, with all its results.
func (t Terms) Reservation() int64 {
	groups := int64(t.Groups)
	perTask := bytesForTask + bytesForSeal + int64(t.Quorum())*bytesForReader + bytesForReader/retryEvery
	total := bytesForJob + groups*perTask + t.Function.ResultRoom(uint64(t.Groups), t.Documents, t.Combine)
	if t.Function.Format == 0 {
		total += groups * firstFormatResult
	}
	if t.Function.Large {
		total += groups * int64(bytesForStub)
	}
	return total + int64(t.MaxCombines())*(perTask+bytesForCombine)
}

// Reservation is that of the job's terms, of the charges that a rerun inherits, and of its tables by owner.
func (o *Order) Reservation() int64 {
	return o.Terms.Reservation() + o.inheritedReaders()*bytesForReader + o.bytesForOwners(o.Terms.reservedGrants(), int64(o.Owners)+1)
}

// Overgrowth is what a job takes beyond its reservation after so many grants, to owners whose numbers are below span.
// A retry's reader comes with a result in dispute.
func (o *Order) Overgrowth(grants uint64, span int) int64 {
	reserved := o.Terms.reservedGrants()
	forOwners := o.bytesForOwners(int64(grants), int64(span)) - o.bytesForOwners(reserved, int64(o.Owners)+1)
	return max(0, int64(grants)-reserved)*2*bytesForReader + max(0, forOwners)
}

func (t Terms) reservedGrants() int64 {
	tasks := int64(t.Groups) + int64(t.MaxCombines())
	return tasks*int64(t.Quorum()) + tasks/retryEvery
}

// bytesForOwners is what the tables by owner take beyond bytesForJob. Each grant or inherited reader adds one owner at most.
func (o *Order) bytesForOwners(grants, span int64) int64 {
	return max(0, ownerTables*sparse.MostBytes(grants+o.inheritedReaders(), span)+span/ownersInByte-bytesForFewOwners)
}

func (o *Order) inheritedReaders() int64 {
	if o.Rerun == nil {
		return 0
	}
	return int64(o.Rerun.Readers)
}
