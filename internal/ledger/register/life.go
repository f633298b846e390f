package register

import (
	"context"
	"errors"
	"fmt"
	"strings"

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

// Lives is what the store knows of the order of a cluster's incarnations.
type Lives struct {
	// Claimed tells that one has claimed a life. Release 7781b03 counted them without that, and those before it have life zero.
	Claimed bool
	// Own is this incarnation's, if it has Saved any piece. Latest is the highest of the others, which is that of Rival.
	Own, Latest uint32
	Saved       bool
	// Rival is the folder of another incarnation's pieces, and empty if there is none.
	Rival string
}

// Lives lists nothing once a life is claimed, unless it is asked for all.
func (r *Register) Lives(ctx context.Context, all bool) (lives Lives, _ error) {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	last, _, err := r.head().load(ctx)
	if lives.Claimed = last != (head{}); err != nil || lives.Claimed && !all {
		return lives, err
	}
	spans, err := r.spans(ctx, r.all)
	for _, s := range spans {
		if life := uint32(max(0, s.life)); strings.HasPrefix(s.key, r.own) {
			lives.Own, lives.Saved = max(lives.Own, life), true
		} else if life >= lives.Latest {
			lives.Latest, lives.Rival = life, s.incarnation
		}
	}
	return lives, err
}

// Outranked returns an error if an earlier release left this incarnation, and one that it restored later.
// That one is the cluster, unless it was a rehearsal, which only the operator can say.
func (l Lives) Outranked() error {
	if l.Claimed || !l.Saved || l.Own >= l.Latest {
		return nil
	}
	return fmt.Errorf("the cluster has been restored since this ledger's config was made, so start the restored ledgers. If that restore was a rehearsal, or was abandoned, move %s out of the blob store", l.Rival)
}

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
