package directory

import (
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A chronicler tells what has changed as the facts that a later incarnation inherits.
type chronicler struct {
	chroniclerUses
}

// A Fact is a part of the directory that a restore must not forget. It comes from an earlier incarnation's stored log,
// or from an earlier release's register. Exactly one field is set, apart from those that go with Merge, Job or Results.
//
// A restore may give a lost name or a customer's number out again, so facts know an account only by the hash of its first token.
type Fact struct {
	Account *AccountFact `json:"account,omitempty"`
	Machine *MachineFact `json:"machine,omitempty"`
	Merge   []ident.Hash `json:"merge,omitempty"`
	Quota   *QuotaFact   `json:"quota,omitempty"`
	Job     *JobFact     `json:"job,omitempty"`
	List    *ListFact    `json:"list,omitempty"`
	Placers *PlacersFact `json:"placers,omitempty"`
	// Results has the count so far, by number, of each owner for whom that has changed.
	Results Tally `json:"results,omitempty"`
	// Outvoted goes with Results.
	Outvoted Tally `json:"outvoted,omitempty"`
	// History is taken out by whoever reads the facts: see HistoryFact.
	History *History `json:"history,omitempty"`
	// Written goes with Job. It is the last version of the fact's piece, which whoever reads the facts adds.
	Written uint64 `json:"written,omitempty"`
	// MergeTags and Cleared go with Merge: see job.MergeTags and State.Cleared.
	MergeTags job.Tags    `json:"merge_tags,omitempty"`
	Cleared   []ident.Job `json:"cleared,omitempty"`
}

// A QuotaFact is a customer's quota, or the default if Customer is zero.
type QuotaFact struct {
	Customer ident.Hash `json:"customer,omitzero"`
	QuotaRuling
}

// A JobFact is a job as it stood, without its wrapped secret.
type JobFact struct {
	Order    job.Order  `json:"order"`
	Customer ident.Hash `json:"customer"`
	Name     string     `json:"name,omitempty"`
	Place    Place      `json:"place"`
	Archive  *Archive   `json:"archive,omitempty"`
	// Uploading is the job's while it is Deleting, so that a restored cluster waits for its last packs too.
	Uploading bool `json:"uploading,omitempty"`
	// Ended is a version after which its record has no grant. Earlier releases' facts lack it.
	Ended uint64 `json:"ended,omitempty"`
	Provenance
}

// An AccountFact is an account as it stood.
type AccountFact struct {
	Role  Role       `json:"role"`
	Name  string     `json:"name"`
	First ident.Hash `json:"first"`
	// Number is an owner's. Earlier releases' facts lack it.
	Number uint32 `json:"number,omitempty"`
	Ruling
	// Token is the hash that took the place of First, at version Reissued.
	Token    ident.Hash `json:"token,omitzero"`
	Reissued uint64     `json:"reissued,omitempty"`
	// Rotations is that of its present token.
	Rotations uint32 `json:"rotations,omitempty"`
	// Named and Invited are the account's. Earlier releases' facts lack them.
	Named   uint64 `json:"named,omitempty"`
	Invited string `json:"invited,omitempty"`
	// Used tells that a machine has joined with an owner's invitation.
	Used bool `json:"used,omitempty"`
	// Absent tells that such an owner had been gone for over a day, as of version Joined.
	Absent bool   `json:"absent,omitempty"`
	Joined uint64 `json:"joined,omitempty"`
	// Tags are an owner's, as version Tagged set them.
	Tags   job.Tags     `json:"tags,omitempty"`
	Tagged uint64       `json:"tagged,omitempty"`
	Former []FormerTags `json:"former,omitempty"`
}

// A MachineFact is a machine whose standing has been set. Others need none, because they enroll again by themselves.
type MachineFact struct {
	Owner ident.Hash `json:"owner"`
	Key   ident.Hash `json:"key"`
	Ruling
}

// A Ruling is a standing, and the version that set it.
type Ruling struct {
	Standing Standing `json:"standing,omitempty"`
	Changed  uint64   `json:"changed,omitempty"`
}

// Facts returns the facts that changed after a version, or all of it for zero. Accounts come before what refers to them.
// It shares no memory that later commands change.
func (s *chronicler) Facts(since uint64) (facts []Fact) {
	for role := range roleCount {
		for i := range s.AccountsAfter(role, since) {
			a := &s.accounts[role][i]
			if a.Vacant() || since > 0 && max(a.Made, a.Changed, a.Reissued, a.Named, a.Joined, a.Tagged) <= since {
				continue
			}
			facts = append(facts, a.fact(role, uint32(i+1)))
		}
	}
	for i := range s.MachinesAfter(since) {
		if m := &s.machines[i]; m.Changed > since {
			facts = append(facts, Fact{Machine: &MachineFact{s.account(Owner, uint32(m.Enrollment)).first(), m.Key, Ruling{m.Standing, m.Changed}}})
		}
	}
	for _, enrollments := range s.RegisterMerges(since) {
		merge := make([]ident.Hash, len(enrollments))
		for i, e := range enrollments {
			merge[i] = s.account(Owner, uint32(e)).first()
		}
		facts = append(facts, Fact{Merge: merge, MergeTags: s.MergeTags.Of(enrollments), Cleared: s.MergeCleared[job.MergeKey(enrollments)]})
	}
	for customer, ruling := range s.Quotas {
		if ruling.Changed > since {
			fact := &QuotaFact{QuotaRuling: ruling}
			if customer > 0 {
				fact.Customer = s.account(Customer, uint32(customer)).first()
			}
			facts = append(facts, Fact{Quota: fact})
		}
	}
	for j := range s.JobsAfter(since) {
		if since == 0 || j.Noted > since {
			fact := &JobFact{j.Order, s.account(Customer, j.Customer).first(), j.Name, j.Place, j.Archive, j.Uploading && j.Place == Deleting, j.end(), s.provenance(j)}
			fact.Order.WrappedSecret = nil
			facts = append(facts, Fact{Job: fact})
		}
	}
	if s.PlacersChanged > since {
		facts = append(facts, Fact{Placers: &PlacersFact{s.Placement.AddedPlacers, s.PlacersChanged}})
	}
	if totals := s.resultsAfter(since); len(totals) > 0 {
		facts = append(facts, Fact{Results: totals, Outvoted: TallyOf(s.Outvoted)})
	}
	return append(facts, s.listFacts(since)...)
}

func (a *Account) fact(role Role, id uint32) Fact {
	fact := &AccountFact{Role: role, Name: a.Name, First: a.first(), Ruling: Ruling{a.Standing, a.Changed}, Named: a.Named, Invited: a.Invited, Used: a.used(), Rotations: a.Rotations}
	if role == Owner {
		fact.Number, fact.Absent, fact.Joined = id, fact.Used && a.Presence == roster.Absent, a.Joined
		fact.Tags, fact.Tagged, fact.Former = a.Tags, a.Tagged, a.Former
	}
	if a.Reissued > 0 {
		fact.Token, fact.Reissued = a.Hash, a.Reissued
	}
	return Fact{Account: fact}
}

// LastFact returns the last version that changed something that a restore must keep.
func (s *chronicler) LastFact() uint64 {
	last := max(s.Barring, s.Reissuing, s.Noting)
	for _, accounts := range s.accounts {
		if len(accounts) > 0 {
			last = max(last, accounts[len(accounts)-1].Made)
		}
	}
	return max(last, s.LastMerging())
}
