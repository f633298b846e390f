package directory

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/ledger/muster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// Time is no evidence. If too few owners answer the muster after a cold start, the cluster may have been rolled back unseen.
// It then serves uploads that are new, and holds each earlier one until enough of the owners whom it knew have shown their stamps.

// A Start is Cold until its muster ends. Only owners who were known by the version Since count in that, whoever comes to lead meanwhile.
type Start struct {
	Cold  bool   `json:"cold,omitempty"`
	Since uint64 `json:"since,omitempty"`
}

func (s *State) start(c Start) Outcome {
	if c.Cold != s.Starting.Cold {
		s.Starting = c
	}
	return Outcome{}
}

// IsCold reports whether the log has a start whose muster has not ended.
func (s *State) IsCold() bool { return s.Starting.Cold }

// knownBy returns the version by which a witness of a start must have joined.
func (s *State) knownBy(since uint64) uint64 {
	if s.Starting.Cold {
		return min(since, s.Starting.Since)
	}
	return since
}

// A Doubt is that of the last such start.
type Doubt struct {
	// Raised is the version that recorded it, and Since the last before the start.
	Raised uint64 `json:"raised"`
	Since  uint64 `json:"since"`
	// Witnesses are never changed in place. Every shard has Heard so many of their owners, and so many are Needed.
	Witnesses feed.Enrollments `json:"witnesses,omitempty"`
	Heard     int              `json:"heard"`
	Needed    int              `json:"needed"`
	// Former are the doubts of earlier starts that were still open, oldest first, and are never changed in place.
	// Each holds only the uploads from before it, for its own witnesses: those who came later cannot speak for it.
	Former []Doubt `json:"former,omitempty"`
}

// mostFormer bounds them. Beyond it the oldest two become one, which only the operator can end.
const mostFormer = 8

// All returns the former ones, and then this.
func (d Doubt) All() []Doubt {
	former := d.Former
	d.Former = nil
	return append(slices.Clone(former), d)
}

func (d Doubt) isAnswered() bool { return d.Heard >= d.Needed }

// Open reports whether earlier uploads may have to wait.
func (d Doubt) Open() bool { return !d.isAnswered() || slices.ContainsFunc(d.Former, Doubt.Open) }

// Awaits reports whether an enrollment's word is still wanted.
func (d Doubt) Awaits(e ident.Enrollment) bool {
	return !d.isAnswered() && d.Witnesses.Has(e) || slices.ContainsFunc(d.Former, func(former Doubt) bool { return former.Awaits(e) })
}

// Doubt returns the last that was raised.
func (s *State) Doubt() Doubt { return s.Doubting }

// RaiseDoubt tells that a muster which began after a version has waited in vain.
type RaiseDoubt struct {
	Since uint64 `json:"since"`
}

func (s *State) raiseDoubt(c *RaiseDoubt) Outcome {
	if max(s.Doubting.Raised, s.Vouched) > c.Since {
		return Outcome{}
	}
	next, owners := Doubt{Raised: s.nextPressingVersion(), Since: c.Since}, map[ident.Enrollment]bool{}
	next.Former = slices.DeleteFunc(s.Doubting.All(), Doubt.isAnswered)
	for i := range s.accounts[Owner] {
		a, e := &s.accounts[Owner][i], ident.Enrollment(i+1)
		if a.Presence != roster.Absent && !a.Standing.final() && a.Joined <= s.knownBy(c.Since) {
			next.Witnesses.Add(e)
			owners[s.owners.Owner(e)] = true
		}
	}
	next.Needed = muster.Enough(len(owners))
	// One with the same witnesses asks nothing that this does not, of fewer uploads.
	next.Former = slices.DeleteFunc(next.Former, func(d Doubt) bool { return slices.Equal(d.Witnesses, next.Witnesses) && len(s.resending(d.Since)) == 0 })
	if len(next.Former) > mostFormer {
		next.Former = next.Former[1:]
		next.Former[0].Witnesses, next.Former[0].Heard = nil, 0
	}
	s.Doubting = next
	return Outcome{}
}

// Heard tells how many owners every shard has heard since a doubt was raised.
type Heard struct {
	Raised uint64 `json:"raised"`
	// Owners has a count for each of the doubt's All.
	Owners []int `json:"of_each"`
}

