package directory

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync"

	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A tagTable gives and takes tags, and so knows who may read a job. A merge changes that, and is applied here.
type tagTable struct {
	tagTableUses

	byTag map[string]*holders
	// RetiredTags has those that have lost their last holder, so that to take one again does not pass for a misspelling.
	RetiredTags map[string]bool
}

// SetTags gives tags to the named enrollments, and takes others away.
//
// A name stands for its own enrollment alone. An owner has a tag only if all of its enrollments do, so to take one from
// any of them takes it from the owner, and nothing is ever vouched for of an enrollment that the operator did not name.
type SetTags struct {
	By uint32 `json:"by"`
	// Seen is the version that the operator had seen. The command cannot undo a later change, and so neither can its replay.
	Seen  uint64   `json:"seen"`
	Names []string `json:"names"`
	// Numbered takes the place of Names that would not fit in an entry.
	Numbered ident.Set `json:"numbered,omitempty"`
	Give     job.Tags  `json:"give,omitempty"`
	Take     job.Tags  `json:"take,omitempty"`
	// Dated keeps the tags that it replaces, for the jobs that have ended. Earlier releases' commands lack it.
	// Ended has those of such jobs that their shards still hold.
	Dated bool        `json:"dated,omitempty"`
	Ended []ident.Job `json:"ended,omitempty"`
}

func (s *tagTable) setTags(c *SetTags) Outcome {
	if err := s.Admit(Operator, c.By); err != nil {
		return Outcome{Err: err}
	}
	ids, err := s.Find(Owner, s.Spelt(Owner, c.Names, c.Numbered), c.Seen)
	if err != nil {
		return Outcome{Err: err}
	}
	revisions := map[job.Tags]job.Tags{} // Most enrollments share theirs with many.
	revised := func(a *Account) job.Tags {
		if _, known := revisions[a.Tags]; !known {
			revisions[a.Tags] = a.Tags.With(c.Give).Without(c.Take)
		}
		return revisions[a.Tags]
	}
	var changing []uint32
	var version uint64
	for _, id := range ids {
		switch a := s.account(Owner, id); {
		case len(revised(a).List()) > job.MaxTags:
			return refuse(ErrInvalid, "the owner %q would have more than the limit of %d tags", a.Name, job.MaxTags)
		case revised(a) == a.Tags && !s.renews(a.Tagged, c.Seen):
			version = max(version, a.Tagged)
		case revised(a) != a.Tags && a.Tagged > c.Seen:
			return refuse(ErrConflict, "the tags of %q changed after this call was made: look again, and repeat it if need be", a.Name)
		default:
			changing = append(changing, id)
		}
	}
	if len(changing) > 0 {
		for _, id := range c.Ended {
			s.noteEnd(s.job(id))
		}
		version = s.nextPressingVersion()
		s.Barring = version
	}
	lastEnd := sync.OnceValue(s.lastEndWithTags)
	for _, id := range changing {
		if c.Dated {
			s.account(Owner, id).retireTags(version, lastEnd)
		}
		s.putTags(id, revised(s.account(Owner, id)), version)
	}
	return Outcome{Version: version}
}

// holders has a bit for each enrollment with some tag.
type holders struct {
	bits  []uint64
	count int
}

func (s *tagTable) putTags(id uint32, tags job.Tags, version uint64) {
	a, e := s.account(Owner, id), ident.Enrollment(id)
	for _, tag := range a.Tags.List() {
		h := s.byTag[tag]
		h.bits[e/64] &^= 1 << (e % 64)
		h.count--
		if h.count == 0 {
			delete(s.byTag, tag)
			s.noteRetired(tag)
		}
	}
	a.Tags, a.Tagged = tags, version
	s.indexTags(e, tags)
	s.touchAccount(Owner, id)
}

func (s *tagTable) noteRetired(tag string) {
	if s.RetiredTags == nil {
		s.RetiredTags = map[string]bool{}
	}
	s.RetiredTags[tag] = true
}

// inviteWithTags makes owners and gives them their tags in one step, so that none is ever left without.
func (s *State) inviteWithTags(c *Invite) Outcome {
	before := s.Latest
	outcome := s.invite(c)
	if c.Tags == "" || c.Role != Owner || s.Latest == before {
		return outcome
	}
	s.Barring = s.nextPressingVersion()
	for _, id := range outcome.IDs {
		if s.account(Owner, id).Made > before {
			s.putTags(id, c.Tags, s.Barring)
		}
	}
	return outcome
}

func (s *tagTable) indexTags(e ident.Enrollment, tags job.Tags) {
	for _, tag := range tags.List() {
		if s.byTag[tag] == nil {
			s.byTag[tag] = new(holders)
		}
		h := s.byTag[tag]
		h.bits = roster.Grow(h.bits, e/64)
		h.bits[e/64] |= 1 << (e % 64)
		h.count++
	}
}

// inheritTags keeps the later of two rulings, with its own version.
func (s *tagTable) inheritTags(ref accountRef, fact *AccountFact) {
	if ref.role == Owner && fact.Tagged > s.account(Owner, ref.id).Tagged {
		s.Latest = max(s.Latest, fact.Tagged)
		s.account(Owner, ref.id).Former = fact.Former
		s.putTags(ref.id, fact.Tags, fact.Tagged)
	}
}

// dropTags takes them all, since a ruling that took one may be lost. An enrollment's version does not say which were given since.
func (s *tagTable) dropTags() { s.dropTagsOfLives(math.MaxUint32) }

