// Package feed is what the directory tells the shards: changes to the fleet, and jobs to open and drop.
package feed

import (
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An Update brings one shard from one version of the directory to a later one. A shard applies it whole,
// in the order of the fields, so a job opens with every merge that the directory knew.
// It ignores an update that starts after its version or ends before it. One with no changes still shows
// that the directory is in touch.
type Update struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
	// Epoch made the version To. It tells that from the same number in another history.
	Epoch uint64 `json:"epoch,omitempty"`
	// Enrollments and Machines give the present standing of those that changed after From.
	Enrollments []Enrollment `json:"enrollments,omitempty"`
	Machines    []Machine    `json:"machines,omitempty"`
	// Tags gives those that enrollments have now, if they may have changed after From.
	Tags []Tagged `json:"tags,omitempty"`
	// Finish lists the slices whose jobs have finished, before any of the Merges.
	Finish []ident.Job `json:"finish,omitempty"`
	// Merges are the directory's merges from number FirstMerge on, counting from zero.
	FirstMerge int            `json:"first_merge,omitempty"`
	Merges     []roster.Merge `json:"merges,omitempty"`
	MergeTags  job.MergeTags  `json:"merge_tags,omitempty"`
	// Open lists the jobs bound to this shard after From, and Drop those archived or deleted after From.
	Open []job.Order `json:"open,omitempty"`
	Drop []ident.Job `json:"drop,omitempty"`

	// The rest, and the enrollments' presence, is for the shard's leader and stays out of the log.
	// Deleted has those of Drop that leave no archive, and so no other record of their usage.
	Deleted []ident.Job `json:"deleted,omitempty"`
	// RolledBack tells that a machine has proved that the cluster lost what it had confirmed.
	RolledBack bool `json:"rolled_back,omitempty"`
	// Confirmed is a version that the shard has said that it applied.
	Confirmed uint64 `json:"confirmed,omitempty"`
	Muster    Muster `json:"muster,omitzero"`
	// Doubted has the jobs that wait for more owners' stamps. Unfounded ones are reruns that may lack a lost run's charges.
	Doubted   []ident.Job `json:"doubted,omitempty"`
	Unfounded []ident.Job `json:"unfounded,omitempty"`
	// Watermark is how far the register has come, or zero.
	Watermark        uint64 `json:"watermark,omitempty"`
	WatermarkEpoch   uint64 `json:"watermark_epoch,omitempty"`
	WatermarkInterim bool   `json:"watermark_interim,omitempty"`
	// Ending is the last version at which a token may have stopped working.
	Ending uint64 `json:"ending,omitempty"`
	// Revoked and Suspended have all of the shard's jobs whose customers are so. They are nil unless they may have changed.
	Revoked   []ident.Job `json:"revoked,omitzero"`
	Suspended []ident.Job `json:"suspended,omitzero"`
	// Crowding has the jobs that have outgrown their reservations, and must wait for memory.
	Crowding []ident.Job `json:"crowding,omitempty"`
	// Whole tells that Enrollments lists every one, as a new leader needs.
	Whole bool `json:"whole,omitempty"`
	// SuspendedMachines lists all that are so, if the update is Whole. The log does not tell them from revoked ones.
	SuspendedMachines []ident.Machine `json:"suspended_machines,omitempty"`
	// Unsure tells that the directory's leader is too new to know who has gone, so owners who count as reachable may not be.
	Unsure bool `json:"unsure,omitempty"`
	// Shares has, if any may have changed, the part of its customer's share of the fleet that each of the shard's jobs should get.
	Shares map[ident.Job]float64 `json:"shares,omitempty"`
	// CustomerShares comes with Shares, and has the customers whose share is not one whole.
	CustomerShares map[uint32]float64 `json:"customer_shares,omitempty"`
	// Waiting has the slices whose job is held in another slice.
	Waiting []ident.Job `json:"waiting,omitempty"`
	// Backlogs has the latest word of each shard that is at work, this one too.
	Backlogs []Backlog `json:"backlogs,omitempty"`
}

// A Backlog is what one shard has left to deal. Machines go over to the others as its jobs end, so they need it to foresee their own ends.
type Backlog struct {
	// Work is the core time, in seconds, of the fresh cards of the jobs that are on offer, and Share those jobs' share of the fleet.
	Work  float64 `json:"work,omitempty"`
	Share float64 `json:"share,omitempty"`
	// Cores counts those that work for the shard, as if all were of even pace.
	Cores float64 `json:"cores,omitempty"`
	// Used has, by customer, the Shares of its jobs that can deal. Those divide the shares of its other jobs between them.
	Used map[uint32]float64 `json:"used,omitempty"`
	// Lately has, by customer, the Cores that its jobs have lately been dealt work for.
	Lately map[uint32]float64 `json:"lately,omitempty"`
	// BriskPace is that which one in eight of the owners whom it knows say that they beat, or zero.
	BriskPace float32 `json:"brisk_pace,omitempty"`
	// First is set while a little job that goes first has cards.
	First bool `json:"first,omitempty"`
}

// An Enrollment is the standing of one enrollment.
type Enrollment struct {
	ID       ident.Enrollment `json:"id"`
	Presence roster.Presence  `json:"presence,omitempty"`
	// Barred is true while it is suspended or revoked, and Suspended tells which.
	Barred    bool `json:"barred,omitempty"`
	Suspended bool `json:"suspended,omitempty"`
}

// Tagged lists some enrollments that have just these tags. Most share theirs with many, so a whole fleet's take little room.
type Tagged struct {
	IDs  []ident.Enrollment `json:"ids"`
	Tags job.Tags           `json:"tags,omitempty"`
}

// A Machine is the standing of a machine that has been suspended or revoked at some time.
type Machine struct {
	ID ident.Machine `json:"id"`
	// Barred and Suspended are as for an Enrollment.
	Barred    bool `json:"barred,omitempty"`
	Suspended bool `json:"suspended,omitempty"`
}
