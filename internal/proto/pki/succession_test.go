package pki

import (
	"errors"
	"testing"

	"capline/internal/proto/ident"
)

// lineOf returns the authorities of a cluster that has had so many secrets.
func lineOf(secrets int) (all []*Authority) {
	var line []Succession
	for i := range secrets {
		next := NewAuthority([32]byte{9, byte(i)})
		if i > 0 {
			line = append(line, all[i-1].Appoint(Successor{CA: next.Root(), Envelope: ident.Hash{byte(i)}}))
		}
		all = append(all, next.After(line))
	}
	return all
}

func TestOnlyAnUnbrokenLineFromThePinnedRootNamesASuccessor(t *testing.T) {
	all := lineOf(MostSuccessions + 2)
	last := all[len(all)-1]
	verify := func(pinned, server *Authority) error {
		return pinned.Root().verify(must(server.Credential(Placer)).current.Load().Leaf, nil)
	}
	for _, pinned := range all[1 : len(all)-1] {
		if rotated, is := errors.AsType[*RotatedError](verify(pinned, last)); !is || rotated.To.CA != last.Root() || rotated.To.Envelope != (ident.Hash{MostSuccessions + 1}) {
			t.Errorf("a pin within the line gives %+v", rotated)
		}
	}
	genuine := all[0].Appoint(Successor{CA: all[1].Root()})
	otherEnvelope, otherSigner := genuine, theirs.Appoint(Successor{CA: theirs.Root()})
	otherEnvelope.To.Envelope[0]++
	otherSigner.From = all[0].Root()
	for name, err := range map[string]error{
		"a line that is too long":        verify(all[0], last),
		"an earlier authority":           verify(all[2], all[1]),
		"a successor of an earlier root": verify(all[1], theirs.After([]Succession{all[0].Appoint(Successor{CA: theirs.Root()})})),
		"a copied line":                  verify(all[0], theirs.After([]Succession{genuine})),
		"a changed key for envelopes":    verify(all[0], all[1].After([]Succession{otherEnvelope})),
		"another's signature":            verify(all[0], theirs.After([]Succession{otherSigner})),
	} {
		if !errors.Is(err, ErrForeign) {
			t.Errorf("%s gives %v", name, err)
		}
	}
	if size := len(must(last.Credential(Placer)).current.Load().Leaf.Raw); size > maxCertificate {
		t.Errorf("the longest certificate has %d bytes", size)
	}
}

func TestAServerAdmitsNoCertificateOfAnEarlierAuthority(t *testing.T) {
	all := lineOf(2)
	present := must(all[1].Credential(Ledger))
	addr := serve(t, present)
	for role, protocol := range map[Role]string{Ledger: "raft", Placer: "link"} {
		// It trusts the server, so that it is the server that must refuse it.
		thief := present.Client()
		thief.credential = must(all[0].Credential(role))
		if admitted(t, thief, addr, protocol) {
			t.Errorf("a %s from before was admitted", role)
		}
	}
	if _, err := present.Client().Dial(t.Context(), serve(t, must(all[0].Credential(Ledger))), Ledger, "raft"); !errors.Is(err, ErrEarlierSecret) {
		t.Errorf("a ledger that was left behind gives %v", err)
	}
}
