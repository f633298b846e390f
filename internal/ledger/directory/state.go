// Package directory is the replicated record of what changes slowly: accounts, machines, merges,
// the cluster's layout, and which shard has which job.
//
// It is pure. It has no I/O, clock, goroutine or dependence on map order. Each change takes the next
// version, and shards follow by asking for an Update from the version that they have applied.
package directory

import (
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A State is one replica's directory. It dispatches commands to its components, and saves and restores them.
//
// Each component has one job and the fields for it. It uses only some that come before it here, which components.go lists.
// Its exported fields are stored, as a header lists them. A copy of a State is not whole until connect has been called on it.
type State struct {
	versions
	incarnation
	settings
	accountTable
	issuer
	machineTable
	mergeTable
	quotaTable
	tallies
	jobTable
	listTable
	tagTable
	standings
	binder
	feeder
	chronicler
	inquests
	doubts
	restorer
}

// New returns an empty directory, for a replica that is about to restore a snapshot.
func New() *State {
	s := &State{}
	s.connect()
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
