package shard

import (
	"time"

	"capline/internal/migrate/exchange"
	"capline/internal/migrate/job"
	"capline/internal/proto/ident"
)

// An Outcome is the shard's answer to one turn. It shares no memory that later commands change.
type Outcome struct {
	Machine    ident.Machine
	Enrollment ident.Enrollment
	// Seq is the highest number that the machine has spent here.
	Seq uint64
	// Again tells that the request's number was spent already, so any grants were dealt before.
	Again bool

	// Order is the job of the grants. The grants are charged, and lack only their keys.
	Order  *job.Order
	Grants []exchange.Grant
	// Exposure is the owner's count for that job, so that the cap can be asserted again at release.
	Exposure uint32

	// Dry and Rest tell the placer when a machine that asked and got nothing is worth waking.
	Dry  Dry
	Rest time.Duration
}

// Dry is why a machine that asked got nothing.
type Dry uint8

// The reasons.
const (
	// NotDry machines got work, did not ask, or sent a spent number and should ask again.
	NotDry Dry = iota
	// Empty means that no job has a card now.
	Empty
	// Spent means that the owner has no budget in any job that is dealing. That lasts until the bulletin's Epoch changes.
	Spent
	// Resting means that the machine is benched or barred, or may take none of the present cards. It may ask after Rest.
	Resting
)

// A Bulletin tells placers what a shard has to offer, so that idle machines need not poll it.
type Bulletin struct {
	// Cards is how many cards may be dealt now.
	Cards uint64
	// Weight is the share of the fleet that this shard should get, relative to other shards.
	Weight float64
	// Epoch changes when a Spent owner may have something to take again.
	Epoch uint64
	// Called lists some enrollments that have work waiting for any of their machines, even if Spent or with no Cards.
	Called []ident.Enrollment
}
