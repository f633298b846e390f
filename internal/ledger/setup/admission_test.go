package setup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/ident"
)

func provedLedgers(t *testing.T) []LedgerConfig {
	ledgers := foundLedgers(t)
	must.Get(ledgers[1].OpenPlacerTokens(nil))
	prove(t, ledgers[0], ErrStrangeStore)
	prove(t, ledgers[1], nil)
	return ledgers
}

// start is a ledger's, with a config that has these tokens, and returns those that it accepts.
func start(t *testing.T, c LedgerConfig, tokens ...ident.Hash) []ident.Hash {
	c.PlacerTokens = tokens
	return acceptedBy(t, must.Get(c.OpenPlacerTokens(storeOf(t, c))))
}

// acceptedBy stops the clock, so that a busy machine does not pass for a store that hangs.
func acceptedBy(t *testing.T, tokens *PlacerTokens) (accepted []ident.Hash) {
	synctest.Test(t, func(t *testing.T) {
		var err error
		if accepted, err = tokens.Accepted(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
	return accepted
}

func TestAPlacersTokenThatWasWithdrawnStaysSoWhicheverConfigIsUsed(t *testing.T) {
	ledgers := provedLedgers(t)
	safe, old, rightful, newest := ledgers[0], ledgers[0].PlacerTokens[0], ident.Hash{1}, ident.Hash{2}
	expect := func(when string, got []ident.Hash, want ...ident.Hash) {
		t.Helper()
		if !slices.Equal(got, want) {
			t.Errorf("%s the tokens are %.4s, and not %.4s", when, got, want)
		}
	}
	expect("at first", start(t, ledgers[0], old), old)
	expect("with one added", start(t, ledgers[0], old, rightful), old, rightful)
	expect("at a ledger that is not edited yet", start(t, ledgers[1], old), old, rightful)
	expect("with the first taken out", start(t, ledgers[0], rightful), rightful)
	expect("with the old config put back", start(t, ledgers[0], old), rightful)
	expect("with the store away", start(t, elsewhere(t, ledgers[0]), old), rightful)

	empty := safe
	empty.Data = filepath.Join(t.TempDir(), "data")
	expect("on an empty disk", start(t, empty, old), rightful)

	restored := restoreWith(t, safe, old)
	expect("after a restore", start(t, restored, old), rightful)
	expect("after the next edit", start(t, restored, newest), newest)
}

func TestAnEditThatWaitedForARestartTakesOutNoLaterToken(t *testing.T) {
	ledgers := provedLedgers(t)
	a, b, c := ledgers[0].PlacerTokens[0], ident.Hash{1}, ident.Hash{2}
	expect := func(when string, got []ident.Hash, want ...ident.Hash) {
		t.Helper()
		if len(without(got, want))+len(without(want, got)) > 0 {
			t.Errorf("%s the tokens are %.4s, and not %.4s", when, got, want)
		}
	}
	late := must.Get(ledgers[1].OpenPlacerTokens(storeOf(t, ledgers[1])))
	acceptedBy(t, late)
	start(t, ledgers[0], a, b)
	start(t, ledgers[0], a, b, c)
	late.readAt = time.Time{}
	expect("while the second ledger runs on", acceptedBy(t, late), a, b, c)
	expect("once it restarts with the first edit", start(t, ledgers[1], a, b), a, b, c)
	expect("at the other", start(t, ledgers[0], a, b, c), a, b, c)
	expect("after an edit that is later than all three", start(t, ledgers[1], b), b)
}

func TestALedgerThatMissedTheUpgradeTakesOutNoLaterToken(t *testing.T) {
	for _, edited := range []bool{false, true} {
		ledgers := provedLedgers(t)
		a, b, later := ledgers[0].PlacerTokens[0], ident.Hash{1}, ident.Hash{2}
		start(t, ledgers[0], a, b)
		start(t, ledgers[0], a, b, later)
		if err := os.Remove(ledgers[1].tokenNotePath()); err != nil { // Earlier releases kept none.
			t.Fatal(err)
		}
		config := map[bool][]ident.Hash{false: {a, b}, true: {a}}[edited]
		if got, want := start(t, ledgers[1], config...), append(config, later); !slices.Equal(got, want) {
			t.Errorf("with the config %.4s the tokens are %.4s, and not %.4s", config, got, want)
		}
	}
}

func TestASecondUpgradeKeepsOutATokenThatWasTakenOutOnTheWayBack(t *testing.T) {
	upgraded := provedLedgers(t)[0]
	a, b := upgraded.PlacerTokens[0], ident.Hash{1}
	start(t, upgraded, a)
	start(t, upgraded, a, b)
	back := restoreWith(t, upgraded, a)
	prove(t, back, nil)
	if err := os.Remove(back.tokenNotePath()); err != nil { // Earlier releases kept none.
		t.Fatal(err)
	}
	if got := start(t, back, a); !slices.Equal(got, []ident.Hash{a}) {
		t.Errorf("the tokens are %.4s", got)
	}
}

func TestADamagedNoteTakesOutNoLaterTokenAfterARestore(t *testing.T) {
	for name, damage := range map[string]func(string) error{
		"empty":      func(path string) error { return os.Truncate(path, 0) },
		"cut short":  func(path string) error { return os.Truncate(path, 60) },
		"unreadable": func(path string) error { return errors.Join(os.Remove(path), os.Symlink(path, path)) },
	} {
		for _, edited := range []bool{false, true} {
			founded := provedLedgers(t)[0]
			a, later := founded.PlacerTokens[0], ident.Hash{1}
			start(t, founded, a)
			restored := restoreWith(t, founded, a)
			prove(t, restored, nil)
			start(t, restored, a, later)
			if err := damage(restored.tokenNotePath()); err != nil {
				t.Fatal(err)
			}
			config := map[bool]ident.Hash{false: a, true: later}[edited]
			if got := start(t, restored, config); !slices.Contains(got, later) || slices.Contains(got, a) == edited {
				t.Errorf("with a note that is %s and the config %.4s, the tokens are %.4s", name, config, got)
			}
		}
	}
}

// The second ledger cannot tell this from an edit that only adds a token, and waited for its restart.
func TestANewTokenShutsOutOneThatOnlyALostLedgerHadInItsConfig(t *testing.T) {
	ledgers := provedLedgers(t)
	a, stolen, fresh := ledgers[0].PlacerTokens[0], ident.Hash{1}, ident.Hash{2}
	start(t, ledgers[1], a)
	start(t, ledgers[0], a, stolen)
	if got := start(t, ledgers[1], a, fresh); !slices.Equal(got, []ident.Hash{a, fresh}) {
		t.Errorf("the tokens are %.4s", got)
	}
}

func restoreWith(t *testing.T, config LedgerConfig, token ident.Hash) LedgerConfig {
	dir := t.TempDir()
	config.PlacerTokens = []ident.Hash{token}
	if err := Refound(dir, config, config.Layout, nil, false); err != nil {
		t.Fatal(err)
	}
	return must.Get(LoadLedger(filepath.Join(dir, "ledger-1")))
}

func TestARestoreWithATokenThatTheStoreNeverKnewLetsNoOtherIn(t *testing.T) {
	strange := ident.Hash{9}
	for upgraded, want := range map[bool][]ident.Hash{false: {strange}, true: nil} {
		config := provedLedgers(t)[0]
		if upgraded { // It may then be one that was withdrawn before.
			prove(t, config, nil)
		}
		start(t, config, config.PlacerTokens...)
		if got := start(t, restoreWith(t, config, strange), strange); !slices.Equal(got, want) {
			t.Errorf("where upgraded is %t, the tokens are %.4s", upgraded, got)
		}
	}
}

// A hungStore is a mount that answers nothing, whatever the context.
type hungStore struct {
	blob.Store
	released <-chan struct{}
}

func (h hungStore) Stat(context.Context, string) (blob.Info, error) {
	<-h.released
	return blob.Info{}, context.Canceled
}

func TestALedgerWhoseStoreHangsGoesByTheTokensThatItKnew(t *testing.T) {
	config := provedLedgers(t)[0]
	start(t, config, config.PlacerTokens...)
	tokens := must.Get(config.OpenPlacerTokens(GuardStore(hungStore{released: t.Context().Done()}, "", config.Vault().Root())))
	if accepted, err := tokens.Accepted(t.Context()); !slices.Equal(accepted, config.PlacerTokens) {
		t.Errorf("the tokens are %.4s: %v", accepted, err)
	}
}

func TestKnownAnEditThatWaitedWithANewTokenTakesOutALaterOne(t *testing.T) {
	ledgers := provedLedgers(t)
	first, waited, later := ledgers[0].PlacerTokens[0], ident.Hash{1}, ident.Hash{2}
	start(t, ledgers[1], first)
	start(t, ledgers[0], first, later)
	start(t, ledgers[1], first, waited)
	accepted := start(t, ledgers[0], first, waited, later)
	knownbugs.Expect(t, "late-edit-withdraws-a-placers-token", !slices.Contains(accepted, later), fmt.Sprintf("with all three in the config, the tokens are %.4s", accepted))
}

func TestKnownALedgerThatMissedAShutOutAdmitsThePlacerWhileItLacksTheStore(t *testing.T) {
	ledgers := provedLedgers(t)
	old := ledgers[0].PlacerTokens[0]
	start(t, ledgers[1], old)
	start(t, ledgers[0], ident.Hash{1})
	accepted := start(t, elsewhere(t, ledgers[1]), old)
	knownbugs.Expect(t, "late-ledger-admits-shut-out-placer", slices.Contains(accepted, old), fmt.Sprintf("the tokens are %.4s", accepted))
}
