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
}

// Open reports whether earlier uploads may have to wait.
func (d Doubt) Open() bool { return d.Heard < d.Needed }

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
	again := s.Doubting.Open() // Those who came after the first start cannot speak for it at a second.
	if again {
		next.Witnesses = slices.Clone(s.Doubting.Witnesses)
	}
	for i := range s.accounts[Owner] {
		a, e := &s.accounts[Owner][i], ident.Enrollment(i+1)
		if next.Witnesses.Has(e) || !again && a.Presence != roster.Absent && !a.Standing.final() && a.Joined <= s.knownBy(c.Since) {
			next.Witnesses.Add(e)
			owners[s.owners.Owner(e)] = true
		}
	}
	next.Needed = muster.Enough(len(owners))
	s.Doubting = next
	return Outcome{}
}

// Heard tells how many owners every shard has heard since a doubt was raised.
type Heard struct {
	Raised uint64 `json:"raised"`
	Owners int    `json:"owners"`
}

func (s *State) heard(c *Heard) Outcome {
	if c.Raised == s.Doubting.Raised && c.Owners > s.Doubting.Heard {
		s.Doubting.Heard = c.Owners
		s.nextPressingVersion()
	}
	return Outcome{}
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
// After the latter none waits for more than it takes to finish it.
func (s *State) DoubtedJobs() (jobs []*Job) {
	d := s.Doubting
	if !d.Open() && s.Inquiry.Needed == 0 {
		return nil
	}
	resending := map[uint32]bool{} // An upload that was released since may have been read in a history that is lost.
	for i := range s.recent.lists.after(d.Since, len(s.Lists)) {
		if l := &s.Lists[i]; l.Released && l.Noted > d.Since && s.mayHaveRunBy(l.Job, d.Since) {
			resending[l.Customer] = true
		}
	}
	for j := range s.openJobs() {
		terms := &j.Order.Terms
		short := d.Open() && d.Heard < max(2, terms.EnoughOwners(terms.HighestLimit()))
		if s.AwaitsInquest(j.Order.Input()) && j.Bound > s.Inherited || short && (resending[j.Customer] || s.mayHaveRunBy(j.Order.Input(), d.Since)) {
			jobs = append(jobs, j)
		}
	}
	return jobs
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
	s.Noting, s.Doubting.Needed, s.Doubting.Witnesses, s.Inquiry.Needed = s.Vouched, 0, nil, 0
	return Outcome{Version: s.Vouched}
}

// LastVouching returns the version of the last Vouch.
func (s *State) LastVouching() uint64 { return s.Vouched }
