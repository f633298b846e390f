package register

import (
	"fmt"
	"strings"
	"testing"

	"capline/internal/lab/knownbugs"
	"capline/internal/ledger/directory"
)

func TestAnEmptiedPieceThatWasNeverAcknowledged(t *testing.T) {
	store := newStore(t)
	old, present, expected := registerOf(store, 1, 1), registerOf(store, 1, 2), directory.Expected{Version: 3}
	save(t, old, 0, 3)
	check(t, store.Put(t.Context(), old.key(3, 4), strings.NewReader(""), 0))
	_, refusal := earlier(t, present, expected)
	check(t, store.Delete(t.Context(), old.key(3, 4)))
	if got, err := earlier(t, present, expected); got != "0-3" {
		t.Fatalf("without that piece, read %q: %v", got, err)
	}
	knownbugs.Expect(t, "torn-last-piece-holds-a-restore", refusal != nil, fmt.Sprint(refusal))
}
