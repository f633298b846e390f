package register

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/life"
)

// living claims an incarnation's life, and returns its register and its first version.
func living(t *testing.T, store blob.Store, incarnation byte) (writer, uint64) {
	r := registerOf(store, 1, incarnation)
	life, err := r.lives.Claim(t.Context(), 9)
	check(t, err)
	return r.Begin(life), uint64(life) << 32
}

func TestTheLossOfTheNewestPiecesIsSeen(t *testing.T) {
	store := newStore(t)
	first, base := living(t, store, 1)
	save(t, first, 0, base)
	save(t, first, base, base+1)
	check(t, store.Delete(t.Context(), first.key(base, base+1)))
	// A life that claims and never opens must not hide it.
	living(t, store, 2)
	if _, err := earlier(t, registerOf(store, 1, 3), directory.Expected{Version: base}); err == nil || !strings.Contains(err.Error(), "newest pieces") {
		t.Errorf("reading gave %v", err)
	}
}

func TestOnlyTheLatestLifeMustBeWhole(t *testing.T) {
	store := newStore(t)
	first, base := living(t, store, 1)
	save(t, first, 0, base)
	save(t, first, base+1, base+2)
	check(t, store.Put(t.Context(), first.key(base+2, base+3), strings.NewReader("junk"), 4))
	second, next := living(t, store, 2)
	if _, err := earlier(t, second, directory.Expected{}); err == nil {
		t.Error("the gap is not seen")
	}
	save(t, second, 0, next)
	if got, err := earlier(t, registerOf(store, 1, 3), directory.Expected{Version: next}); err != nil || !strings.HasPrefix(got, "0-42949672960 ") {
		t.Errorf("once a later life has opened, read %q: %v", got, err)
	}
}

func TestAClaimIsKeptAndEndsTheSavesOfEarlierLives(t *testing.T) {
	store := newStore(t)
	first, base := living(t, store, 1)
	_, second := living(t, store, 2)
	if _, again := living(t, store, 2); second <= base || again != second {
		t.Errorf("the lives begin at %d, %d and %d", base, second, again)
	}
	if err := first.Save(t.Context(), 0, base, nil); !errors.Is(err, life.ErrSuperseded) {
		t.Errorf("the earlier life's save gave %v", err)
	}
}

func TestOfTwoIncarnationsOfAnEarlierReleaseTheOneThatLacksAFactYields(t *testing.T) {
	store := newStore(t)
	stale, restored := registerOf(store, 1, 1), registerOf(store, 1, 2)
	for r, changed := range map[writer]uint64{stale: 0, restored: 7} {
		account := &directory.AccountFact{Name: "alice", Ruling: directory.Ruling{Changed: changed}}
		check(t, r.put(t.Context(), fmt.Sprintf("%s%020d-%020d", r.own, 20-changed, 0), piece{secondFormat, []directory.Fact{{Account: account}}}))
	}
	for r, yields := range map[writer]bool{stale: true, restored: false, registerOf(store, 1, 3): false} {
		if lives, err := r.Lives(t.Context(), false); err != nil || (lives.Outranked() != nil) != yields {
			t.Errorf("%s is told %v: %v", r.own, lives.Outranked(), err)
		}
	}
}
