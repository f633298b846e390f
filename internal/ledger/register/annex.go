package register

import (
	"context"
	"fmt"

	"capline/internal/ledger/directory"
)

// An annex has the accounts of owners whom an archive names and the pieces lack so far. It lies with the archives, so a
// store that takes a job's results takes all that they depend on. A restore reads it as one more piece.

// Annex stores the accounts of the owners up to a number that the pieces lack.
func (r *Register) Annex(ctx context.Context, upTo uint32, owners []directory.Fact) error {
	return r.put(ctx, fmt.Sprintf("%s%s-%d", r.annexes, r.vault.Incarnation(), upTo), piece{format, owners})
}

// annexed yields the facts of each annex, and stops after an error.
func (r *Register) annexed(ctx context.Context, yield func([]directory.Fact, error) bool) {
	keys, err := r.list(ctx, r.annexes)
	if err != nil {
		yield(nil, err)
	}
	for _, key := range keys {
		if facts, err := r.load(ctx, key); !yield(facts, err) || err != nil {
			return
		}
	}
}