// dropTagsOfLives takes those that were last set in a life up to the given one.
func (s *tagTable) dropTagsOfLives(upTo uint32) {
	s.Barring = s.nextPressingVersion()
	void, lastEnd := s.Barring, sync.OnceValue(s.lastEndWithTags)
	if uint64(upTo)+1 < uint64(LifeOf(void)) { // The lives between ran without them.
		void = uint64(upTo+1) << lifeShift
	}
	for i := range s.accounts[Owner] {
		if a := &s.accounts[Owner][i]; a.Tags != "" && LifeOf(a.Tagged) <= upTo {
			a.retireTags(void, lastEnd)
			s.putTags(uint32(i+1), "", s.Barring)
		}
	}
}

// mostAlike keeps a feed.Tagged under 3 KB, so that a thousand fit in a log entry.
const mostAlike = 200

// byTags groups enrollments for the feed.
func (s *tagTable) byTags(enrollments []ident.Enrollment) (groups []feed.Tagged) {
	latest := map[job.Tags]int{}
	for _, e := range enrollments {
		tags := s.accounts[Owner][e-1].Tags
		at, found := latest[tags]
		if !found || len(groups[at].IDs) == mostAlike {
			at, latest[tags], groups = len(groups), len(groups), append(groups, feed.Tagged{Tags: tags})
		}
		groups[at].IDs = append(groups[at].IDs, e)
	}
	return groups
}

// Tags lists, in order, those that some enrollment has.
func (s *tagTable) Tags() []string { return slices.Sorted(maps.Keys(s.byTag)) }

// MayRead is Admits for an enrollment's owner as it is known now.
func (s *tagTable) MayRead(readers job.Readers, e ident.Enrollment) bool {
	return readers.IsZero() || s.Admits(readers, s.owners.Members(e))
}

// ShutOutSince returns the owners whom a merge has left none of some readers, since a run began that is not Live.
// The register does not keep the order of merges and jobs, so for a job that a restore took from there, and that was never Live,
// any merge counts if its owner is shut out still. lostReads asks about those that a restore has cut from the run's record.
func (s *tagTable) ShutOutSince(run *Job, readers job.Readers, lostReads bool) map[ident.Enrollment]bool {
	owners := map[ident.Enrollment]bool{}
	// An owner may have been in thousands of merges, and its enrollments are gone through once for all.
	type standing struct{ excluded, admitted, allHad, eldersHad bool }
	standings, lostReads := map[ident.Enrollment]standing{}, lostReads && LifeOf(run.end()) < s.Life
	for _, record := range s.MergeLog {
		members := s.owners.Members(record.Enrollments[0])
		now, known := standings[members[0]]
		if !known {
			now = standing{excluded: slices.ContainsFunc(members, readers.Exclude.Has), admitted: s.Admits(readers, members)}
			if lostReads {
				now.allHad, now.eldersHad = s.allHadAtRestore(members, run), s.allHadAtRestore(s.madeBy(members, endOfLife(run.end())), run)
			}
			standings[members[0]] = now
		}
		cleared := slices.Contains(s.MergeCleared[job.MergeKey(record.Enrollments)], run.Order.ID)
		if lostReads {
			cleared = now.allHad || cleared && now.eldersHad
		}
		hadTags := cleared || s.MergeTags.Of(record.Enrollments).HasAll(readers.Require)
		if (now.excluded || !hadTags) && (record.Version > run.Bound || run.Dropped == 0 && !now.admitted) {
			owners[members[0]] = true
		}
	}
	return owners
}

// HasSuspended reports whether an owner has a suspended enrollment that was seen in the last day.
func (s *tagTable) HasSuspended(owner ident.Enrollment) bool {
	return slices.ContainsFunc(s.owners.Members(owner), func(e ident.Enrollment) bool {
		a := s.account(Owner, uint32(e))
		return a.Standing == Suspended && a.Presence >= roster.Seen
	})
}

// CheckTags refuses a tag that no enrollment has, which may be a misspelling.
func (s *tagTable) CheckTags(tags job.Tags) error {
	for _, tag := range tags.List() {
		if s.byTag[tag] == nil {
			return errorf(ErrInvalid, "no owner has the tag %q: `capline readers` lists the tags, which the operator gives", tag)
		}
	}
	return nil
}

// CheckEverHeld is CheckTags, but passes those that some enrollment once had.
func (s *tagTable) CheckEverHeld(tags job.Tags) error {
	for _, tag := range tags.List() {
		if err := s.CheckTags(job.Tags(tag)); err != nil && !s.RetiredTags[tag] {
			return err
		}
	}
	return nil
}

// CheckReaders refuses an unknown tag or owner.
func (s *tagTable) CheckReaders(readers job.Readers) error {
	for _, e := range readers.Exclude.List() {
		if s.account(Owner, uint32(e)) == nil {
			return errorf(ErrInvalid, "the job excludes owner %d, whom this cluster does not have", e)
		}
	}
	return s.CheckTags(readers.Require)
}

// Holders yields, in order, each owner that has all of some tags. It goes through the enrollments with the rarest of them.
func (s *tagTable) Holders(tags job.Tags, yield func(owner ident.Enrollment)) {
	if s.CheckTags(tags) != nil { // A tag's last holder may have gone since the caller checked.
		return
	}
	rarest := slices.MinFunc(tags.List(), func(a, b string) int { return s.byTag[a].count - s.byTag[b].count })
	enough := tags // the last set that had them all, which neighbours mostly share
	for at, word := range s.byTag[rarest].bits {
		for ; word != 0; word &= word - 1 {
			e := ident.Enrollment(64*at + bits.TrailingZeros64(word))
			if s.owners.Owner(e) != e {
				continue
			}
			if own := s.CommonTags(s.owners.Members(e)); own == enough || own.HasAll(tags) {
				enough = own
				yield(e)
			}
		}
	}
}
