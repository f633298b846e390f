// Package register reads what releases up to 525c1981 kept in the blob store in place of their logs: the directory's accounts,
// decisions and jobs. A restore needs it only if the cluster never ran a later release. Nothing writes it any more.
//
// Each incarnation of a cluster wrote pieces of its own, named register/CLUSTER/INCARNATION/v3-f5-LIFE-TO-FROM. A piece has
// the facts of the versions after FROM up to TO, and one from zero is whole.
// Release 73d01d6 named its own v3-f4-LIFE-TO-FROM, 7781b03 v3-LIFE-TO-FROM, and those before TO-FROM.
package register

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/life"
	"capline/internal/proto/ident"
)

const (
	format = "capline-register/5"
	// fourthFormat has no accounts of placers.
	fourthFormat = "capline-register/4"
	// thirdFormat's versions are not ordered across lives, and it has no placers or counts of results.
	// secondFormat has no lists or owners' numbers either, and firstFormat no jobs or quotas.
	thirdFormat  = "capline-register/3"
	secondFormat = "capline-register/2"
	firstFormat  = "capline-register/1"

	// bulkTimeout is how long a listing or a reading may make no headway.
	bulkTimeout = time.Minute
)

// A Register is one cluster's, as one of its incarnations reads it.
type Register struct {
	store blob.Store
	vault *custody.Vault
	// all is the prefix of every incarnation's pieces, and own that of this one's.
	all, own string
	// annexes are the prefixes of each release's, the latest first.
	annexes []string
	lives   life.Book
}

type piece struct {
	Format string           `json:"format"`
	Facts  []directory.Fact `json:"facts"`
}

// New returns the register of the vault's cluster. Clusters may share a store.
func New(store blob.Store, vault *custody.Vault) *Register {
	cluster := ident.Hash(vault.Root()).String() + "/"
	all := "register/" + cluster
	annexes := []string{"archives/owners/f5/" + cluster, "archives/owners/f4/" + cluster, "archives/owners/" + cluster}
	return &Register{lives: life.Of(store, vault), store: store, vault: vault, all: all, own: all + vault.Incarnation().String() + "/", annexes: annexes}
}

// Releases up to 525c1981 left empty pieces that end at gapAt, or just before, to stop still earlier ones.
const gapAt uint64 = math.MaxUint64

const thirdName, fourthName, pieceName = "v3-", "v3-f4-", "v3-f5-"

// Earlier yields the facts of the other incarnations, the latest first and a piece at a time, and stops after an error.
// It yields only an error if the store lacks any that is expected.
func (r *Register) Earlier(ctx context.Context, expected directory.Expected) iter.Seq2[[]directory.Fact, error] {
	return func(yield func([]directory.Fact, error) bool) {
		spans, err := r.checked(ctx, expected)
		if err != nil {
			yield(nil, err)
			return
		}
		var unnumbered census
		spare := superseded(spans)
		for i, s := range spans {
			facts, err := r.load(ctx, s.key, spare[path.Base(s.incarnation)])
			if errors.Is(err, errDamaged) && s.lived && expected.Brought.Covers(s.to) {
				facts, err = []directory.Fact{{History: &expected.Brought.History}}, nil
			}
			for at, fact := range facts {
				if fact.Job != nil {
					facts[at].Written = s.to
				}
			}
			if s.life < 0 {
				unnumbered.void = expected.Waived && spans[0].lived && !s.noted
				if unnumbered.add(facts); i+1 == len(spans) || spans[i+1].incarnation != s.incarnation {
					facts, unnumbered = append(facts, unnumbered.facts()...), census{}
				}
			}
			if !yield(facts, err) || err != nil {
				return
			}
		}
		r.annexed(ctx, spare, yield)
	}
}

func (r *Register) list(ctx context.Context, prefix string) (keys []string, err error) {
	ctx, cancel := headway.Within(ctx, bulkTimeout)
	defer cancel()
	for info, err := range r.store.List(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, info.Key)
	}
	slices.Sort(keys)
	return keys, nil
}

var errDamaged = errors.New("damaged")

func (r *Register) read(ctx context.Context, key string) ([]byte, error) {
	ctx, cancel := headway.Within(ctx, bulkTimeout)
	defer cancel()
	stored, err := r.store.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	defer func() { _ = stored.Close() }()
	sealed, err := io.ReadAll(stored)
	if err != nil {
		return nil, fmt.Errorf("the blob store failed while reading %s: %w", key, err)
	}
	return sealed, nil
}

// load gives no facts, and no error, for a spare piece that is damaged.
func (r *Register) load(ctx context.Context, key string, spare bool) ([]directory.Fact, error) {
	sealed, err := r.read(ctx, key)
	if err != nil {
		return nil, err
	}
	var p piece
	switch err := r.vault.OpenJSON(bytes.NewReader(sealed), key, &p); {
	case err != nil && spare:
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("%s is %w (%w): put it back in the blob store from a copy, or remove it and restore again with --register-lost", key, errDamaged, err)
	case !slices.Contains([]string{format, fourthFormat, thirdFormat, secondFormat, firstFormat}, p.Format):
		return nil, fmt.Errorf("%s has the format %.40q, and this release reads %q: upgrade the ledgers", key, p.Format, format)
	}
	return p.Facts, nil
}

// Holds reports whether a key is that of a piece or an annex.
func Holds(key string) bool {
	return strings.HasPrefix(key, "register/") || strings.HasPrefix(key, "archives/owners/")
}
