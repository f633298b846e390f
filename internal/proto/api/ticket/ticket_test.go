package ticket

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"capline/internal/proto/ident"
)

var (
	key    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public = key.Public().(ed25519.PublicKey)
	issued = time.Unix(1_800_000_000, 0)
	job    = Claim{ident.Job{1, 2, 3}, ident.Hash{4}, ident.Hash{5}}
)

func TestATicketIsGoodForOneJobOneClusterAndOneDay(t *testing.T) {
	text := Issue(key, job, issued)
	if got, err := Verify(public, text, issued.Add(Lifetime)); err != nil || got != job {
		t.Errorf("a good ticket gave %v, %v", got, err)
	}
	if _, err := Verify(public, text, issued.Add(Lifetime+time.Second)); !errors.Is(err, ErrExpired) {
		t.Errorf("an old ticket gave %v", err)
	}
	foreign, _, _ := ed25519.GenerateKey(nil)
	if _, err := Verify(foreign, text, issued); !errors.Is(err, ErrInvalid) {
		t.Errorf("another cluster's key gave %v", err)
	}
	other := Issue(key, Claim{Job: ident.Job{9}}, issued)
	if _, err := Verify(public, other[:48]+text[48:], issued); !errors.Is(err, ErrInvalid) {
		t.Errorf("one job's signature on another's ticket gave %v", err)
	}
}

func FuzzVerify(f *testing.F) {
	f.Add(Issue(key, job, issued))
	f.Fuzz(func(t *testing.T, text string) {
		if got, err := Verify(public, text, issued); err == nil && got != job {
			t.Errorf("%q passes for job %v", text, got)
		}
	})
}
