package directory

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"capline/internal/base/words"
	"capline/internal/proto/ident"
)

// If a restore loses an invitation, its name may be given out again, and a later restore then finds two accounts that
// the operator knows as one. The later keeps the name. The earlier gets a mark, and takes what was decided about the name.

func namesakeMark(first ident.Hash) string { return fmt.Sprintf(" (%.12s)", first) }

func markedName(name string, first ident.Hash) string {
	return fmt.Sprintf("%.40s%s", name, namesakeMark(first))
}

func (a *Account) marked() bool { return strings.HasSuffix(a.Name, namesakeMark(a.first())) }

// invitedAs returns the name that the operator gave the account.
func (a *Account) invitedAs() string {
	return cmp.Or(a.Invited, strings.TrimSuffix(a.Name, namesakeMark(a.first())))
}

// joinNamesakes ends an inheritance, during which accounts may share a name.
func (s *restorer) joinNamesakes(withTags bool) {
	for role := range roleCount {
		alike, shared := map[string][]uint32{}, []string(nil)
		for i := range s.accounts[role] {
			if a := &s.accounts[role][i]; !a.Vacant() {
				name := words.Fold(a.invitedAs())
				alike[name] = append(alike[name], uint32(i+1))
				if len(alike[name]) == 2 {
					shared = append(shared, name)
				}
			}
		}
		for _, name := range shared {
			s.settleName(role, alike[name], withTags)
		}
	}
	s.indexAccounts()
}

func (s *restorer) settleName(role Role, ids []uint32, withTags bool) {
	claimants := slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return s.account(role, id).marked() })
	if len(claimants) < 2 {
		return
	}
	holder := slices.MaxFunc(claimants, func(a, b uint32) int { return cmp.Compare(s.account(role, a).Named, s.account(role, b).Named) })
	held, kept := s.account(role, holder), map[string]bool{}
	kept[held.Name] = true
	for _, id := range ids {
		// Releases up to 59ac79b let names that only look different stand side by side, for different people.
		if a := s.account(role, id); id == holder || !a.marked() && a.Named == held.Named && !kept[a.Name] {
			kept[a.Name] = true
		} else {
			s.yieldName(accountRef{role, id}, holder, withTags)
		}
	}
}

func (s *restorer) yieldName(ref accountRef, holder uint32, withTags bool) {
	a, held := s.account(ref.role, ref.id), s.account(ref.role, holder)
	if !a.marked() {
		a.Name, a.Invited, a.Named = markedName(a.Name, a.first()), a.invitedAs(), s.nextVersion()
	}
	if a.Unclaimed() { // It stood in for the holder, so what was decided about it goes to the holder.
		a, held, ref.id, holder = held, a, holder, ref.id
	}
	s.adopt(Ruling{held.Standing, held.Changed}, &a.Standing, &a.Changed)
	if held.Reissued > a.Reissued && !a.used() {
		s.setToken(ref, nobodysToken(a.first()), held.Reissued)
	}
	switch ref.role {
	case Owner:
		if withTags && a.Tags != held.Tags {
			a.retireTags(s.nextVersion(), s.lastEndWithTags)
			s.putTags(ref.id, held.Tags, s.Latest)
		}
		if merge := convert[ident.Enrollment]([]uint32{min(ref.id, holder), max(ref.id, holder)}); s.unite(merge) && withTags {
			s.setCleared(merge, s.clearedByEnrollment(s.Union(merge)))
		}
	case Customer:
		if quota := s.quotaRuling(holder); quota.Changed > s.quotaRuling(ref.id).Changed {
			s.putQuota(ref.id, quota)
		}
	}
}

// nobodysToken returns a hash of an account's own, for which nobody knows a token.
func nobodysToken(first ident.Hash) ident.Hash {
	first[0] = ^first[0]
	return first
}
