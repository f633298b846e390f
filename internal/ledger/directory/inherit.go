package directory

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// Inherit gives a restored directory facts from the cluster's earlier incarnations. It keeps whichever is newer, the fact
// or what it has, so facts may come twice. The latest incarnation's come first, since its order of merges stands.
// The directory opens for calls once the Last one is saved.
type Inherit struct {
	Facts []Fact `json:"facts,omitempty"`
	// First begins a reading of the register, which starts again after any failure.
	First bool `json:"first,omitempty"`
	// Machines comes with it, and is the highest number that a machine may have had. Earlier releases' commands lack it.
	Machines uint32 `json:"machines,omitempty"`
	// Life is only in the commands of release 7781b03, which began a life with each reading.
	Life uint32 `json:"life,omitempty"`
	// Owners is the highest number in an archive that is among the facts.
	Owners uint32 `json:"owners,omitempty"`
	Last   bool   `json:"last,omitempty"`
	// Superseded comes with the Last, and so do the uploads that are to be Unlisted.
	Superseded []ident.Hash `json:"superseded,omitempty"`
	Unlisted   []ident.Job  `json:"unlisted,omitempty"`
	// Reach comes with it too, and opens an Inquest. Earlier releases' commands lack it.
	Reach   []uint64 `json:"reach,omitzero"`
	History History  `json:"history,omitzero"`
	// Untag takes every tag with the Last.
	Untag bool `json:"untag,omitempty"`
}

// AwaitsRegister reports whether the directory comes from a backup and may still lack what was decided after it.
// Until then it cannot tell who may call it.
func (s *State) AwaitsRegister() bool { return s.Inheriting }

// SupersededIncarnations lists those whose job keys this one is to destroy.
func (s *State) SupersededIncarnations() []ident.Hash { return s.Superseded }

