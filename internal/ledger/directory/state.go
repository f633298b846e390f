// Package directory is the replicated record of what changes slowly: accounts, machines, merges,
// the cluster's layout, and which shard has which job.
//
// It is pure. It has no I/O, clock, goroutine or dependence on map order. Each change takes the next
// version, and shards follow by asking for an Update from the version that they have applied.
package directory

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// A State is one replica's directory.
type State struct {
	header
	// accounts and machines are numbered from 1, by their place in these tables.
	accounts [roleCount][]Account
	machines []Machine

	// The rest is derived, and is not in a snapshot. byHash has each account's first token as well as its present one.
	byHash map[ident.Hash]accountRef
	byName [roleCount]map[string]uint32
	folded [roleCount]map[string]bool
	byKey  map[machineKey]ident.Machine
	byList map[ident.Job]int
	byTag  map[string]*holders
	owners roster.Roster
	recent recent
	jobIndex
}

// A header is the small part of the state, which a snapshot holds as JSON.
type header struct {
	Latest uint64 `json:"version"`
	// Pressing is the last version that someone waits for shards to apply. Presence may lag, but not this.
	Pressing uint64 `json:"pressing"`
	// Barring and Attending are the last versions that changed a standing or tags, and a presence.
	Barring   uint64 `json:"barring"`
	Attending uint64 `json:"attending"`
	// AttendedMs is when presence was last recorded, and ExcusedMs how long before that its time had been excused without a break.
	AttendedMs uint64 `json:"attended_ms,omitempty"`
	ExcusedMs  uint64 `json:"excused_ms,omitempty"`
	// Reissuing is the last version that replaced a token, and Registered the last whose facts the blob store has.
	Reissuing  uint64 `json:"reissuing,omitempty"`
	Registered uint64 `json:"registered,omitempty"`
	// Noting is the last version that gave the register a job or a quota to keep.
	Noting uint64 `json:"noting,omitempty"`
	// Inheriting holds from a restore until the register has been read, which version Inherited completed.
	Inheriting bool   `json:"inheriting,omitempty"`
	Inherited  uint64 `json:"inherited,omitempty"`
	// Waived tells, while Inheriting, that the operator has given up whatever the register has lost.
	Waived bool `json:"waived,omitempty"`
	// Brought is what the last restore's backup had.
	Brought Brought `json:"brought,omitzero"`
	// LastWaived is the version at which the last such restore opened. A job from before it may have had runs that are forgotten.
	LastWaived uint64 `json:"last_waived,omitempty"`
	// RolledBack is the version at which the cluster stopped for a rollback, until it is restored.
	RolledBack uint64 `json:"rolled_back,omitempty"`
	// Epochs are never changed in place: see history.go.
	Epochs []epoch `json:"epochs,omitempty"`
	// Starting, Doubting and Vouched: see doubt.go. Inquiry: see inquest.go.
	Starting Start   `json:"start,omitzero"`
	Doubting Doubt   `json:"doubt,omitzero"`
	Vouched  uint64  `json:"vouched,omitempty"`
	Inquiry  Inquest `json:"inquest,omitzero"`
	// MachinesGiven is a number up to which a lost history may have given them.
	MachinesGiven uint32 `json:"machines_given,omitempty"`
	// ListsLost is the last version at which the store was found to have gone back. Warned has the customers who were told since, and is never changed in place.
	ListsLost uint64   `json:"lists_lost,omitempty"`
	Warned    []uint32 `json:"warned,omitempty"`
	// Warning is the last version that added to Warned.
	Warning    uint64     `json:"warning,omitempty"`
	WrittenOff WrittenOff `json:"written_off,omitzero"`
	// Life is higher than that of every earlier incarnation. Begun tells that it is this one's own: see life.go.
	Life  uint32 `json:"life,omitempty"`
	Begun bool   `json:"begun,omitempty"`
	// Rebuffed tells that a restored directory found earlier ledgers running, and so never begins.
	Rebuffed bool `json:"rebuffed,omitempty"`
	// Ended and Unended are Begin's.
	Ended   []ident.Hash `json:"ended,omitempty"`
	Unended []string     `json:"unended,omitempty"`
	// PlacersChanged and Tallied are the last versions that set the added placers, and that added to the Results.
	PlacersChanged uint64 `json:"placers_changed,omitempty"`
	Tallied        uint64 `json:"tallied,omitempty"`
	// PlacersKnown tells that every placer has an account: see placer_accounts.go.
	PlacersKnown bool `json:"placers_known,omitempty"`
	// Rehearsal tells that this cluster only rehearses another's restore: see rehearsal.go.
	Rehearsal bool `json:"rehearsal,omitempty"`
	// Retold has the first RetoldFor records of the MergeLog in the register's order: see lasting.go.
	Retold    []roster.Merge `json:"retold,omitempty"`
	RetoldFor int            `json:"retold_for,omitempty"`
	// Superseded lists the earlier incarnations that had job keys or marks when this one opened.
	Superseded []ident.Hash `json:"superseded,omitempty"`
	// Restated is the version at which a restore found a shard that knew more than this directory.
	Restated uint64 `json:"restated,omitempty"`

	Placement layout.Layout `json:"layout"`
	Followers Followers     `json:"followers"`
	MergeLog  []MergeRecord `json:"merges"`
	Bindings  []Job         `json:"jobs"`
	// MergeTags are those of the MergeLog and of Retold.
	MergeTags job.MergeTags `json:"merge_tags,omitempty"`
	// MergeCleared has, by job.MergeKey, the jobs that were Cleared for each of them.
	MergeCleared map[ident.Hash][]ident.Job `json:"merge_cleared,omitempty"`
	// Unsaved jobs join the bindings when the register has them.
	Unsaved []Job `json:"unsaved,omitempty"`
	// Memory is what each ledger last said that it has.
	Memory map[layout.NodeID]int64 `json:"memory,omitempty"`
	// Quotas is by customer, with the default at zero.
	Quotas []QuotaRuling `json:"quotas,omitempty"`
	// Results is by enrollment: see ResultsOf.
	Results []uint64 `json:"results,omitempty"`
	// Lists are in the order in which they were added.
	Lists []List `json:"lists,omitempty"`
	// ListKeys and Parts are by customer, and are never changed in place.
	ListKeys  map[uint32]ident.Hash `json:"list_keys,omitempty"`
	Parts     map[uint32]Part       `json:"parts,omitempty"`
	Witnessed Calendar              `json:"calendar,omitzero"`
}

