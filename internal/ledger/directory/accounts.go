package directory

import (
	"errors"
	"fmt"

	"capline/internal/base/words"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An accountTable finds accounts by number, name or token.
type accountTable struct {
	accountTableUses

	// accounts are numbered from 1, by their place in these tables. The maps are derived from them.
	accounts [roleCount][]Account
	// byHash has each account's first token as well as its present one.
	byHash map[ident.Hash]accountRef
	byName [roleCount]map[string]uint32
	folded [roleCount]map[string]bool
	// Rotated counts the secrets whose tokens have been ended: see rotation.go.
	Rotated uint32
}

// A Role is a kind of account. Each has its own names and numbers, and an owner's number is its enrollment.
type Role uint8

// The roles.
const (
	Owner Role = iota
	Customer
	Operator
	Placer
	roleCount
)

func (r Role) String() string { return [roleCount]string{"owner", "customer", "operator", "placer"}[r] }

// MaxName is the most bytes in the name of an account or a job.
const MaxName = words.MaxName

// An Account is the holder of one token.
type Account struct {
	Name     string
	Hash     ident.Hash
	Standing Standing
	// Made is the version that made it, and Changed the last that set its standing.
	Made, Changed uint64
	// Reissued is the version that last replaced its token, if any did. First is then the hash that it was made with.
	Reissued uint64
	First    ident.Hash
	// Rotations counts those of the cluster's secret before its token was set.
	Rotations uint32
	// Named is the version that last gave it its name, or zero. Invited is the name that it was first known by, if that differs.
	Named   uint64
	Invited string

	// The rest is for owners. SinceMs is when the presence was set, in Unix milliseconds, and Attended at which version.
	Presence roster.Presence
	SinceMs  uint64
	Attended uint64
	Machines uint32
	// Joined is set once a machine is known to have enrolled, even one that a restore has lost. It is the last version
	// at which the register was told whether the owner is absent. Earlier releases left it at zero.
	Joined uint64
	// Tags are the enrollment's own, and Tagged is the last version that set them.
	Tags   job.Tags
	Tagged uint64
	// Former has those that it had before, oldest first, and is never changed in place.
	Former []FormerTags
}

type accountRef struct {
	role Role
	id   uint32
}

// CheckName is words.CheckName, with an error that is an ErrInvalid.
func CheckName(name string) error {
	if err := words.CheckName(name); err != nil {
		return errorf(ErrInvalid, "%v", err)
	}
	return nil
}

// Accounts returns a role's accounts, the one numbered 1 first. They are valid until the next change, and read-only.
// Some of the owners' may be Vacant.
func (s *accountTable) Accounts(role Role) []Account { return s.accounts[role] }

// Account returns an account that exists.
func (s *accountTable) Account(role Role, id uint32) Account { return s.accounts[role][id-1] }

func (s *accountTable) account(role Role, id uint32) *Account {
	if id == 0 || int(id) > len(s.accounts[role]) || s.accounts[role][id-1].Vacant() {
		return nil
	}
	return &s.accounts[role][id-1]
}

// Holder finds the account of a token by its hash. The number is zero if there is none, or the token was replaced.
func (s *accountTable) Holder(hash ident.Hash) (Role, uint32) {
	if ref := s.byHash[hash]; ref.id != 0 && s.account(ref.role, ref.id).Hash == hash && s.hasPresentToken(ref.role, s.account(ref.role, ref.id)) {
		return ref.role, ref.id
	}
	return 0, 0
}

// Find numbers the named accounts. Those made after version seen do not count,
// so a call that failed for a wrong name cannot be replayed once the name exists.
func (s *accountTable) Find(role Role, names []string, seen uint64) ([]uint32, error) {
	ids := make([]uint32, len(names))
	for i, name := range names {
		ids[i] = s.byName[role][name]
		if ids[i] == 0 || s.account(role, ids[i]).Made > seen {
			return nil, errorf(ErrNotFound, "no %s is named %.140q: check the name against the list of %ss", role, name, role)
		}
	}
	return ids, nil
}

// Spelt returns the names of a command that has them either as they are or by number. A number that is nobody's gives an empty one.
func (s *accountTable) Spelt(role Role, names []string, numbered ident.Set) []string {
	for id := range numbered.All {
		account := s.account(role, id)
		if account == nil {
			return []string{""}
		}
		names = append(names, account.Name)
	}
	return names
}

// Names names enrollments.
func (s *accountTable) Names(enrollments []ident.Enrollment) []string {
	names := make([]string, len(enrollments))
	for i, e := range enrollments {
		if account := s.account(Owner, uint32(e)); account != nil {
			names[i] = account.Name
		}
	}
	return names
}

func (s *accountTable) addAccount(role Role, account Account) uint32 {
	s.accounts[role] = append(s.accounts[role], Account{})
	id := uint32(len(s.accounts[role]))
	s.putAccount(accountRef{role, id}, account)
	return id
}

func (s *accountTable) putAccount(ref accountRef, account Account) {
	s.accounts[ref.role][ref.id-1] = account
	s.touchAccount(ref.role, ref.id)
	if names := s.folded[ref.role]; names != nil {
		names[words.Fold(account.Name)] = true
	}
	s.byName[ref.role][account.Name], s.byHash[account.Hash] = ref.id, ref
}

// ErrEnded is in an ErrBarred that is for good.
var ErrEnded = errors.New("ended")

type ended struct{ refusal }

func (ended) Is(target error) bool { return target == ErrEnded }

func (s Standing) bar(format string, args ...any) error {
	barred := refusal{ErrBarred, fmt.Sprintf(format, args...)}
	if s.final() {
		return ended{barred}
	}
	return barred
}

func (a *Account) used() bool { return a.Machines > 0 || a.Joined > 0 }

// Admit reports an account that does not exist, or is suspended or revoked.
func (s *accountTable) Admit(role Role, id uint32) error {
	switch account := s.account(role, id); {
	case account == nil:
		return errorf(ErrNotFound, "there is no %s %d", role, id)
	case account.Standing != Active:
		return account.Standing.bar("the %s %q is %s: ask the cluster's operator", role, account.Name, account.Standing)
	}
	return nil
}

// enrollmentOf returns zero for an owner that the directory does not know. That happens in a piece of the register
// that a whole copy has replaced, and the copy has the fact too.
func (s *accountTable) enrollmentOf(first ident.Hash) ident.Enrollment {
	if ref := s.byHash[first]; ref.role == Owner {
		return ident.Enrollment(ref.id)
	}
	return 0
}

// CustomerHash names a customer in every incarnation of the cluster, whatever its number or its present token.
func (s *accountTable) CustomerHash(customer uint32) ident.Hash {
	return s.account(Customer, customer).first()
}

// InvitedAs returns the name that the operator gave a customer, and would give it again if a restore lost its account.
func (s *accountTable) InvitedAs(customer uint32) string {
	return s.account(Customer, customer).invitedAs()
}

func (s *accountTable) indexAccounts() {
	s.byHash = make(map[ident.Hash]accountRef, len(s.accounts[Owner]))
	for role := range roleCount {
		s.byName[role], s.folded[role] = make(map[string]uint32, len(s.accounts[role])), nil
		for i, account := range s.accounts[role] {
			if ref := (accountRef{role, uint32(i + 1)}); !account.Vacant() {
				s.byName[role][account.Name], s.byHash[account.Hash], s.byHash[account.first()] = ref.id, ref, ref
			}
		}
	}
}