// Expected is what a restored directory demands of the register: that it reach a version and have no gap, unless that is Waived.
type Expected struct {
	Version uint64
	Waived  bool
	// Life and Unended are those that it began with.
	Life    uint32
	Unended []string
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

func (s *State) noteBrought() {
	switch {
	case s.IsRolledBack(): // The lost history had the same versions.
		s.Brought = Brought{}
	case !s.Inheriting: // Otherwise its last versions are a restore's, and in no piece.
		s.Brought = Brought{s.Latest, *s.HistoryFact(0).History}
	}
}

// ExpectedRegister is for a directory that AwaitsRegister.
func (s *State) ExpectedRegister() Expected {
	return Expected{s.Registered, s.Waived, s.Life, s.Unended, s.Brought}
}

func (s *State) inherit(c *Inherit) Outcome {
	if !s.Inheriting {
		return Outcome{}
	}
	if slices.ContainsFunc(c.Facts, func(f Fact) bool { return !f.wellFormed() }) || c.Owners > uint32(ident.MaxEnrollment) {
		return refuse(ErrInvalid, "the register has a malformed fact")
	}
	if c.First || c.Life > s.Life {
		s.Life = max(s.Life, c.Life)
		s.beginRetelling()
	}
	s.skipNumbers(c.Owners)
	s.MachinesGiven = max(s.MachinesGiven, c.Machines)
	var merges []roster.Merge
	for _, fact := range c.Facts {
		switch {
		case fact.Account != nil:
			s.inheritAccount(fact.Account)
		case fact.Machine != nil:
			s.inheritMachine(fact.Machine)
		case fact.Quota != nil:
			s.inheritQuota(fact.Quota)
		case fact.Job != nil:
			s.inheritJob(fact.Job, fact.Written)
		case fact.List != nil:
			s.inheritList(fact.List)
		case fact.Placers != nil:
			s.inheritPlacers(fact.Placers)
		case fact.Results != nil:
			s.inheritResults(fact.Results)
		default:
			merges = append(merges, s.inheritMerge(fact))
		}
	}
	if c.Last {
		s.Lists = slices.DeleteFunc(slices.Clone(s.Lists), func(l List) bool { return slices.Contains(c.Unlisted, l.Job) })
		s.indexLists()
		s.WrittenOff.add(c.History.WrittenOff)
		s.WrittenOff.addVerdict(c.History.RolledBack)
		if s.WrittenOff.Tags > 0 { // The backup may have tags that were not there to take then. A later life's were given after it.
			s.dropTagsOfLives(s.WrittenOff.Tags - 1)
		}
		s.writeOffRuns()
		if s.Begun {
			s.reconcile(c.Reach != nil)
		}
		if c.Untag {
			s.dropTags()
			s.WrittenOff.add(WrittenOff{Tags: s.Life})
		}
		if s.Rehearsal && c.Reach != nil {
			s.forgetRealFleet()
		}
		if s.Waived {
			s.LastWaived = s.Latest
		}
		s.Inheriting, s.Waived, s.Inherited = false, false, s.nextPressingVersion()
		s.Barring, s.Superseded = s.Inherited, c.Superseded
		for i := range s.Bindings {
			// No job opens before the register has it. One that lacks it is another life's, begun after a loss, and may lack its reruns too.
			j := &s.Bindings[i]
			j.RunsForgotten, j.Unheard, j.Copied = j.RunsForgotten || j.Unheard, false, 0
		}
		if c.Reach != nil && !s.Rehearsal {
			s.openInquest(c.Reach, c.History)
		}
		merges = append(merges, s.Merges()...)
	}
	if c.Life > 0 || s.Begun {
		s.retell(merges)
	}
	return Outcome{Version: s.Latest}
}

// reconcile settles what two lives decided that cannot both stand. Earlier releases' logs left namesakes' tags alone.
func (s *State) reconcile(withTags bool) {
	s.joinNamesakes(withTags)
	s.renewAttendance(s.nextVersion())
	s.voidOutrunReleases()
	for i := range s.Bindings {
		if j := &s.Bindings[i]; j.EndInDoubt {
			j.EndInDoubt, j.EndUnconfirmed, j.RunsForgotten = false, true, true
		}
	}
	if !s.Waived {
		s.notePlacers() // The command that asks for what is so already reaches no log, and so cannot renew it.
	}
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

func (s *State) inheritAccount(fact *AccountFact) {
	if s.Rehearsal && fact.Role == Placer {
		return
	}
	ref, known := s.byHash[fact.First]
	if !known {
		ref = s.addInherited(fact)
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
	}
}

// inheritAttendance has an owner who came after the backup stand as those who were there at the backup do. Left out, it would
// cost jobs their margin. One who has gone since no longer counts, or jobs would wait for more owners than there ever were at once.
func (s *State) inheritAttendance(e ident.Enrollment, absent bool) {
	switch {
	case !s.Begun:
	case absent:
		s.attend(e, roster.Absent, 0)
	case s.account(Owner, uint32(e)).Presence == roster.Absent:
		s.attend(e, roster.Reachable, 0)
	}
}

func (s *State) addInherited(fact *AccountFact) accountRef {
	account, namesake := Account{Name: fact.Name, Invited: fact.Invited, Hash: fact.First, Made: s.nextVersion()}, s.byName[fact.Role][fact.Name]
	if s.Begun {
		namesake = 0 // joinNamesakes sees to it. The rest is as earlier releases' logs ran.
	} else if namesake != 0 {
		account.Name = markedName(fact.Name, fact.First)
	}
	id, numbered := fact.Number, fact.Role == Owner && fact.Number > 0
	if !numbered || !s.addOwnerAt(id, account) {
		// If an earlier release gave the number twice, no record of who read what can be relied on.
		id, s.Waived = s.addAccount(fact.Role, account), s.Waived || numbered
	}
	if fact.Role == Owner && namesake != 0 && s.Life > 0 {
		s.unite(convert[ident.Enrollment]([]uint32{min(namesake, id), max(namesake, id)}))
	}
	return accountRef{fact.Role, id}
}

func (s *State) inheritMachine(fact *MachineFact) {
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

func (s *State) inheritQuota(fact *QuotaFact) {
	ref := s.byHash[fact.Customer]
	if s.Latest = max(s.Latest, fact.Changed); fact.Customer != (ident.Hash{}) && ref.role != Customer {
		return // as in enrollmentOf
	}
	if fact.Changed > s.quotaRuling(ref.id).Changed {
		s.putQuota(ref.id, fact.QuotaRuling)
	}
}

func (s *State) inheritMerge(fact Fact) (merge roster.Merge) {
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

// enrollmentOf returns zero for an owner that the directory does not know. That happens in a piece of the register
// that a whole copy has replaced, and the copy has the fact too.
func (s *State) enrollmentOf(first ident.Hash) ident.Enrollment {
	if ref := s.byHash[first]; ref.role == Owner {
		return ident.Enrollment(ref.id)
	}
	return 0
}

// adopt sets a standing from a ruling that is final or later. A ruling keeps its own version.
func (s *State) adopt(r Ruling, standing *Standing, changed *uint64) {
	s.Latest = max(s.Latest, r.Changed)
	later := r.Changed > *changed || r.Changed == *changed && r.Standing > *standing
	if !standing.final() && (later || r.Standing.final()) {
		*standing, *changed = r.Standing, r.Changed
	}
}
