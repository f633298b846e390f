package directory

import (
	"errors"
	"sort"

	"capline/internal/proto/ident"
)

// Archives, charges and customers' checkpoints know an owner only by its number, and outlast the directory. So a number
// is never given twice. Each incarnation invites within Numbers that the blob store has set aside for it, and
// the row of a number that went to somebody whom a restore has lost stays vacant.

// Numbers are the owners' numbers above After, up to UpTo.
type Numbers struct {
	After uint32 `json:"after"`
	UpTo  uint32 `json:"up_to"`
}

// ErrOutOfNumbers refuses an Invite whose Numbers are too few.
var ErrOutOfNumbers = errors.New("out of numbers")

// Vacant reports whether a row of the owners' table stands for nobody.
func (a *Account) Vacant() bool { return a.Name == "" }

// skipNumbers adds vacant rows, until the table of owners has so many.
func (s *State) skipNumbers(upTo uint32) {
	if missing := int(upTo) - len(s.accounts[Owner]); missing > 0 {
		s.accounts[Owner] = append(s.accounts[Owner], make([]Account, missing)...)
	}
}

// addOwnerAt gives an owner the number that it had before a restore, unless that is somebody else's.
func (s *State) addOwnerAt(number uint32, account Account) (added bool) {
	if s.skipNumbers(number); !s.accounts[Owner][number-1].Vacant() {
		return false
	}
	s.putAccount(accountRef{Owner, number}, account)
	return true
}

// UnsavedOwners returns the accounts, up to a number, that the register lacks. It shares no memory with the state.
func (s *State) UnsavedOwners(upTo ident.Enrollment) (facts []Fact) {
	owners := s.accounts[Owner]
	for i := range s.AccountsAfter(Owner, s.Registered) {
		if a := &owners[i]; i < int(upTo) && a.Made > s.Registered {
			facts = append(facts, a.fact(Owner, uint32(i+1)))
		}
	}
	return facts
}

// AccountFacts returns some accounts that exist, and the version that made the last of them.
func (s *State) AccountFacts(role Role, ids []uint32) (facts []Fact, made uint64) {
	for _, id := range ids {
		a := s.account(role, id)
		facts, made = append(facts, a.fact(role, id)), max(made, a.Made, a.Reissued)
	}
	return facts, made
}

// Enrollments counts the owners' accounts.
func (s *State) Enrollments() int { return len(s.byName[Owner]) }

// ownersKnownTo returns the highest number that was given when the first restore after a job opened, and zero if there
// has been none. Release 59ac79b gave the numbers above that again, though the job's archive may have had them.
func (s *State) ownersKnownTo(j *Job) uint32 {
	if j.Owners > 0 || j.Bound > s.Inherited || j.Bound == 0 {
		return j.Owners
	}
	owners := s.accounts[Owner]
	return uint32(max(1, sort.Search(len(owners), func(i int) bool { return owners[i].Made > s.Inherited })))
}

// PredatesRestore reports whether a job is from an earlier incarnation.
func (s *State) PredatesRestore(j *Job) bool { return s.ownersKnownTo(j) > 0 }

// KnowsReaders returns a test of whether a number in the record of a job that PredatesRestore still means the same owner.
// The test shares no memory with the state.
func (s *State) KnowsReaders(j *Job) func(ident.Enrollment) bool {
	known := make([]bool, 1+s.ownersKnownTo(j))
	for number := range known {
		known[number] = s.account(Owner, uint32(number)) != nil
	}
	return func(e ident.Enrollment) bool { return int(e) < len(known) && known[e] }
}
