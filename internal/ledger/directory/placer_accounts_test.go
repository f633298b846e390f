package directory

import (
	"errors"
	"slices"
	"testing"

	"capline/internal/proto/ident"
)

func TestAdoptingTokensAgainAfterARestoreUndoesNoRuling(t *testing.T) {
	s := newSaga(t, 0)
	before := s.backUp()
	adopt := Command{Adopt: &AdoptPlacers{Accepted: []ident.Hash{hashOf("stolen"), hashOf("leaked")}, Withdrawn: []ident.Hash{hashOf("shut out")}}}
	var last uint64
	expect := func(want ...ident.Hash) {
		t.Helper()
		version, tokens := s.PlacerTokens()
		if version <= last || !slices.Equal(tokens, want) {
			t.Errorf("after version %d the tokens are %.4s, at version %d", last, tokens, version)
		}
		last = version
	}
	revoking := func(id uint32) Command {
		return Command{Standing: &SetStanding{By: admin, Seen: s.Version(), Standing: Revoked, Role: Placer, Names: []string{s.Account(Placer, id).Name}}}
	}
	s.do(adopt)
	expect(hashOf("stolen"), hashOf("leaked"))
	s.do(revoking(1))
	expect(hashOf("leaked"))
	s.do(reissuing(s.State, Placer, s.Account(Placer, 2).Name, "fresh"))
	expect(hashOf("fresh"))
	for _, refused := range []Command{revoking(2), {Invite: &Invite{Role: Placer, Invitees: []Invitee{{"again", hashOf("shut out")}}}}} {
		if err := s.Do(refused).Err; !errors.Is(err, ErrConflict) {
			t.Errorf("%s gives %v", refused.Append(nil), err)
		}
	}
	s.save()
	s.restore(before)
	s.do(adopt)
	s.save()
	expect(hashOf("fresh"))
}
