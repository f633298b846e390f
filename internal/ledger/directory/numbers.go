package directory

import (
	"errors"
	"sort"

	"capline/internal/proto/ident"
)

// Archives, charges and customers' checkpoints know an owner only by its number, and outlast the directory. So a number
// is not given twice: the row of one that went to somebody whom a restore has lost stays vacant.

// Numbers are the owners' numbers above After, up to UpTo.
type Numbers struct {
	After uint32 `json:"after"`
	UpTo  uint32 `json:"up_to"`
}

// A Gap is so many numbers that are passed over, since a history that is lost, with the store's record of it, may have given them.
// It is left once for each start or restore, which came after the version Since.
type Gap struct {
	Since uint64 `json:"since"`
	Size  uint32 `json:"size"`
}

// Gaps are those that a table must have before its next row.
type Gaps []Gap

// dueAfter returns the size of those that a table lacks whose last row was given out at a version.
func (gaps Gaps) dueAfter(last uint64) (size uint32) {
	for _, gap := range gaps {
		if last <= gap.Since {
			size = max(size, gap.Size)
		}
	}
	return size
}

// OwnersGiven returns the highest number that an owner may have had.
func (s *accountTable) OwnersGiven(gaps Gaps) uint32 {
	var last uint64
	owners := s.accounts[Owner]
	if len(owners) > 0 {
		last = owners[len(owners)-1].Made
	}
	return uint32(len(owners)) + gaps.dueAfter(last)
}

func (s *machineTable) machinesGiven(gaps Gaps) uint32 {
	var last uint64
	if len(s.machines) > 0 {
		last = s.machines[len(s.machines)-1].Made
	}
	return max(s.MachinesGiven, uint32(len(s.machines))) + gaps.dueAfter(last)
}

// ErrOutOfNumbers refuses an Invite whose Numbers are too few.
var ErrOutOfNumbers = errors.New("out of numbers")

// Vacant reports whether a row of the owners' table stands for nobody.
func (a *Account) Vacant() bool { return a.Name == "" }

// skipNumbers adds vacant rows, until the table of owners has so many.
func (s *accountTable) skipNumbers(upTo uint32) {
	if missing := int(upTo) - len(s.accounts[Owner]); missing > 0 {
		s.accounts[Owner] = append(s.accounts[Owner], make([]Account, missing)...)
	}
}

// addOwnerAt gives an owner the number that it had before a restore, unless that is somebody else's.
func (s *accountTable) addOwnerAt(number uint32, account Account) (added bool) {
	s.skipNumbers(number)
	if !s.accounts[Owner][number-1].Vacant() {
		return false
	}
	s.putAccount(accountRef{Owner, number}, account)
	return true
}

// Enrollments counts the owners' accounts.
func (s *accountTable) Enrollments() int { return len(s.byName[Owner]) }

// ownersKnownTo returns the highest number that was given when the first restore after a job opened, and zero if there
// has been none. Release 59ac79b gave the numbers above that again, though the job's archive may have had them.
func (s *accountTable) ownersKnownTo(j *Job) uint32 {
	if j.Owners > 0 || j.Bound > s.Inherited || j.Bound == 0 {
		return j.Owners
	}
	owners := s.accounts[Owner]
	return uint32(max(1, sort.Search(len(owners), func(i int) bool { return owners[i].Made > s.Inherited })))
}

// PredatesRestore reports whether a job is from an earlier incarnation.
func (s *accountTable) PredatesRestore(j *Job) bool { return s.ownersKnownTo(j) > 0 }

// KnowsReaders returns a test of whether a number in the record of a job that PredatesRestore still means the same owner.
// The test shares no memory with the state.
func (s *accountTable) KnowsReaders(j *Job) func(ident.Enrollment) bool {
	known := make([]bool, 1+s.ownersKnownTo(j))
	for number := range known {
		known[number] = s.account(Owner, uint32(number)) != nil
	}
	return func(e ident.Enrollment) bool { return int(e) < len(known) && known[e] }
}

// NumbersBeforeGaps counts the owners and the machines that come before their table's first vacant row.
func (s *machineTable) NumbersBeforeGaps() (owners, machines uint32) {
	for int(owners) < len(s.accounts[Owner]) && !s.accounts[Owner][owners].Vacant() {
		owners++
	}
	for int(machines) < len(s.machines) && !s.machines[machines].Vacant() {
		machines++
	}
	return owners, machines
}

// OwnerHash returns the hash of an owner's first token, which no other history has given to anybody else.
func (s *accountTable) OwnerHash(e ident.Enrollment) ident.Hash {
	return s.account(Owner, uint32(e)).first()
}

// NumbersGiven returns the highest numbers that the directory has given to an owner and to a machine, or passed over.
func (s *machineTable) NumbersGiven() (owners, machines uint32) {
	return s.OwnersGiven(nil), s.machinesGiven(nil)
}
