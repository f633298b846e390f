package directory

import "capline/internal/proto/ident"

// AdmitToken reports a token that is unknown or replaced, or whose account is suspended or revoked.
func (s *accountTable) AdmitToken(hash ident.Hash) error {
	role, id := s.Holder(hash)
	if id == 0 {
		return errorf(ErrNoToken, "the cluster does not know this token, or has replaced it: ask its operator for a new one")
	}
	return s.Admit(role, id)
}

func (s *accountTable) setToken(ref accountRef, hash ident.Hash, version uint64) {
	account := s.account(ref.role, ref.id)
	if account.Reissued == 0 {
		account.First = account.Hash
	} else if account.Hash != account.First {
		delete(s.byHash, account.Hash)
	}
	account.Hash, account.Reissued, s.byHash[hash] = hash, version, ref
	account.Rotations, s.Reissuing = s.Rotated, max(s.Reissuing, version)
}

// Rotations counts the secrets whose tokens have been ended.
func (s *accountTable) Rotations() uint32 { return s.Rotated }

func (s *accountTable) hasPresentToken(role Role, a *Account) bool {
	return role == Owner || a.Rotations >= s.Rotated
}
