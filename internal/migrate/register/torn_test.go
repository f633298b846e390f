package register

import (
	"strings"
	"testing"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/life"
)

func TestAnEmptiedPieceThatWasNeverAcknowledgedIsNamedWithItsRemedy(t *testing.T) {
	store := newStore(t)
	old, present, expected := registerOf(store, 1, 1), registerOf(store, 1, 2), directory.Expected{Version: 3}
	save(t, old, 0, 3)
	check(t, store.Put(t.Context(), old.key(3, 4), strings.NewReader(""), 0))
	_, refusal := earlier(t, present, expected)
	check(t, store.Delete(t.Context(), old.key(3, 4)))
	if got, err := earlier(t, present, expected); got != "0-3" {
		t.Fatalf("without that piece, read %q: %v", got, err)
	}
	if refusal == nil || !strings.Contains(refusal.Error(), old.key(3, 4)+" is damaged") || !strings.Contains(refusal.Error(), "remove it") {
		t.Errorf("with that piece, reading gives %v", refusal)
	}
}

func TestADamagedPieceIsPassedOverOnlyIfTheBackupHasAllItsFacts(t *testing.T) {
	const life = 7
	first, store := directory.FirstVersion(life), newStore(t)
	old := registerOf(store, 1, 1).Begin(life)
	save(t, old, 0, first+3)
	check(t, store.Put(t.Context(), old.key(first+3, first+5), strings.NewReader(""), 0))
	for brought, opens := range map[uint64]bool{0: false, first + 4: false, first + 5: true, first + 9: true, directory.FirstVersion(life + 1): false} {
		var refusal error
		for _, refusal = range registerOf(store, 1, 2).Earlier(t.Context(), directory.Expected{Version: first + 3, Brought: directory.Brought{Version: brought}}) {
			continue
		}
		if (refusal == nil) != opens {
			t.Errorf("with a backup of version %x: %v", brought, refusal)
		}
	}
}

// The store is then just as the one above whose piece was never acknowledged.
func TestAnAcknowledgedPieceThatIsEmptiedWithItsHeadHoldsARestore(t *testing.T) {
	store := newStore(t)
	old := registerOf(store, 1, 1)
	save(t, old, 0, 3)
	before, _, err := old.lives.Load(t.Context())
	check(t, err)
	save(t, old, 3, 4)
	check(t, store.Put(t.Context(), old.key(3, 4), strings.NewReader(""), 0))
	_, err = old.lives.Update(t.Context(), func(life.Record) (life.Record, error) { return before, nil })
	check(t, err)
	if got, err := earlier(t, registerOf(store, 1, 2), directory.Expected{Version: 3}); err == nil {
		t.Errorf("the cluster opens with %q, and so without what was acknowledged", got)
	}
}
