// Package job describes a job to all who deal with it: its terms, its plan, its status and its results.
package job

import (
	"cmp"
	"fmt"
	"math"

	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// Limits on a job.
const (
	MaxGroups = 20_000_000
	MaxChecks = 4
	MaxWeight = 1000
)

// Terms are what a customer asks for. They are part of the manifest and never change.
type Terms struct {
	// Groups is zero for a batch that runs wholly on its customer's machine. Such a job finishes as it opens.
	Groups uint32 `json:"groups"`
	// Documents counts the documents in all groups. It is also zero in jobs from before result sizes were fixed.
	Documents uint64 `json:"documents,omitempty"`
	// Cap is the most groups that one owner may ever read.
	Cap uint32 `json:"cap_groups"`
	// MergeMargin k deals an owner at most Cap/k, strictly. Zero is the default:
	// half the cap, lifted to the cap if the job cannot finish otherwise.
	MergeMargin uint32 `json:"merge_margin,omitempty"`
	// Checks is how many further owners must agree with a task's producer.
	Checks  uint32 `json:"checks"`
	Combine bool   `json:"combine"`
	// Weight is the job's share of the fleet, relative to other jobs.
	Weight   float64   `json:"weight"`
	Function spec.Spec `json:"function"`
	// Params is the keyed digest of the function's parameters, or zero if it has none.
	Params ident.Hash `json:"params,omitzero"`
	// Readers say which owners may get a key at all.
	Readers Readers `json:"readers,omitzero"`
}

// CapGroups turns a share of a job into whole groups, rounding down.
func CapGroups(share float64, groups uint32) (uint32, error) {
	if !(share > 0 && share <= 1) {
		return 0, fmt.Errorf("the cap is %v, but must be a share above 0 and at most 1, such as 0.005 for 0.5%%", share)
	}
	// In binary 0.29 × 100 is a hair under 29. The nudge is far too small to reach the next group otherwise.
	return uint32(math.Floor(share * float64(groups) * (1 + 1e-14))), nil
}

// Validate reports terms that are malformed.
func (t Terms) Validate() error {
	switch {
	case t.Groups > MaxGroups:
		return fmt.Errorf("the job has %d groups, and the limit is %d: put more documents in a group, or split the job", t.Groups, MaxGroups)
	case t.Documents > uint64(t.Groups)*spec.MaxGroupDocs:
		return fmt.Errorf("%d groups cannot hold %d documents", t.Groups, t.Documents)
	case t.Cap > t.Groups:
		return fmt.Errorf("the cap of %d groups is more than the job's %d", t.Cap, t.Groups)
	case t.Checks < 1 || t.Checks > MaxChecks:
		return fmt.Errorf("the job asks for %d checks, but must have 1 to %d", t.Checks, MaxChecks)
	case !(t.Weight >= 1.0/MaxWeight && t.Weight <= MaxWeight):
		return fmt.Errorf("the weight is %v, but must be between %v and %d", t.Weight, 1.0/MaxWeight, MaxWeight)
	}
	return cmp.Or(t.Readers.Validate(), t.Function.Validate())
}

// Refusal says why no fleet could run a job on these terms, or is empty.
func (t Terms) Refusal() string {
	switch {
	case t.Groups == 0:
	case t.Cap == 0:
		return fmt.Sprintf("the cap rounds down to 0 of the job's %d groups, so no owner could read any: raise the cap, or use more groups", t.Groups)
	case t.HighestLimit() == 0:
		return fmt.Sprintf("a cap of %d groups with a merge margin of %d leaves 0 groups for each owner: lower the margin, or raise the cap", t.Cap, t.MergeMargin)
	}
	return ""
}

// CountsDocuments is false for a job from before result sizes were fixed, which cannot be run again.
func (t Terms) CountsDocuments() bool { return t.Documents > 0 || t.Groups == 0 }

// Quorum is how many different owners must agree on a result.
func (t Terms) Quorum() int { return int(t.Checks) + 1 }

// ReadsPerGroup is how many different owners read each group in a clean run.
func (t Terms) ReadsPerGroup() int {
	if t.Combine {
		return 2 * t.Quorum()
	}
	return t.Quorum()
}

// FirstLimit is the most that an owner is dealt until the limit lifts.
func (t Terms) FirstLimit() uint32 {
	if t.MergeMargin == 0 {
		return t.Cap / 2
	}
	return t.Cap / t.MergeMargin
}

// HighestLimit is the most that an owner may ever be dealt.
func (t Terms) HighestLimit() uint32 { return t.Cap / max(1, t.MergeMargin) }

// CapOfStored is the cap's share of so many groups that have arrived.
func (t Terms) CapOfStored(stored uint32) uint32 {
	return uint32(uint64(t.Cap) * uint64(stored) / uint64(max(1, t.Groups)))
}

// CapInForce is what an owner's exposure is judged against. A job that ended during its upload is only the groups that had arrived.
func (t Terms) CapInForce(ended bool, stored uint32) uint32 {
	if ended && stored > 0 && stored < t.Groups {
		return t.CapOfStored(stored)
	}
	return t.Cap
}

// An Order is a submitted job, as the directory hands it to a shard.
type Order struct {
	ID    ident.Job `json:"id"`
	Terms Terms     `json:"terms"`
	// Customer is the account that shares the fleet between its jobs.
	Customer uint32 `json:"customer,omitempty"`
	// Rerun is set if the job runs the input of an earlier one again.
	Rerun *Rerun `json:"rerun,omitempty"`
	// Slice is set if the job is a part of a larger one. Its Terms are then that part's.
	Slice Slice `json:"slice,omitzero"`
	// Manifest is the hash of the job's manifest, and Seed the first half of the VRF's output over it.
	Manifest ident.Hash `json:"manifest"`
	Seed     ident.Hash `json:"seed"`
	// InputBytes bounds the size of all the job's records. The larger its groups, the narrower its window.
	InputBytes uint64 `json:"input_bytes"`
	// HeaderBytes is the size of what was stored for the job before it was submitted: its manifests, module and data.
	HeaderBytes uint64 `json:"header_bytes,omitempty"`
	// Skipped counts the groups that a rerun leaves out. Only its StoredRoom goes by it.
	Skipped uint32 `json:"skipped_groups,omitempty"`
	// RunDocuments is the customer's word for how many documents the other groups have, or zero.
	RunDocuments uint64 `json:"run_documents,omitempty"`
	// Owners is how many owners the cluster had numbered when the job reserved its memory.
	Owners uint32 `json:"owners,omitempty"`
	// WrappedSecret is the job secret under a key in the blob store, which is destroyed when the job ends.
	WrappedSecret []byte `json:"wrapped_secret,omitempty"`
}

// A Rerun ties a job to the runs before it, whose budget it shares.
type Rerun struct {
	// Input is the job that uploaded the groups, and After the last run before this one that could deal.
	Input ident.Job `json:"input"`
	After ident.Job `json:"after"`
	// Charges is the digest of all that earlier runs gave out, and of which groups this run leaves out.
	Charges ident.Hash `json:"charges"`
	// Readers counts the pairs of enrollment and group in those charges, and Earlier the runs before this one.
	Readers uint64 `json:"readers,omitempty"`
	Earlier uint32 `json:"earlier_runs,omitempty"`
	// Completes is the run whose results stand for the groups that this one leaves out.
	Completes ident.Job `json:"completes,omitzero"`
}

// UploadedBytes is what the job's customer put in the blob store for it. A rerun has another job's input.
func (o *Order) UploadedBytes() int64 {
	if o.Rerun != nil {
		return int64(o.HeaderBytes)
	}
	return int64(o.HeaderBytes + o.InputBytes)
}

// EarlierRuns counts the runs of the job's input before it.
func (o *Order) EarlierRuns() uint32 {
	if o.Rerun == nil {
		return 0
	}
	return o.Rerun.Earlier
}

// Input is the job whose packs and group keys this one uses.
func (o *Order) Input() ident.Job {
	if o.Rerun != nil {
		return o.Rerun.Input
	}
	return o.ID
}
