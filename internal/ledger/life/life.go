// Package life orders a cluster's incarnations. Each claims a life in the blob store that is later than all before it.
package life

import (
	"context"
	"errors"
	"time"

	"capline/internal/base/blob"
	"capline/internal/ledger/custody"
	"capline/internal/proto/ident"
)

const writeTimeout = 10 * time.Second

// ErrSuperseded refuses a write by an incarnation after which another has claimed a life.
var ErrSuperseded = errors.New("the cluster has since been restored, and the blob store is the restored ledgers'")

// A Record names the latest life, and a version that some life's directory has had in the store. So the loss of its log is seen.
type Record struct {
	Incarnation ident.Hash
	Life        uint32
	Reached     uint64
}

// A Book is a cluster's Record, as one of its incarnations reads and writes it.
type Book struct {
	Cell[Record]
	own ident.Hash
}

// Of returns the book of the vault's cluster.
func Of(store blob.Store, vault *custody.Vault) Book {
	return Book{CellOf[Record](store, vault, "life", "lives"), vault.Incarnation()}
}

// Claim gives this incarnation a life, of at least so much, that is later than any other's. It is the same each time.
func (b Book) Claim(ctx context.Context, least uint32) (life uint32, err error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	claimed, err := b.Update(ctx, func(last Record) (Record, error) {
		if last.Incarnation != b.own {
			last.Incarnation = b.own
			last.Life = max(least, last.Life+1)
		}
		return last, nil
	})
	return claimed.Life, err
}

// Reach records that the store has this incarnation's directory, in that life, as far as a version. It writes only news.
func (b Book) Reach(ctx context.Context, life uint32, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	_, err := b.Update(ctx, func(last Record) (Record, error) {
		if last.Life > life {
			return last, ErrSuperseded
		}
		return Record{b.own, life, max(last.Reached, version)}, nil
	})
	return err
}
