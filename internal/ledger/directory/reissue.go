package directory

import (
	"capline/internal/proto/ident"
)

// Reissue gives an account a new token in place of its present one.
type Reissue struct {
	// By is the operator, or zero for someone who holds the cluster secret.
	By uint32 `json:"by"`
	// Seen is the version that the operator had seen. A replay cannot bring back a token that was replaced in turn.
	Seen uint64     `json:"seen"`
	Role Role       `json:"role"`
	Name string     `json:"name"`
	Hash ident.Hash `json:"hash"`
	// Unused allows it for an owner with no machine, which logs of release 59ac79b and earlier refused.
	// Machines keep the invitation that they joined with.
	Unused bool `json:"unused,omitempty"`
}

func (s *issuer) reissue(c *Reissue) Outcome {
	if c.Role >= roleCount || c.Role == Owner && !c.Unused {
		return refuse(ErrInvalid, "only a customer's or an operator's token can be reissued: for an owner, invite a new name and merge the two")
	}
	if err := s.Admit(Operator, c.By); c.By != 0 && err != nil {
		return Outcome{Err: err}
	}
	ids, err := s.Find(c.Role, []string{c.Name}, c.Seen)
	if err != nil {
		return Outcome{Err: err}
	}
	account := s.account(c.Role, ids[0])
	_, taken := s.byHash[c.Hash]
	switch {
	case account.Standing.final():
		return refuse(ErrConflict, "the %s %q is %s, which is final: it must be invited anew", c.Role, c.Name, account.Standing)
	case account.Hash == c.Hash:
	case account.used():
		return refuse(ErrConflict, "machines have joined with the invitation of %q, and need it: invite a new name and merge the two", c.Name)
	case account.Reissued > c.Seen:
		return refuse(ErrConflict, "the token of %s %q was reissued after this call was made: repeat it if need be", c.Role, c.Name)
	case taken:
		return refuse(ErrConflict, "the new token for %q has been used before", c.Name)
	case c.Role == Customer && account.Unclaimed():
		s.claim(ids[0], Invitee{Name: c.Name, Hash: c.Hash})
	default:
		s.setToken(accountRef{c.Role, ids[0]}, c.Hash, s.nextVersion())
	}
	return Outcome{Version: account.Reissued}
}

// first returns the hash of the token that the account was made with.
func (a *Account) first() ident.Hash {
	if a.Reissued > 0 {
		return a.First
	}
	return a.Hash
}
