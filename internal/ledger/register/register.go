// Package register keeps the directory's accounts, decisions and jobs in the blob store, where they outlast the ledgers.
// A cluster that is restored from a backup learns from it what was decided after the backup.
//
// Each incarnation of a cluster writes pieces of its own, named register/CLUSTER/INCARNATION/v3-f5-LIFE-TO-FROM. A piece has
// the facts of the versions after FROM up to TO, and one from zero is whole. Facts are committed before they are written,
// so a deposed leader's piece is as true as any.
//
// Release 73d01d6 named its own v3-f4-LIFE-TO-FROM, 7781b03 v3-LIFE-TO-FROM, and those before TO-FROM. Each passes over later names.
// Those pieces are never touched, so an operator can go back.
package register

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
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

	// A write may make no headway for writeTimeout, and a listing, a pruning or a reading for bulkTimeout.
	writeTimeout = 10 * time.Second
	bulkTimeout  = time.Minute
	// glanceTimeout is for a read that a new leader can do without.
	glanceTimeout = time.Second
)

// A Register is one cluster's, as one of its incarnations writes it.
type Register struct {
	store blob.Store
	vault *custody.Vault
	// all is the prefix of every incarnation's pieces, and own that of this one's.
	all, own string
	// annexes are the prefixes of this release's and then of earlier releases', each of which refuses later ones.
	annexes []string
	life    uint32
	// whole is the last piece before which this ledger has pruned.
	whole *atomic.Pointer[span]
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
	return &Register{whole: new(atomic.Pointer[span]), store: store, vault: vault, all: all, own: all + vault.Incarnation().String() + "/", annexes: annexes}
}

// Begin returns the register to write to, for a directory that is in that life.
//
// It leaves pieces after a gap, for earlier releases to find. They cannot read what follows, and so must not
// take their part of the register for the whole: they would allow a rerun without the charges of those since.
func (r *Register) Begin(ctx context.Context, life uint32) (*Register, error) {
	begun := *r
	begun.life = life
	return &begun, errors.Join(
		r.putAgain(ctx, fmt.Sprintf("%s%020d-%020[2]d", r.own, gapAt), piece{Format: secondFormat}),
		r.putAgain(ctx, fmt.Sprintf("%slater/%s0-%020d-%020[3]d", r.own, thirdName, gapAt-1), piece{Format: thirdFormat}),
	)
}

const gapAt uint64 = math.MaxUint64

func (r *Register) key(from, to uint64) string {
	return fmt.Sprintf("%s%d-%020d-%020d", r.own+pieceName, r.life, to, from)
}

const thirdName, fourthName, pieceName = "v3-", "v3-f4-", "v3-f5-"

// Save stores the facts of the versions after from, up to to.
func (r *Register) Save(ctx context.Context, from, to uint64, facts []directory.Fact) error {
	put := r.put
	if from == 0 { // The last leader may have saved the same version.
		put = r.putAgain
	}
	if err := put(ctx, r.key(from, to), piece{format, facts}); err != nil {
		return err
	}
	return r.reach(ctx, to)
}

func (r *Register) put(ctx context.Context, key string, p piece) error {
	sealed, err := r.vault.SealJSON(p, key)
	if err != nil {
		return err
	}
	return r.putSealed(ctx, key, sealed)
}

// putAgain is for a piece that another leader may have written. It keeps the stored bytes if they say the same,
// since a ledger whose copy has others would report that the store had lost it.
func (r *Register) putAgain(ctx context.Context, key string, p piece) error {
	reading, cancel := context.WithTimeout(ctx, glanceTimeout)
	defer cancel()
	var stored json.RawMessage
	if sealed, err := r.read(reading, key); err == nil && r.vault.OpenJSON(bytes.NewReader(sealed), key, &stored) == nil {
		if text, err := json.Marshal(p); err == nil && bytes.Equal(text, stored) {
			return r.putSealed(ctx, key, sealed)
		}
	}
	return r.put(ctx, key, p)
}

func (r *Register) putSealed(ctx context.Context, key string, sealed []byte) error {
	ctx, cancel := headway.Within(ctx, writeTimeout)
	defer cancel()
	return r.store.Put(ctx, key, bytes.NewReader(sealed), int64(len(sealed)))
}

// Prune removes this incarnation's pieces that come before a whole one, which has been saved at a version.
func (r *Register) Prune(ctx context.Context, whole uint64) error {
	ctx, cancel := headway.Within(ctx, bulkTimeout)
	defer cancel()
	spans, err := r.spans(ctx, r.own)
	kept, _ := spanOf(r.key(0, whole))
	r.whole.Store(&kept)
	for _, s := range spans {
		if err == nil && r.Pruned(s.key) {
			err = r.store.Delete(ctx, s.key)
		}
	}
	return err
}

// Pruned reports whether a key is that of a piece which this ledger's last Prune was to remove.
func (r *Register) Pruned(key string) bool {
	kept := r.whole.Load()
	return kept != nil && kept.replaces(key)
}

// Replaced returns those of some keys that Prune removes for a whole piece among them.
func Replaced(keys []string) map[string]bool {
	replaced := map[string]bool{}
	for _, whole := range spansOf(keys) {
		if whole.from == 0 && strings.HasPrefix(whole.key, "register/") {
			for _, key := range keys {
				replaced[key] = replaced[key] || whole.replaces(key)
			}
		}
	}
	return replaced
}

// replaces is for a whole piece.
func (s span) replaces(key string) bool {
	if !strings.HasPrefix(key, s.incarnation+"/"+pieceName) {
		return false
	}
	other, ok := spanOf(key)
	return ok && other.compare(s) < 0
}

// Earlier yields the facts of the other incarnations, the latest first and a piece at a time, and stops after an error.
// It yields only an error if the store lacks any that is expected.
func (r *Register) Earlier(ctx context.Context, expected directory.Expected) iter.Seq2[[]directory.Fact, error] {
	return func(yield func([]directory.Fact, error) bool) {
		var tagsEnded uint64
		spans, err := r.checked(ctx, expected)
		if err == nil {
			tagsEnded, err = r.tagsEndedAt(ctx)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		var unnumbered census
		var stale map[directory.Matter]uint64
		spare := superseded(spans)
		for i, s := range spans {
			facts, err := r.load(ctx, s.key, spare[path.Base(s.incarnation)])
			if errors.Is(err, errDamaged) && s.lived && expected.Brought.Covers(s.to) {
				facts, err = []directory.Fact{{History: &expected.Brought.History}}, nil
			}
			if err == nil && s.returned && (i == 0 || spans[i-1].incarnation != s.incarnation) {
				stale, err = r.staleRulings(ctx, spans, s.incarnation)
			}
			for at, fact := range facts {
				if fact.Job != nil {
					facts[at].Written = s.to
				}
				if fact.ForgetTagsBefore(tagsEnded); s.returned {
					fact.Postdate(expected.Life, stale)
				} else if spans[0].returned {
					fact.ForgetAttendance()
				}
			}
			if s.life < 0 {
				unnumbered.void = s.returned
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
