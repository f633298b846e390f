package register

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"strings"

	"capline/internal/ledger/directory"
)

// An annex has accounts that the pieces lack so far, and that an archive names or an operator waits for. It lies with the
// archives, so a store that takes a job's results takes all that they depend on. A restore reads it as one more piece.

// Annex stores some accounts. The same ones again take the same key.
func (r *Register) Annex(ctx context.Context, accounts []directory.Fact) error {
	all := sha256.New()
	for _, fact := range accounts {
		all.Write(fact.Account.First[:])
	}
	return r.put(ctx, fmt.Sprintf("%s%s-%.16x", r.annexes[0], r.vault.Incarnation(), all.Sum(nil)), piece{format, accounts})
}

// annexed yields the facts of each annex, and stops after an error.
func (r *Register) annexed(ctx context.Context, spare map[string]bool, yield func([]directory.Fact, error) bool) {
	var keys []string
	for _, prefix := range r.annexes {
		listed, err := r.list(ctx, prefix)
		if err != nil {
			yield(nil, err)
			return
		}
		keys = append(keys, listed...)
	}
	for _, key := range keys {
		incarnation, _, _ := strings.Cut(path.Base(key), "-")
		if facts, err := r.load(ctx, key, spare[incarnation]); !yield(facts, err) || err != nil {
			return
		}
	}
}
