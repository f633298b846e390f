package policy

import (
	"slices"

	"capline/internal/proto/ident"
)

// KnownOwners counts the owners who were seen in the last day.
func (p *Policy) KnownOwners() int {
	p.fleet.recount()
	return len(p.fleet.known)
}

// KnownOwner returns an enrollment's owner, and whether that was among the KnownOwners.
func (p *Policy) KnownOwner(e ident.Enrollment) (owner ident.Enrollment, known bool) {
	owner = p.kernel.Owner(e)
	_, known = slices.BinarySearch(p.fleet.known, owner)
	return owner, known
}
