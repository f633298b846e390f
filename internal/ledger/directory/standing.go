package directory

import (
	"fmt"
	"slices"

	"capline/internal/proto/ident"
)

// standings suspends, reinstates and revokes accounts and machines.
type standings struct {
	standingsUses
}

// A Standing says whether an account or a machine may take part.
type Standing uint8

// The standings. Only machines leave.
const (
	Active Standing = iota
	Suspended
	Revoked
	Left
	standingCount
)

func (s Standing) String() string {
	return [standingCount]string{"active", "suspended", "revoked", "retired"}[s]
}

func (s Standing) final() bool { return s >= Revoked }

// SetStanding suspends, reinstates or revokes the named accounts of a role, and machines.
// An owner's name stands for every enrollment merged with it.
type SetStanding struct {
	// By is the operator, who cannot bar itself, so that one always remains.
	By uint32 `json:"by"`
	// Seen is the version that the operator had seen. The command cannot undo a later change, and so neither can its replay.
	Seen     uint64          `json:"seen"`
	Standing Standing        `json:"standing"`
	Role     Role            `json:"role"`
	Names    []string        `json:"names,omitempty"`
	Machines []ident.Machine `json:"machines,omitempty"`
	// Numbered takes the place of Names that would not fit in an entry.
	Numbered ident.Set `json:"numbered,omitempty"`
}

// A subject is an account or machine whose standing is to be set.
type subject struct {
	name     string
	standing *Standing
	changed  *uint64
	table    *touchLog
	row      int
	// newlyMerged tells that its owner gained an enrollment after the operator's look.
	newlyMerged bool
}

func (s *standings) setStanding(c *SetStanding) Outcome {
	if c.Standing > Revoked || c.Role >= roleCount {
		return refuse(ErrInvalid, "there is no such standing or role")
	}
	if err := s.Admit(Operator, c.By); err != nil {
		return Outcome{Err: err}
	}
	spelt := *c
	spelt.Names, c = s.Spelt(c.Role, c.Names, c.Numbered), &spelt
	subjects, err := s.subjects(c)
	if err != nil {
		return Outcome{Err: err}
	}
	if err := s.checkAPlacerStays(c); err != nil {
		return Outcome{Err: err}
	}
	var changing []subject
	var version uint64
	for _, sub := range subjects {
		switch {
		case *sub.standing == c.Standing && !c.Standing.final() && s.renews(*sub.changed, c.Seen):
			changing = append(changing, sub)
		case *sub.standing == c.Standing, sub.standing.final() && c.Standing != Active:
			version = max(version, *sub.changed)
		case sub.standing.final():
			return refuse(ErrConflict, "%s is %s, which is final: it must enroll or be invited anew", sub.name, *sub.standing)
		case *sub.changed > c.Seen:
			return refuse(ErrConflict, "the standing of %s changed after this call was made: look again, and repeat it if need be", sub.name)
		case sub.newlyMerged:
			return refuse(ErrConflict, "%s was merged after this call was made: look again, and repeat it if need be", sub.name)
		default:
			changing = append(changing, sub)
		}
	}
	if len(changing) > 0 {
		version = s.nextPressingVersion()
		s.Barring = version
	}
	for _, sub := range changing {
		*sub.standing, *sub.changed = c.Standing, version
		s.touch(sub.table, sub.row)
	}
	return Outcome{Version: version}
}

func (s *standings) subjects(c *SetStanding) ([]subject, error) {
	ids, err := s.Find(c.Role, c.Names, c.Seen)
	if err != nil {
		return nil, err
	}
	var newlyMerged map[ident.Enrollment]bool
	if c.Role == Owner {
		ids, newlyMerged = s.withMerged(ids, c.Standing), s.ownersMergedAfter(c.Seen)
	}
	var subjects []subject
	for _, id := range ids {
		if c.Role == Operator && id == c.By && c.Standing != Active {
			return nil, errorf(ErrConflict, "an operator cannot suspend or revoke itself: invite another, and use that one's token")
		}
		account := s.account(c.Role, id)
		subjects = append(subjects, subject{
			name: fmt.Sprintf("%s %q", c.Role, account.Name), standing: &account.Standing, changed: &account.Changed,
			table: &s.recent.accounts[c.Role], row: int(id) - 1, newlyMerged: newlyMerged[s.owners.Owner(ident.Enrollment(id))],
		})
	}
	for _, id := range c.Machines {
		if id == 0 || int(id) > len(s.machines) || s.machines[id-1].Vacant() || s.machines[id-1].Made > c.Seen {
			return nil, errorf(ErrNotFound, "there is no machine %d: check the number against the list of machines", id)
		}
		machine := &s.machines[id-1]
		subjects = append(subjects, subject{
			name: fmt.Sprintf("machine %d", id), standing: &machine.Standing, changed: &machine.Changed, table: &s.recent.machines, row: int(id) - 1,
		})
	}
	return subjects, nil
}

// withMerged adds to the named enrollments the others of their owners. It leaves out a revoked one when
// they are to be reinstated, or an owner who was invited again after a revocation could never be.
func (s *standings) withMerged(named []uint32, to Standing) []uint32 {
	slices.Sort(named)
	return slices.DeleteFunc(convert[uint32](s.owners.Union(convert[ident.Enrollment](named))), func(id uint32) bool {
		_, isNamed := slices.BinarySearch(named, id)
		return to == Active && !isNamed && s.account(Owner, id).Standing.final()
	})
}

// AlsoSet names the owners whom a command that has been carried out has reached only through a merge.
func (s *standings) AlsoSet(c *SetStanding) []string {
	named, err := s.Find(c.Role, c.Names, c.Seen)
	if err != nil || c.Role != Owner {
		return nil
	}
	return s.Names(convert[ident.Enrollment](slices.DeleteFunc(s.withMerged(named, c.Standing), func(id uint32) bool {
		_, isNamed := slices.BinarySearch(named, id)
		return isNamed || s.account(Owner, id).Standing != c.Standing
	})))
}

// Unmoved is for a command that has been carried out. It returns the named accounts and machines that keep another standing.
func (s *standings) Unmoved(c *SetStanding) map[string]Standing {
	standings := map[string]Standing{}
	for _, name := range c.Names {
		if a := s.account(c.Role, s.byName[c.Role][name]); a != nil && a.Standing != c.Standing && a.Standing.final() {
			standings[name] = a.Standing
		}
	}
	for _, id := range c.Machines {
		if standing := s.machines[id-1].Standing; standing != c.Standing && standing.final() {
			standings[fmt.Sprint(id)] = standing
		}
	}
	return standings
}

func convert[To, From ~uint32](list []From) []To {
	converted := make([]To, len(list))
	for i, v := range list {
		converted[i] = To(v)
	}
	return converted
}

// checkAPlacerStays keeps an operator from cutting the only way to invite another.
func (s *standings) checkAPlacerStays(c *SetStanding) error {
	stays := func(a Account) bool { return a.Standing == Active && !slices.Contains(c.Names, a.Name) }
	if c.Role != Placer || c.Standing == Active || slices.ContainsFunc(s.accounts[Placer], stays) {
		return nil
	}
	return errorf(ErrConflict, "that would leave no placer to reach the cluster by: first invite and start another, or replace this one's token with `capline placers reissue`")
}
