package directory

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"capline/internal/base/words"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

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
const MaxName = 200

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

// CheckName reports a name that could not be shown or typed again as it is.
func CheckName(name string) error {
	switch {
	case name == "" || len(name) > MaxName:
		return errorf(ErrInvalid, "the name %.40q has %d bytes, but must have 1 to %d", name, len(name), MaxName)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }):
		return errorf(ErrInvalid, "the name %q has a character that cannot be printed", name)
	case name != strings.TrimSpace(name):
		return errorf(ErrInvalid, "the name %q starts or ends with a space", name)
	}
	return nil
}

// Accounts returns a role's accounts, the one numbered 1 first. They are valid until the next change, and read-only.
// Some of the owners' may be Vacant.
func (s *State) Accounts(role Role) []Account { return s.accounts[role] }

// Account returns an account that exists.
func (s *State) Account(role Role, id uint32) Account { return s.accounts[role][id-1] }

func (s *State) account(role Role, id uint32) *Account {
	if id == 0 || int(id) > len(s.accounts[role]) || s.accounts[role][id-1].Vacant() {
		return nil
	}
	return &s.accounts[role][id-1]
}

// Holder finds the account of a token by its hash. The number is zero if there is none, or the token was replaced.
func (s *State) Holder(hash ident.Hash) (Role, uint32) {
	if ref := s.byHash[hash]; ref.id != 0 && s.account(ref.role, ref.id).Hash == hash {
		return ref.role, ref.id
	}
	return 0, 0
}

// Find numbers the named accounts. Those made after version seen do not count,
// so a call that failed for a wrong name cannot be replayed once the name exists.
func (s *State) Find(role Role, names []string, seen uint64) ([]uint32, error) {
	ids := make([]uint32, len(names))
	for i, name := range names {
		ids[i] = s.byName[role][name]
		if ids[i] == 0 || s.account(role, ids[i]).Made > seen {
			return nil, errorf(ErrNotFound, "no %s is named %.140q: check the name against the list of %ss", role, name, role)
		}
	}
	return ids, nil
}

// Names names enrollments.
func (s *State) Names(enrollments []ident.Enrollment) []string {
	names := make([]string, len(enrollments))
	for i, e := range enrollments {
		if account := s.account(Owner, uint32(e)); account != nil {
			names[i] = account.Name
		}
	}
	return names
}

// Invite makes accounts. A name is never used twice in a role, so a replay cannot bring a revoked account back.
type Invite struct {
	Role     Role      `json:"role"`
	Invitees []Invitee `json:"invitees"`
	// Unlike refuses names that only look different, which logs of release 59ac79b and earlier took.
	Unlike bool `json:"unlike,omitempty"`
	// Numbers are those that owners may get. Earlier releases' commands lack them.
	Numbers *Numbers `json:"numbers,omitempty"`
	// FiledAs has the spelling that some of the names had before a restore lost them.
	FiledAs map[string]string `json:"filed_as,omitempty"`
}

// An Invitee is a name and the hash of its token.
type Invitee struct {
	Name string     `json:"name"`
	Hash ident.Hash `json:"hash"`
}

func (s *State) invite(c *Invite) Outcome {
	if err := s.checkInvite(c); err != nil {
		return Outcome{Err: err}
	}
	ids, claimable := make([]uint32, len(c.Invitees)), s.claimable(c.Role)
	for i, invitee := range c.Invitees {
		if id := claimable[words.Fold(invitee.Name)]; id != 0 {
			s.claim(id, invitee)
		}
		if ids[i] = s.byName[c.Role][invitee.Name]; ids[i] == 0 {
			s.skipNumbers(c.after())
			account := Account{Name: invitee.Name, Hash: invitee.Hash, Made: s.nextVersion(), Invited: c.FiledAs[invitee.Name]}
			if s.Begun {
				account.Named = account.Made
			}
			ids[i] = s.addAccount(c.Role, account)
		}
	}
	return Outcome{IDs: ids}
}

// NewNames returns the names that an Invite would make accounts for, or why it would be refused.
func (s *State) NewNames(c *Invite) (names []string, _ error) {
	for _, invitee := range c.Invitees {
		if s.byName[c.Role][invitee.Name] == 0 {
			names = append(names, invitee.Name)
		}
	}
	return names, s.checkInvite(c)
}

func (s *State) checkInvite(c *Invite) error {
	if c.Role >= roleCount {
		return errorf(ErrInvalid, "there is no such role")
	}
	names, hashes := map[string]bool{}, map[ident.Hash]bool{}
	total, claimable := max(len(s.accounts[c.Role]), int(c.after())), s.claimable(c.Role)
	for _, invitee := range c.Invitees {
		if err := CheckName(invitee.Name); err != nil {
			return err
		}
		id := s.byName[c.Role][invitee.Name]
		if claimable[words.Fold(invitee.Name)] != 0 {
			id = 0
		}
		holder, taken := s.byHash[invitee.Hash]
		switch {
		case names[invitee.Name]:
			return errorf(ErrInvalid, "the name %q is given twice", invitee.Name)
		case id != 0 && holder != (accountRef{c.Role, id}) && c.Role == Owner:
			return errorf(ErrConflict, "the owner name %q is taken: `capline owners reissue` replaces an invitation that was lost unused. Otherwise choose another, and if it is for the same owner, merge the two before you pass the invitation on", invitee.Name)
		case id != 0 && holder != (accountRef{c.Role, id}):
			return errorf(ErrConflict, "the %s name %q is taken: choose another", c.Role, invitee.Name)
		case id == 0 && (taken || hashes[invitee.Hash]):
			return errorf(ErrConflict, "the token for %q is already another account's", invitee.Name)
		case id == 0:
			total++
		}
		names[invitee.Name], hashes[invitee.Hash] = true, true
	}
	if c.Unlike {
		if err := s.checkUnlike(c); err != nil {
			return err
		}
	}
	if total > int(ident.MaxEnrollment) {
		return errorf(ErrInvalid, "a cluster has at most %d %ss", ident.MaxEnrollment, c.Role)
	}
	if c.Numbers != nil && total > int(c.Numbers.UpTo) {
		return ErrOutOfNumbers
	}
	return nil
}

func (c *Invite) after() uint32 {
	if c.Numbers == nil || c.Role != Owner {
		return 0
	}
	return c.Numbers.After
}

func (s *State) addAccount(role Role, account Account) uint32 {
	s.accounts[role] = append(s.accounts[role], Account{})
	id := uint32(len(s.accounts[role]))
	s.putAccount(accountRef{role, id}, account)
	return id
}

func (s *State) putAccount(ref accountRef, account Account) {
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
func (s *State) Admit(role Role, id uint32) error {
	switch account := s.account(role, id); {
	case account == nil:
		return errorf(ErrNotFound, "there is no %s %d", role, id)
	case account.Standing != Active:
		return account.Standing.bar("the %s %q is %s: ask the cluster's operator", role, account.Name, account.Standing)
	}
	return nil
}
