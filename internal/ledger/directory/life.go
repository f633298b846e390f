package directory

import "capline/internal/proto/ident"

// A restore branches history, and two branches' counts of changes say nothing of which came later. So each incarnation
// takes a life that is higher than any before it, and counts its versions from that life's first. Of two rulings, in
// whichever backups or pieces of the register, the later then has the higher version.

const lifeShift = 32

// Begin starts the life that the blob store has given this incarnation. Earlier releases' logs lack it, so it also
// marks where the rules that they did not have begin to apply.
type Begin struct {
	Life uint32 `json:"life"`
	// Ended names every incarnation that had a tombstone in the store before this one claimed its life. None may serve again.
	Ended []ident.Hash `json:"ended,omitempty"`
	// Unended names the incarnations that no earlier life had ended, and that therefore ran last.
	Unended []string `json:"unended,omitempty"`
}

// HasBegun reports whether this incarnation has its life.
func (s *State) HasBegun() bool { return s.Begun }

// EndedIncarnations returns Begin's Ended.
func (s *State) EndedIncarnations() []ident.Hash { return s.Ended }

// WasRebuffed reports whether the directory must never begin.
func (s *State) WasRebuffed() bool { return s.Rebuffed }

// HasSavedLife reports whether the register has what the life began with.
func (s *State) HasSavedLife() bool { return s.Begun && s.Registered >= s.firstVersion() }

// CurrentLife is this incarnation's once it HasBegun. Until then it is the latest that the directory has heard of.
func (s *State) CurrentLife() uint32 {
	if s.Begun {
		return s.Life
	}
	return max(s.Life, uint32(s.Latest>>lifeShift))
}

// FirstVersion returns the one that a life counts from.
func FirstVersion(life uint32) uint64 { return uint64(life) << lifeShift }

func (s *State) firstVersion() uint64 { return FirstVersion(s.Life) }

// renews reports whether a command that asks for what is so already gives that ruling a new version. Another branch may
// have ruled otherwise since, even during this life. A replay has not seen the ruling that it made, and leaves it alone.
func (s *State) renews(ruling, seen uint64) bool {
	return s.Begun && (ruling <= seen || ruling < s.firstVersion())
}

func (s *State) begin(c *Begin) Outcome {
	if s.Begun || s.Rebuffed {
		return Outcome{}
	}
	s.Begun, s.Life, s.Ended, s.Unended = true, c.Life, c.Ended, c.Unended
	if s.Latest = max(s.Latest, s.firstVersion()); !s.Inheriting {
		s.renewRulings()
	}
	return Outcome{Version: s.Latest}
}

// renewRulings makes all that is in force this life's. The directory may have come by way of an earlier release's restore,
// which passed over the register, and so count from lower versions than a history that was abandoned.
func (s *State) renewRulings() {
	version := s.nextPressingVersion()
	s.Barring, s.Noting, s.PlacersChanged = version, version, version
	renew := func(changed *uint64) {
		if *changed > 0 {
			*changed = version
		}
	}
	for role := range roleCount {
		for i := range s.accounts[role] {
			if a := &s.accounts[role][i]; !a.Vacant() {
				a.Named = version
				renew(&a.Changed)
				renew(&a.Reissued)
			}
		}
	}
	for i := range s.machines {
		renew(&s.machines[i].Changed)
	}
	for i := range s.Quotas {
		renew(&s.Quotas[i].Changed)
	}
	s.renewAttendance(version)
	s.voidOutrunReleases()
}

// A Matter is something that is ruled on, as facts name it.
type Matter struct {
	kind             string
	account, machine ident.Hash
}

// Rulings returns the places of a fact's versions.
func (f Fact) Rulings() map[Matter]*uint64 {
	switch {
	case f.Account != nil:
		return map[Matter]*uint64{{kind: "standing", account: f.Account.First}: &f.Account.Changed, {kind: "token", account: f.Account.First}: &f.Account.Reissued}
	case f.Machine != nil:
		return map[Matter]*uint64{{"machine", f.Machine.Owner, f.Machine.Key}: &f.Machine.Changed}
	case f.Quota != nil:
		return map[Matter]*uint64{{kind: "quota", account: f.Quota.Customer}: &f.Quota.Changed}
	}
	return nil
}

// Postdate moves a fact of an earlier release, whose versions know no lives, to the start of a life. It leaves rulings up to the stale versions.
func (f Fact) Postdate(life uint32, stale map[Matter]uint64) {
	first := FirstVersion(life)
	if f.Account != nil {
		f.Account.Named = first + 1
	}
	for m, version := range f.Rulings() {
		if *version > stale[m] {
			*version += first
		}
	}
}

// ForgetAttendance is for a life's fact if an earlier release has run since. That kept no word of who is absent, so the backup's is better.
func (f Fact) ForgetAttendance() {
	if f.Account != nil {
		f.Account.Absent, f.Account.Joined = false, 0
	}
}

// ForgetTagsBefore makes a fact say that its owner lost at a version whatever tags it had then.
func (f Fact) ForgetTagsBefore(version uint64) {
	if a := f.Account; a != nil && a.Role == Owner && a.Tagged < version {
		a.Tags, a.Tagged = "", version
	}
}
