package job

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"capline/internal/base/words"
)

// A Plan says whether a fleet is enough for a job, before anything is uploaded.
type Plan struct {
	// Refusal is set if no fleet could run the job.
	Refusal string `json:"refusal,omitempty"`
	// Reads is how many groups all owners read together in a clean run.
	Reads  uint64 `json:"reads"`
	Owners int    `json:"owners"`
	// OwnersOffline are among the Owners, and cannot be reached now.
	OwnersOffline int `json:"owners_offline,omitempty"`
	// OwnersOutdated are not among the Owners, since their machines are turned away until they upgrade.
	OwnersOutdated int `json:"owners_outdated,omitempty"`
	Lending
	// OwnersNeeded is the least that is enough, and OwnersMissing how far the fleet is from that.
	OwnersNeeded  int `json:"owners_needed"`
	OwnersMissing int `json:"owners_missing"`
	// OwnersForMargin is how many it takes to keep the merge margin. Zero means that no number would.
	OwnersForMargin int `json:"owners_for_margin"`
	// Limit is the most that one owner would be dealt.
	Limit uint32 `json:"limit"`
	// Cores is about how many of those online the job could keep busy, if that was asked for.
	Cores int `json:"cores,omitempty"`
	// GPUs counts those online that may read the job, if its function can use one. Cores leaves them out.
	GPUs int `json:"gpus,omitempty"`
}

// BusyCores is how many of the owners' cores a job can use, since no owner does a greater share of it than the limit allows.
// It is zero if they are too few to run it.
func (t Terms) BusyCores(byOwner []float64, limit uint32) int {
	if t.Groups == 0 {
		return 0
	}
	share, cores := float64(limit)/float64(t.Quorum())/float64(t.Groups), 0.0
	for _, own := range byOwner {
		cores += own
	}
	// Each owner who would pass that share is held to it, the largest first. The others do the rest.
	rest := 1.0
	if !slices.IsSorted(byOwner) {
		byOwner = slices.Sorted(slices.Values(byOwner))
	}
	for _, own := range slices.Backward(byOwner) {
		if own*rest <= share*cores*(1+1e-9) {
			break
		}
		cores, rest = cores-own, rest-share
	}
	return int(math.Round(cores / rest))
}

// A Lending tells how a plan's Owners were counted, for a job that says who may read, or needs more memory than the least that a worker lends.
type Lending struct {
	// OwnersShutOut are not among them, since the job excludes them or requires a tag that they lack.
	OwnersShutOut int `json:"owners_shut_out,omitempty"`
	// OwnersTooSmall are not among them, since none of their machines lends enough.
	OwnersTooSmall int `json:"owners_too_small,omitempty"`
	// OwnersUntried are, though they may lend too little: a machine has yet to tell the directory's present leader, or has enough only if the groups compress.
	OwnersUntried int `json:"owners_untried,omitempty"`
}

// MemoryMiB counts as a machine does: it holds a group of the usual size both as stored and opened, beside the function's memory and its result's.
// With no recordBytes a group is taken not to have been compressed. A manifest's sizes have up to an eighth of padding.
func (t Terms) MemoryMiB(inputBytes, recordBytes uint64) uint64 {
	if t.Groups == 0 {
		return 0
	}
	padded := max(1, inputBytes/uint64(t.Groups))
	stored := min(padded, cmp.Or(recordBytes, padded))
	call := t.Function.ModuleMemory() + t.Function.LeastResultMemory(int(t.Documents/uint64(t.Groups)))
	return (uint64(call) + stored + max(stored, padded-padded/9) + 1<<20 - 1) >> 20
}

// Plan works out what a fleet of so many owners can do for the job.
func (t Terms) Plan(owners int) Plan {
	plan := Plan{Refusal: t.Refusal(), Reads: uint64(t.ReadsPerGroup()) * uint64(t.Groups), Owners: owners}
	if plan.Refusal != "" || t.Groups == 0 {
		return plan
	}
	plan.OwnersNeeded = t.EnoughOwners(t.HighestLimit())
	plan.OwnersMissing = max(0, plan.OwnersNeeded-owners)
	// The limit rises from half the cap by as much as the owners need, with slack. One that the customer states stays.
	reads, others := int64(plan.Reads)+t.Slack(), t.ReadsPerGroup()-1
	plan.Limit = t.HighestLimit()
	if owners > others {
		plan.Limit = uint32(min(int64(plan.Limit), max(int64(t.FirstLimit()), int64(OwnersFor(reads, uint32(owners-others))))))
	}
	switch first := t.FirstLimit(); {
	case first == t.HighestLimit():
		plan.OwnersForMargin = plan.OwnersNeeded
	case first > 0:
		plan.OwnersForMargin = OwnersFor(reads, first) + others
	}
	return plan
}

// Slack is the reads that a job's limit allows for beyond those of a clean run: a tenth, for owners who are away and for retries.
func (t Terms) Slack() int64 { return int64(t.ReadsPerGroup()) * int64(t.Groups) / 10 }

// EnoughOwners is the fleet that finishes a clean run whatever order its machines ask in.
//
// A group waits for a reader only when every owner is either full or one of its k-1 other readers.
// So with k-1 owners more than the reads can fill, no group ever waits. An owner whose limit is
// the whole job is never full, and then k owners will do.
func (t Terms) EnoughOwners(limit uint32) int { return t.EnoughOwnersFor(t.Groups, limit) }

// EnoughOwnersFor is EnoughOwners for a run of only so many of the groups.
func (t Terms) EnoughOwnersFor(groups, limit uint32) int {
	k := t.ReadsPerGroup()
	switch {
	case t.Groups == 0:
		return 0
	case limit >= t.Groups:
		return k
	}
	return OwnersFor(int64(k)*int64(groups), limit) + k - 1
}

// OwnersFor is how many owners it takes to make so many reads under a limit.
func OwnersFor(reads int64, limit uint32) int {
	return int((reads + int64(limit) - 1) / int64(limit))
}

// Shortfall says in numbers why the fleet is too small.
func (p Plan) Shortfall() string {
	return fmt.Sprintf("the job needs %d reads at no more than %s an owner, which takes %d owners; %d were seen in the last day, so %d more must enroll",
		p.Reads, words.Count(p.Limit, "group"), p.OwnersNeeded, p.Owners, p.OwnersMissing)
}

// RunsNow reports whether the owners who are online are enough. The limit follows all the owners, so they must be enough under that.
func (t Terms) RunsNow(owners, offline int) bool {
	plan := t.Plan(owners)
	return plan.Refusal == "" && t.EnoughOwners(plan.Limit) <= owners-offline
}
