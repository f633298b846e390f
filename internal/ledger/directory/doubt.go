package directory

import (
	"maps"
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/ledger/muster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// doubts holds uploads while a start may have hidden a rollback, and stops the cluster once one is proved.
type doubts struct {
	doubtsUses

	Starting Start
	Doubting Doubt
	Vouched  uint64
	// Proving: see proof.go.
	Proving Proof
}

// Time is no evidence. If too few owners answer the muster after a cold start, the cluster may have been rolled back unseen.
// It then serves uploads that are new, and holds each earlier one until enough of the owners whom it knew have shown their stamps.

// A Start is Cold until its muster ends. Only owners who were known by the version Since count in that, whoever comes to lead meanwhile.
type Start struct {
	Cold  bool   `json:"cold,omitempty"`
	Since uint64 `json:"since,omitempty"`
}

func (s *doubts) start(c Start) Outcome {
	if c.Cold != s.Starting.Cold {
		s.Starting = c
	}
	return Outcome{}
}

// IsCold reports whether the log has a start whose muster has not ended.
func (s *doubts) IsCold() bool { return s.Starting.Cold }

// knownBy returns the version by which a respondent of a start must have joined.
func (s *doubts) knownBy(since uint64) uint64 {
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
	// Respondents are never changed in place. Every shard has Heard so many of their owners, and so many are Needed.
	Respondents feed.Enrollments `json:"witnesses,omitempty"`
	Heard       int              `json:"heard"`
	Needed      int              `json:"needed"`
	// Answered has, by shard, an enrollment of each owner whom it has heard, until the doubt is answered. It is never changed in place.
	Answered map[ident.Shard][]ident.Enrollment `json:"answered,omitempty"`
	// Former are the doubts of earlier starts that were still open, oldest first, and are never changed in place.
	// Each holds only the uploads from before it, for its own respondents: those who came later cannot speak for it.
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
	return !d.isAnswered() && d.Respondents.Has(e) || slices.ContainsFunc(d.Former, func(former Doubt) bool { return former.Awaits(e) })
}

// Doubt returns the last that was raised.
func (s *doubts) Doubt() Doubt { return s.Doubting }

// RaiseDoubt tells that a muster which began after a version has waited in vain.
type RaiseDoubt struct {
	Since uint64 `json:"since"`
}

func (s *doubts) raiseDoubt(c *RaiseDoubt) Outcome {
	if max(s.Doubting.Raised, s.Vouched) > c.Since {
		return Outcome{}
	}
	next, owners := Doubt{Raised: s.nextPressingVersion(), Since: c.Since}, map[ident.Enrollment]bool{}
	next.Former = slices.DeleteFunc(s.Doubting.All(), Doubt.isAnswered)
	for i := range s.accounts[Owner] {
		a, e := &s.accounts[Owner][i], ident.Enrollment(i+1)
		if a.Presence != roster.Absent && !a.Standing.final() && a.Joined <= s.knownBy(c.Since) {
			next.Respondents.Add(e)
			owners[s.owners.Owner(e)] = true
		}
	}
	next.Needed = muster.Enough(len(owners))
	// One with the same respondents asks nothing that this does not, of fewer uploads.
	next.Former = slices.DeleteFunc(next.Former, func(d Doubt) bool {
		return slices.Equal(d.Respondents, next.Respondents) && len(s.resending(d.Since)) == 0
	})
	if len(next.Former) > mostFormer {
		next.Former = next.Former[1:]
		next.Former[0].Respondents, next.Former[0].Answered, next.Former[0].Heard = nil, nil, 0
	}
	s.Doubting = next
	return Outcome{}
}

// Heard tells whom a shard has heard since a doubt was raised. The log keeps that, so no election makes them answer again.
type Heard struct {
	Raised   uint64             `json:"raised"`
	Shard    ident.Shard        `json:"shard,omitempty"`
	Answered []ident.Enrollment `json:"answered,omitempty"`
	// Owners is in earlier releases' logs only. It has the least that any shard had heard, for each of the doubt's All.
	Owners []int `json:"of_each,omitempty"`
}

func (s *doubts) heard(c *Heard) Outcome {
	all, risen := s.Doubting.All(), false
	if c.Raised != s.Doubting.Raised || c.Shard == 0 && len(c.Owners) != len(all) {
		return Outcome{}
	}
	for i := range all {
		d := &all[i]
		if d.isAnswered() {
			continue
		}
		var owners int
		if c.Shard == 0 {
			owners = c.Owners[i]
		} else {
			d.addAnswers(c.Shard, s.newAnswers(*d, *c))
			owners = s.heardByAll(*d)
		}
		if owners > d.Heard {
			d.Heard, risen = owners, true
		}
		if d.isAnswered() {
			d.Answered = nil
		}
	}
	s.Doubting = all[len(all)-1]
	if len(all) > 1 {
		s.Doubting.Former = all[:len(all)-1]
	}
	if risen {
		s.nextPressingVersion()
	}
	return Outcome{}
}

// IsNews reports whether a shard has heard an owner whom some doubt still awaits from it.
func (s *doubts) IsNews(heard Heard) bool {
	return heard.Raised == s.Doubting.Raised && slices.ContainsFunc(s.Doubting.All(), func(d Doubt) bool { return len(s.newAnswers(d, heard)) > 0 })
}

func (s *doubts) newAnswers(d Doubt, heard Heard) (fresh []ident.Enrollment) {
	if d.isAnswered() {
		return nil
	}
	owners := s.ownersOf(d.Answered[heard.Shard])
	for _, e := range heard.Answered {
		if owner := s.owners.Owner(e); d.Respondents.Has(e) && !owners[owner] && len(owners) < d.Needed {
			owners[owner] = true
			fresh = append(fresh, e)
		}
	}
	return fresh
}

func (d *Doubt) addAnswers(shard ident.Shard, fresh []ident.Enrollment) {
	answered := map[ident.Shard][]ident.Enrollment{}
	maps.Copy(answered, d.Answered)
	answered[shard] = slices.Concat(answered[shard], fresh)
	d.Answered = answered
}

// heardByAll is the least that any shard has heard, since each can prove only its own loss.
func (s *doubts) heardByAll(d Doubt) int {
	least := d.Needed
	for _, shard := range s.Placement.ReadyShards() {
		least = min(least, len(s.ownersOf(d.Answered[shard])))
	}
	return least
}

func (s *doubts) ownersOf(enrollments []ident.Enrollment) map[ident.Enrollment]bool {
	owners := map[ident.Enrollment]bool{}
	for _, e := range enrollments {
		owners[s.owners.Owner(e)] = true
	}
	return owners
}

// Newcomers lists the enrollments that were not known at a version, and may be now.
func (s *doubts) Newcomers(since uint64) (newcomers feed.Enrollments) {
	since = s.knownBy(since)
	for i := range s.AccountsAfter(Owner, since) {
		if s.accounts[Owner][i].Joined > since {
			newcomers.Add(ident.Enrollment(i + 1))
		}
	}
	return newcomers
}

// IsNewcomer reports whether an enrollment is one of the Newcomers.
func (s *doubts) IsNewcomer(e ident.Enrollment, since uint64) bool {
	a := s.account(Owner, uint32(e))
	return a == nil || a.Joined > s.knownBy(since)
}

// DoubtedJobs returns the live jobs that wait for more owners to be heard, after a restore or a cold start.
func (s *doubts) DoubtedJobs() (jobs []*Job) {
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
func (s *doubts) HoldingDoubt() Doubt {
	for _, d := range s.Doubting.All() {
		if len(s.heldBy(d)) > 0 {
			return d
		}
	}
	return Doubt{}
}

// heldBy has no job wait for more owners than it takes to finish it.
func (s *doubts) heldBy(d Doubt) (jobs []*Job) {
	if d.isAnswered() {
		return nil
	}
	resending := s.resending(d.Since)
	for j := range s.openJobs() {
		terms := &j.Order.Terms
		if d.Heard < max(2, terms.EnoughOwners(terms.HighestLimit())) && s.mayHaveBeenRead(j, d.Since, resending) {
			jobs = append(jobs, j)
		}
	}
	return jobs
}

// mayHaveBeenRead reports whether a history that parted from this one at a version can have dealt some of a job's documents.
// An upload whose client did not say which others it sends again may send any that its customer has released.
func (s *doubts) mayHaveBeenRead(j *Job, since uint64, resending map[uint32]bool) bool {
	id := s.WholeID(j.Order.Input())
	if s.mayHaveRunBy(id, since) {
		return true
	}
	resends := s.job(id).Resends
	if resends == nil {
		return resending[j.Customer]
	}
	return slices.ContainsFunc(resends, func(unread ident.Job) bool {
		l := s.list(unread)
		return l == nil || l.Noted > since && s.mayHaveRunBy(unread, since)
	})
}

// resending has the customers who have released, since a version, an upload that a lost history may have read.
func (s *doubts) resending(since uint64) map[uint32]bool {
	customers := map[uint32]bool{}
	for i := range s.recent.lists.after(since, len(s.Lists)) {
		if l := &s.Lists[i]; l.Released && l.Noted > since && s.mayHaveRunBy(l.Job, since) {
			customers[l.Customer] = true
		}
	}
	return customers
}

// mayHaveRunBy reports whether a history that parted from this one at a version can have had an upload.
func (s *doubts) mayHaveRunBy(upload ident.Job, version uint64) bool {
	j, l := s.job(upload), s.list(upload)
	return j == nil || l == nil || j.Repeated || l.Added <= version
}

// Vouch is the operator's word that the cluster has lost nothing. It ends every wait for machines to show that.
type Vouch struct {
	// Seen is the version that the operator had seen. The word says nothing of a later start, and so neither does its replay.
	Seen uint64 `json:"seen"`
}

func (s *doubts) vouch(c *Vouch) Outcome {
	if s.Vouched > c.Seen {
		return Outcome{Version: s.Vouched}
	}
	s.Vouched = s.nextPressingVersion()
	s.Proving.Vouched = s.Proving.Vouched || c.Seen >= s.Proving.Began
	s.Noting, s.Inquiry.Needed = s.Vouched, 0
	s.Doubting.Needed, s.Doubting.Respondents, s.Doubting.Answered, s.Doubting.Former = 0, nil, nil, nil
	return Outcome{Version: s.Vouched}
}

// Proof returns how far the cluster has come with its unproven logs.
func (s *doubts) Proof() Proof { return s.Proving }

// LastVouching returns the version of the last Vouch.
func (s *doubts) LastVouching() uint64 { return s.Vouched }
