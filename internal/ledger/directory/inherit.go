package directory

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// A restorer starts a directory from a backup, and gives it what the earlier incarnations knew.
type restorer struct {
	restorerUses
}

// Inherit gives a restored directory facts from the cluster's earlier incarnations. It keeps whichever is newer, the fact
// or what it has, so facts may come twice. The latest incarnation's come first, since its order of merges stands.
// The directory opens for calls once the Last one is saved.
type Inherit struct {
	Facts []Fact `json:"facts,omitempty"`
	// First begins a reading of the earlier history, which starts again after any failure.
	First bool `json:"first,omitempty"`
	// Machines comes with it, and is the highest number that a machine may have had.
	Machines uint32 `json:"machines,omitempty"`
	// Owners is the highest number in an archive that is among the facts.
	Owners uint32 `json:"owners,omitempty"`
	Last   bool   `json:"last,omitempty"`
	// Superseded comes with the Last.
	Superseded []ident.Hash `json:"superseded,omitempty"`
	// Reach comes with it too, and opens an Inquest.
	Reach   []uint64 `json:"reach,omitzero"`
	History History  `json:"history,omitzero"`
	// Lost comes with the Last if history is known to be lost. The directory then assumes the worst, as after a Finding.
	Lost bool `json:"lost,omitempty"`
	// Witnessed comes with it if the witness has shown that none is.
	Witnessed bool `json:"witnessed,omitempty"`
}

// Expected is what a restored directory demands of the earlier history: that it reach a version and have no gap, unless that is Waived.
type Expected struct {
	Version uint64
	Waived  bool
	Brought Brought
}

// Brought is how far a backup's directory had come. It has every fact of its life's pieces up to that version.
type Brought struct {
	Version uint64  `json:"version"`
	History History `json:"history"`
}

// Covers reports whether the backup has all that a piece up to a version could say.
func (b Brought) Covers(version uint64) bool {
	return LifeOf(version) > 0 && LifeOf(version) == LifeOf(b.Version) && version <= b.Version
}

// LeadsTo reports whether a directory went on from the backup's, in the same life, and is no other branch of its history.
func (b Brought) LeadsTo(later *State) bool {
	for epoch, last := range b.History.Epochs {
		if last == b.Version {
			return LifeOf(later.Version()) == LifeOf(last) && !later.Lacks(Progress{Version: last, Epoch: epoch})
		}
	}
	return false
}

func (s *restorer) noteBrought() {
	switch {
	case s.IsRolledBack(): // The lost history had the same versions.
		s.Brought = Brought{}
	case !s.Inheriting: // Otherwise its last versions are a restore's, and in no piece.
		s.Brought = Brought{s.Latest, *s.HistoryFact(0).History}
	}
}

func (s *State) inherit(c *Inherit) Outcome {
	return s.InheritBy(c, func(h Heir) {
		if c.First {
			h.BeginRetelling()
		}
		h.SkipNumbers(c)
		var merges []roster.Merge
		for _, fact := range c.Facts {
			merges = append(merges, h.Take(fact)...)
		}
		if c.Last {
			h.WriteOff(c.History)
			h.Reconcile(true)
			h.Open(c.Superseded)
			h.OpenInquest(c)
			merges = append(merges, s.Merges()...)
		}
		h.Retell(merges)
	})
}

func (f Fact) wellFormed() bool {
	if a := f.Account; a != nil {
		return a.Role < roleCount && a.Standing <= Revoked && a.Number <= uint32(ident.MaxEnrollment) && CheckName(a.Name) == nil && len(a.Invited) <= MaxName
	}
	if j := f.Job; j != nil && (j.Place > Deleted || j.Order.WrappedSecret != nil) {
		return false
	}
	return f.Machine == nil || f.Machine.Standing < standingCount
}

func (s *restorer) addInherited(fact *AccountFact, name string) uint32 {
	account := Account{Name: name, Invited: fact.Invited, Hash: fact.First, Rotations: fact.Rotations, Made: s.nextVersion()}
	numbered := fact.Role == Owner && fact.Number > 0
	if numbered && s.addOwnerAt(fact.Number, account) {
		return fact.Number
	}
	s.Waived = s.Waived || numbered // If a number was given twice, no record of who read what can be relied on.
	return s.addAccount(fact.Role, account)
}

func (s *restorer) inheritAccount(fact *AccountFact) {
	ref, known := s.byHash[fact.First]
	if !known {
		ref = accountRef{fact.Role, s.addInherited(fact, fact.Name)} // joinNamesakes sees to a name that is taken.
	}
	account := s.account(ref.role, ref.id)
	if ref.role == Owner && fact.Used && (!account.used() || fact.Joined > account.Joined) {
		account.Joined = max(fact.Joined, 1)
		s.inheritAttendance(ident.Enrollment(ref.id), fact.Absent)
	}
	if fact.Named > account.Named {
		s.Latest = max(s.Latest, fact.Named)
		account.Name, account.Invited, account.Named = fact.Name, fact.Invited, fact.Named
	}
	s.adopt(fact.Ruling, &account.Standing, &account.Changed)
	s.inheritTags(ref, fact)
	if fact.Reissued > account.Reissued {
		s.Latest = max(s.Latest, fact.Reissued)
		s.setToken(ref, fact.Token, fact.Reissued)
		account.Rotations = fact.Rotations
	}
}

// inheritAttendance has an owner who came after the backup stand as those who were there at the backup do. Left out, it would
// cost jobs their margin. One who has gone since no longer counts, or jobs would wait for more owners than there ever were at once.
func (s *restorer) inheritAttendance(e ident.Enrollment, absent bool) {
	switch {
	case absent:
		s.attend(e, roster.Absent, 0)
	case s.account(Owner, uint32(e)).Presence == roster.Absent:
		s.attend(e, roster.Reachable, 0)
	}
}

func (s *restorer) inheritMachine(fact *MachineFact) {
	key := machineKey{s.enrollmentOf(fact.Owner), fact.Key}
	if key.enrollment == 0 {
		return
	}
	id := s.byKey[key]
	if id == 0 {
		id = s.addMachine(key)
	}
	s.adopt(fact.Ruling, &s.machines[id-1].Standing, &s.machines[id-1].Changed)
}

func (s *restorer) inheritQuota(fact *QuotaFact) {
	ref := s.byHash[fact.Customer]
	s.Latest = max(s.Latest, fact.Changed)
	if fact.Customer != (ident.Hash{}) && ref.role != Customer {
		return // as in enrollmentOf
	}
	if fact.Changed > s.quotaRuling(ref.id).Changed {
		s.putQuota(ref.id, fact.QuotaRuling)
	}
}

func (s *restorer) inheritMerge(fact Fact) (merge roster.Merge) {
	for _, first := range fact.Merge {
		if e := s.enrollmentOf(first); e != 0 {
			merge = append(merge, e)
		}
	}
	slices.Sort(merge)
	if merge = slices.Compact(merge); len(merge) > 1 {
		s.unite(merge)
		s.MergeTags.Set(merge, fact.MergeTags) // The accounts may have others by now.
		s.setCleared(merge, fact.Cleared)
	}
	return merge
}

// adopt sets a standing from a ruling that is final or later. A ruling keeps its own version.
func (s *restorer) adopt(r Ruling, standing *Standing, changed *uint64) {
	s.Latest = max(s.Latest, r.Changed)
	later := r.Changed > *changed || r.Changed == *changed && r.Standing > *standing
	if !standing.final() && (later || r.Standing.final()) {
		*standing, *changed = r.Standing, r.Changed
	}
}
