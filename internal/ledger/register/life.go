package register

import (
	"context"
	"errors"

	"capline/internal/proto/ident"
)

// ErrSuperseded refuses a save by an incarnation after which another has claimed a life.
var ErrSuperseded = errors.New("the cluster has since been restored, and the blob store is the restored ledgers'")

// A head names the latest life, and says how far the register has come in any. So the loss of the newest pieces is seen.
type head struct {
	Incarnation ident.Hash
	Life        uint32
	Reached     uint64
}

func (r *Register) head() cell[head] { return cellOf[head](r, "life", "lives") }

// Claim gives this incarnation a life, of at least so much, that is later than any other's. It is the same each time.
func (r *Register) Claim(ctx context.Context, least uint32) (life uint32, err error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	claimed, err := r.head().update(ctx, func(last head) (head, error) {
		if last.Incarnation != r.vault.Incarnation() {
			last.Incarnation, last.Life = r.vault.Incarnation(), max(least, last.Life+1)
		}
		return last, nil
	})
	return claimed.Life, err
}

// Claimant returns the incarnation that has the latest life in the store, or zero.
func (r *Register) Claimant(ctx context.Context) (ident.Hash, error) {
	last, _, err := r.head().load(ctx)
	return last.Incarnation, err
}

// reach records that this life's pieces go as far as a version.
func (r *Register) reach(ctx context.Context, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	_, err := r.head().update(ctx, func(last head) (head, error) {
		if last.Life > r.life {
			return last, ErrSuperseded
		}
		return head{r.vault.Incarnation(), r.life, max(last.Reached, version)}, nil
	})
	return err
}
