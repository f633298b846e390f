package directory

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// An Heir is a restored directory while an Inherit applies, and has the steps of that.
// Earlier releases took them in other ways, which internal/migrate repeats for their logs.
type Heir struct{ *State }

// InheritBy applies a sound command by some steps, unless the directory has opened.
func (s *State) InheritBy(c *Inherit, steps func(Heir)) Outcome {
	defer s.forgetTouches()
	if !s.Inheriting {
		return Outcome{}
	}
	if slices.ContainsFunc(c.Facts, func(f Fact) bool { return !f.wellFormed() }) || c.Owners > uint32(ident.MaxEnrollment) {
		return refuse(ErrInvalid, "the earlier history has a malformed fact")
	}
	steps(Heir{s})
	return Outcome{Version: s.Latest}
}

// BeginRetelling starts a reading of the earlier history.
func (h Heir) BeginRetelling() { h.beginRetelling() }

// Retell adds merges to the lasting order.
func (h Heir) Retell(merges []roster.Merge) { h.retell(merges) }

// SkipNumbers keeps those that the earlier history may have given from being given again.
func (h Heir) SkipNumbers(c *Inherit) {
	h.skipNumbers(c.Owners)
	h.MachinesGiven = max(h.MachinesGiven, c.Machines)
}

// Take keeps whichever is newer, a fact or what the directory has. It returns the fact's merge, if it is one.
func (h Heir) Take(fact Fact) []roster.Merge {
	switch {
	case fact.Account != nil:
		h.inheritAccount(fact.Account)
	case fact.Machine != nil:
		h.inheritMachine(fact.Machine)
	case fact.Quota != nil:
		h.inheritQuota(fact.Quota)
	case fact.Job != nil:
		h.inheritJob(fact.Job, fact.Written)
	case fact.List != nil:
		h.inheritList(fact.List)
	case fact.Placers != nil:
		h.inheritPlacers(fact.Placers)
	case fact.Results != nil:
		h.inheritResults(fact.Results)
		h.Outvoted = fact.Outvoted.Raise(h.Outvoted)
	default:
		return []roster.Merge{h.inheritMerge(fact)}
	}
	return nil
}

// Locate returns the account that a fact is about, and the one that has its name. Either may be zero.
func (h Heir) Locate(fact *AccountFact) (own, namesake uint32) {
	return h.byHash[fact.First].id, h.byName[fact.Role][fact.Name]
}

// MarkedName is the name of an account that has yielded its own.
func (f *AccountFact) MarkedName() string { return markedName(f.Name, f.First) }

// AddAccount makes a fact's account under a name, and returns its number.
func (h Heir) AddAccount(fact *AccountFact, name string) uint32 { return h.addInherited(fact, name) }

// Unite merges two owners.
func (h Heir) Unite(a, b uint32) { h.unite(convert[ident.Enrollment]([]uint32{min(a, b), max(a, b)})) }

// DropLists forgets the lists of some uploads.
func (h Heir) DropLists(uploads []ident.Job) {
	h.Lists = slices.DeleteFunc(slices.Clone(h.Lists), func(l List) bool { return slices.Contains(uploads, l.Job) })
	h.indexLists()
}

// DropTags takes every tag, for good.
func (h Heir) DropTags() {
	h.dropTags()
	h.WrittenOff.add(WrittenOff{Tags: h.Life})
}

// WriteOff applies what earlier losses have cost. It is the first step after the last fact.
func (h Heir) WriteOff(history History) {
	h.indexLists()
	h.WrittenOff.add(history.WrittenOff)
	h.WrittenOff.addVerdict(history.RolledBack)
	if h.WrittenOff.Tags > 0 { // The backup may have tags that were not there to take then. A later life's were given after it.
		h.dropTagsOfLives(h.WrittenOff.Tags - 1)
	}
	h.writeOffRuns()
}

// Reconcile settles what two lives decided that cannot both stand.
func (h Heir) Reconcile(withTags bool) {
	h.joinNamesakes(withTags)
	h.renewAttendance(h.nextVersion())
	h.voidOutrunReleases()
	for i := range h.Bindings {
		if j := &h.Bindings[i]; j.EndInDoubt {
			j.EndInDoubt, j.EndUnconfirmed, j.RunsForgotten = false, true, true
		}
	}
	if !h.Waived {
		h.notePlacers() // The command that asks for what is so already reaches no log, and so cannot renew it.
	}
}

// Open ends the inheritance.
func (h Heir) Open(superseded []ident.Hash) {
	if h.Waived {
		h.LastWaived = h.Latest
	}
	h.Inheriting, h.Waived, h.Inherited = false, false, h.nextPressingVersion()
	h.Barring, h.Superseded = h.Inherited, superseded
	for i := range h.Bindings {
		// No job opens before the blob store has it. One that lacks it is another life's, begun after a loss, and may lack its reruns too.
		j := &h.Bindings[i]
		j.RunsForgotten, j.Unheard, j.Copied = j.RunsForgotten || j.Unheard, false, 0
	}
}

// OpenInquest follows Open, and settles the inquest at once if the command has the answer.
func (h Heir) OpenInquest(c *Inherit) {
	h.openInquest(c.Reach, c.History)
	if c.Lost || c.Witnessed {
		h.find(&Finding{Old: c.Lost})
	}
}