func (s *State) heard(c *Heard) Outcome {
	if next, isNews := s.Doubting.With(*c); isNews {
		s.Doubting = next
		s.nextPressingVersion()
	}
	return Outcome{}
}

// With returns the doubt after some owners have been heard.
func (d Doubt) With(heard Heard) (next Doubt, isNews bool) {
	all := d.All()
	if heard.Raised != d.Raised || len(heard.Owners) != len(all) {
		return d, false
	}
	for i, owners := range heard.Owners {
		if !all[i].isAnswered() && owners > all[i].Heard {
			all[i].Heard, isNews = owners, true
		}
	}
	next = all[len(all)-1]
	if len(all) > 1 {
		next.Former = all[:len(all)-1]
	}
	return next, isNews
}

// Newcomers lists the enrollments that were not known at a version, and may be now.
func (s *State) Newcomers(since uint64) (newcomers feed.Enrollments) {
	since = s.knownBy(since)
	for i := range s.AccountsAfter(Owner, since) {
		if s.accounts[Owner][i].Joined > since {
			newcomers.Add(ident.Enrollment(i + 1))
		}
	}
	return newcomers
}

// IsNewcomer reports whether an enrollment is one of the Newcomers.
func (s *State) IsNewcomer(e ident.Enrollment, since uint64) bool {
	a := s.account(Owner, uint32(e))
	return a == nil || a.Joined > s.knownBy(since)
}

// DoubtedJobs returns the live jobs that wait for more owners to be heard, after a restore or a cold start.
func (s *State) DoubtedJobs() (jobs []*Job) {
	if !s.Doubting.Open() && s.Inquiry.Needed == 0 {
		return nil
	}
	held := map[*Job]bool{}
	for _, d := range s.Doubting.All() {
		for _, j := range s.heldBy(d) {
			held[j] = true
		}
	}
	for j := range s.openJobs() {
		if held[j] || s.AwaitsInquest(j.Order.Input()) && j.Bound > s.Inherited {
			jobs = append(jobs, j)
		}
	}
	return jobs
}

// HoldingDoubt returns the oldest for which a job waits, or zero.
func (s *State) HoldingDoubt() Doubt {
	for _, d := range s.Doubting.All() {
		if len(s.heldBy(d)) > 0 {
			return d
		}
	}
	return Doubt{}
}

// heldBy has no job wait for more owners than it takes to finish it.
func (s *State) heldBy(d Doubt) (jobs []*Job) {
	if d.isAnswered() {
		return nil
	}
	resending := s.resending(d.Since)
	for j := range s.openJobs() {
		terms := &j.Order.Terms
		if d.Heard < max(2, terms.EnoughOwners(terms.HighestLimit())) && (resending[j.Customer] || s.mayHaveRunBy(j.Order.Input(), d.Since)) {
			jobs = append(jobs, j)
		}
	}
	return jobs
}

// resending has the customers who have released, since a version, an upload that a lost history may have read.
func (s *State) resending(since uint64) map[uint32]bool {
	customers := map[uint32]bool{}
	for i := range s.recent.lists.after(since, len(s.Lists)) {
		if l := &s.Lists[i]; l.Released && l.Noted > since && s.mayHaveRunBy(l.Job, since) {
			customers[l.Customer] = true
		}
	}
	return customers
}

// mayHaveRunBy reports whether a history that parted from this one at a version can have had an upload.
func (s *State) mayHaveRunBy(upload ident.Job, version uint64) bool {
	j, l := s.job(upload), s.list(upload)
	return j == nil || l == nil || j.Repeated || l.Added <= version
}

// Vouch is the operator's word that the cluster has lost nothing. It ends every wait for machines to show that.
type Vouch struct {
	// Seen is the version that the operator had seen. The word says nothing of a later start, and so neither does its replay.
	Seen uint64 `json:"seen"`
}

func (s *State) vouch(c *Vouch) Outcome {
	if s.Vouched > c.Seen {
		return Outcome{Version: s.Vouched}
	}
	s.Vouched = s.nextPressingVersion()
	s.Noting, s.Inquiry.Needed = s.Vouched, 0
	s.Doubting.Needed, s.Doubting.Witnesses, s.Doubting.Former = 0, nil, nil
	return Outcome{Version: s.Vouched}
}

// LastVouching returns the version of the last Vouch.
func (s *State) LastVouching() uint64 { return s.Vouched }
