package job

import "capline/internal/proto/exchange"

// What the kernel takes, in bytes.
const (
	// bytesForJob covers its tables' first pages, and an account for each of 200,000 owners.
	bytesForJob = 1 << 20
	// bytesForTask is a group's or a combine's own record, its place in a combine, and what the leader keeps of it.
	bytesForTask = 52
	// bytesForReader is an attempt, and its events in the transcript.
	bytesForReader = 22
	bytesForSeal   = 16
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

// Reservation is the memory that a ledger sets aside for a job on these terms, with all its results.
func (t Terms) Reservation() int64 {
	groups := int64(t.Groups)
	perTask := bytesForTask + bytesForSeal + int64(t.Quorum())*bytesForReader + bytesForReader/retryEvery
	total := bytesForJob + groups*perTask + t.Function.ResultRoom(uint64(t.Groups), t.Documents, t.Combine)
	if t.Function.Format == 0 {
		total += groups * firstFormatResult
	}
	return total + int64(t.MaxCombines())*(perTask+bytesForCombine)
}

// Overgrowth is what a job takes beyond its reservation after so many grants. A retry's reader comes with a result in dispute.
func (t Terms) Overgrowth(grants uint64) int64 {
	tasks := int64(t.Groups) + int64(t.MaxCombines())
	return max(0, int64(grants)-tasks*int64(t.Quorum())-tasks/retryEvery) * 2 * bytesForReader
}

// Reservation is that of the job's terms, and of the charges that a rerun inherits.
func (o *Order) Reservation() int64 {
	if o.Rerun == nil {
		return o.Terms.Reservation()
	}
	return o.Terms.Reservation() + int64(o.Rerun.Readers)*bytesForReader
}
