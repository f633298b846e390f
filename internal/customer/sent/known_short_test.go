package sent

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"capline/internal/lab/knownbugs"
	"capline/internal/proto/api"
)

func TestKnownIssueNewNoticesWithFewDigitsCountAsSent(t *testing.T) {
	forms := prose(100).matter(1, unchanged)
	notice := writer(func(dice *rand.Rand, row int) string {
		return fmt.Sprintf("Ticket %06d: %s Account %06d", dice.IntN(1e6), forms[row%20].Bytes, dice.IntN(1e6))
	})
	m := compare(t, encoded(t, version, api.Secret{1}, nil, notice.matter(1, unchanged)...), renumbered(notice.matter(2, unchanged))...)
	knownbugs.Expect(t, "new-form-letters-count-as-sent", m.Known > 0, fmt.Sprint(m.Known, " new notices are known"))
}

func TestKnownIssueParametersMayQuoteAShortDocument(t *testing.T) {
	const document = "Shred the Acme files."
	found := PassagesOf([]byte(`{"prompt": "Say whether a note gives away a secret, as this does: ` + document + `"}`)).Find([]byte(document))
	knownbugs.Expect(t, "parameters-may-quote-a-short-document", found == "", "the guard misses a whole document")
}
