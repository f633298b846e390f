package register

import (
	"context"
	"path"
	"strings"

	"capline/internal/ledger/directory"
)

// An annex has accounts that the pieces lacked when an archive named them, or an operator waited for them. It is read as one more piece.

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
