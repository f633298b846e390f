package policy

import (
	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// KnownOwners counts the owners who were seen in the last day, under an enrollment that is not among the newcomers.
func (p *Policy) KnownOwners(newcomers feed.Enrollments) (count int) {
	p.fleet.recount()
	if len(newcomers) == 0 {
		return len(p.fleet.known)
	}
	for _, owner := range p.fleet.known {
		if p.fleet.anyEnrollment(owner, func(e ident.Enrollment) bool { return p.wasSeen(e) && !newcomers.Has(e) }) {
			count++
		}
	}
	return count
}

// KnownOwner returns an enrollment's owner, and whether the enrollment itself was seen in the last day.
func (p *Policy) KnownOwner(e ident.Enrollment) (owner ident.Enrollment, known bool) {
	return p.kernel.Owner(e), p.wasSeen(e) && p.fleet.anyEnrollment(e, func(unrevoked ident.Enrollment) bool { return unrevoked == e })
}

func (p *Policy) wasSeen(e ident.Enrollment) bool {
	return int(e) < len(p.fleet.standings) && p.fleet.standings[e].Presence != roster.Absent
}