// New returns an empty directory, for a replica that is about to restore a snapshot.
func New() *State {
	s := &State{}
	s.index()
	return s
}

// Found returns the first state of a cluster, with an operator named "admin" and,
// unless its hash is zero, a customer named "default".
func Found(l layout.Layout, operator, customer ident.Hash) *State {
	s := New()
	s.Placement = l
	s.addAccount(Operator, Account{Name: "admin", Hash: operator})
	if customer != (ident.Hash{}) {
		s.addAccount(Customer, Account{Name: "default", Hash: customer})
	}
	return s
}

// Version counts the changes so far.
func (s *State) Version() uint64 { return s.Latest }

// Layout returns the cluster's layout.
func (s *State) Layout() layout.Layout { return s.Placement }

func (s *State) nextVersion() uint64 {
	s.Latest++
	return s.Latest
}

func (s *State) nextPressingVersion() uint64 {
	s.Pressing = s.nextVersion()
	return s.Pressing
}

func (s *State) setLayout(l layout.Layout) Outcome {
	if l.Version != s.Placement.Version+1 {
		return refuse(ErrConflict, "the cluster's layout changed meanwhile: try again")
	}
	if err := l.Validate(); err != nil {
		return refuse(ErrInvalid, "%v", err)
	}
	if s.Begun && !slices.Equal(l.AddedPlacers, s.Placement.AddedPlacers) {
		s.notePlacers()
	}
	s.Placement = l
	return Outcome{}
}
