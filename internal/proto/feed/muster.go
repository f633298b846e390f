package feed

import (
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// Enrollments has a bit for each that is in a set.
type Enrollments []byte

// Has reports whether an enrollment is in the set.
func (set Enrollments) Has(e ident.Enrollment) bool {
	return int(e/8) < len(set) && set[e/8]&(1<<(e%8)) != 0
}

// Add puts one in it.
func (set *Enrollments) Add(e ident.Enrollment) {
	*set = roster.Grow(*set, e/8)
	(*set)[e/8] |= 1 << (e % 8)
}

// A Muster is the directory's word on a shard's wait for machines' stamps.
type Muster struct {
	// Newcomers were not known before the cold start, and so have nothing to show.
	Newcomers Enrollments `json:"newcomers,omitempty"`
	// Since is the last version that may have come before the cold start.
	Since uint64 `json:"since,omitempty"`
	// Excused lets the shard deal though it has heard too few: the operator has vouched, or the earlier uploads are held.
	Excused bool `json:"excused,omitempty"`
	// Proof and Waived are the muster's Orders.
	Proof  uint64 `json:"proof,omitempty"`
	Waived bool   `json:"waived,omitempty"`
	// Doubt, unless it is zero, names the start for which they are. The shard goes on calling for the stamps of
	// the Respondents of that start and of earlier ones, which are left out if it has them.
	Doubt       uint64        `json:"doubt,omitempty"`
	Respondents []Enrollments `json:"witnesses,omitempty"`
}
