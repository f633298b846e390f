// Package register keeps the directory's accounts, decisions and jobs in the blob store, where they outlast the ledgers.
// A cluster that is restored from a backup learns from it what was decided after the backup.
//
// Each incarnation of a cluster writes pieces of its own, named register/CLUSTER/INCARNATION/v3-LIFE-TO-FROM. A piece has
// the facts of the versions after FROM up to TO, and one from zero is whole. Facts are committed before they are written,
// so a deposed leader's piece is as true as any.
//
// Earlier releases named theirs TO-FROM, and pass over other names. Those pieces are never touched, so an operator can go back.
package register

import (
	"bytes"
	"cmp"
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
	"time"

	"capline/internal/base/blob"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

const (
	format = "capline-register/3"
	// secondFormat has no lists or owners' numbers, and firstFormat no jobs or quotas either.
	secondFormat = "capline-register/2"
	firstFormat  = "capline-register/1"

	// A piece may take writeTimeout to store, and a second more for each slowestRate bytes.
	writeTimeout = 10 * time.Second
	slowestRate  = 256 << 10
	// bulkTimeout bounds a listing, a pruning, or the reading of one piece.
	bulkTimeout = 5 * time.Minute
)

// A Register is one cluster's, as one of its incarnations writes it.
type Register struct {
	store blob.Store
	vault *custody.Vault
	// all is the prefix of every incarnation's pieces, and own that of this one's.
	all, own string
	annexes  string
	life     uint32
}

type piece struct {
	Format string           `json:"format"`
	Facts  []directory.Fact `json:"facts"`
}

// New returns the register of the vault's cluster. Clusters may share a store.
func New(store blob.Store, vault *custody.Vault) *Register {
	cluster := ident.Hash(vault.Root()).String() + "/"
	all := "register/" + cluster
	return &Register{store: store, vault: vault, all: all, own: all + vault.Incarnation().String() + "/", annexes: "archives/owners/" + cluster}
}

// Begin returns the register to write to, for a directory that is in that life.
//
// It leaves a piece after a gap, for earlier releases to find. They cannot read what follows, and so must not
// take their part of the register for the whole: they would allow a rerun without the charges of those since.
func (r *Register) Begin(ctx context.Context, life uint32) (*Register, error) {
	begun := *r
	begun.life = life
	return &begun, r.put(ctx, fmt.Sprintf("%s%020d-%020[2]d", r.own, gapAt), piece{Format: secondFormat})
}

const gapAt uint64 = math.MaxUint64

// key sorts pieces by their last version, and a whole one before others of that version.
func (r *Register) key(from, to uint64) string {
	return fmt.Sprintf("%s%d-%020d-%020d", r.own+pieceName, r.life, to, from)
}

const pieceName = "v3-"

// Save stores the facts of the versions after from, up to to.
func (r *Register) Save(ctx context.Context, from, to uint64, facts []directory.Fact) error {
	return r.put(ctx, r.key(from, to), piece{format, facts})
}

func (r *Register) put(ctx context.Context, key string, p piece) error {
	var sealed bytes.Buffer
	w, err := r.vault.SealArchive(&sealed, key)
	if err == nil {
		err = errors.Join(json.NewEncoder(w).Encode(p), w.Close())
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout+time.Duration(sealed.Len()/slowestRate)*time.Second)
	defer cancel()
	return r.store.Put(ctx, key, &sealed, int64(sealed.Len()))
}

// Prune removes this incarnation's pieces that come before a whole one, which has been saved at a version.
func (r *Register) Prune(ctx context.Context, whole uint64) error {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	keys, err := r.list(ctx, r.own)
	for _, key := range keys {
		if err == nil && strings.HasPrefix(key, r.own+pieceName) && key < r.key(0, whole) {
			err = r.store.Delete(ctx, key)
		}
	}
	return err
}

// LastLife returns the latest life of another incarnation.
func (r *Register) LastLife(ctx context.Context) (uint32, error) {
	spans, err := r.others(ctx)
	if len(spans) == 0 {
		return 0, err
	}
	return uint32(max(0, spans[0].life)), err
}

// others returns the other incarnations' current pieces, those of the latest life first.
func (r *Register) others(ctx context.Context) ([]span, error) {
	keys, err := r.list(ctx, r.all)
	spans := current(slices.DeleteFunc(keys, func(key string) bool { return strings.HasPrefix(key, r.own) }))
	slices.SortStableFunc(spans, func(a, b span) int { return cmp.Compare(b.life, a.life) })
	return spans, err
}

// Earlier yields the facts of the other incarnations, the latest first and a piece at a time, and stops after an error.
// It yields only an error if the store lacks any that is expected.
func (r *Register) Earlier(ctx context.Context, expected directory.Expected) iter.Seq2[[]directory.Fact, error] {
	return func(yield func([]directory.Fact, error) bool) {
		spans, err := r.others(ctx)
		if err == nil && !expected.Waived {
			err = r.checkComplete(spans, expected.Version)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		var unnumbered census
		for i, s := range spans {
			facts, err := r.load(ctx, s.key)
			if s.life < 0 {
				if unnumbered.add(facts); i+1 == len(spans) || spans[i+1].incarnation != s.incarnation {
					facts, unnumbered = append(facts, unnumbered.facts()...), census{}
				}
			}
			if !yield(facts, err) || err != nil {
				return
			}
		}
		r.annexed(ctx, yield)
	}
}

// A span is what a piece's key says of it.
type span struct {
	key, incarnation string
	// life is -1 for an earlier release's piece.
	life     int64
	from, to uint64
}

func spanOf(key string) (s span, ok bool) {
	s = span{key: key, incarnation: path.Dir(key)}
	_, err := fmt.Sscanf(path.Base(key), pieceName+"%d-%d-%d", &s.life, &s.to, &s.from)
	if err != nil {
		s.life = -1
		_, err = fmt.Sscanf(path.Base(key), "%d-%d", &s.to, &s.from)
	}
	return s, err == nil && s.to != gapAt
}

// current keeps, of keys in order, each incarnation's last whole piece and those after it. The rest may be pruned at any time.
func current(keys []string) (kept []span) {
	for _, key := range keys {
		s, ok := spanOf(key)
		if !ok {
			continue
		}
		if s.from == 0 {
			kept = slices.DeleteFunc(kept, func(earlier span) bool { return earlier.incarnation == s.incarnation })
		}
		kept = append(kept, s)
	}
	return kept
}

// checkComplete finds a store that is empty, is an old copy, or has lost a piece other than the last.
func (r *Register) checkComplete(spans []span, expected uint64) error {
	const remedy = "put it back, or restore again with --register-lost"
	reach, furthest := map[string]uint64{}, uint64(0)
	for _, s := range spans {
		if s.from > reach[s.incarnation] {
			return fmt.Errorf("the piece before %s is missing from the blob store: %s", s.key, remedy)
		}
		reach[s.incarnation], furthest = s.to, max(furthest, s.to)
	}
	if furthest < expected {
		return fmt.Errorf("%s is missing from the blob store, or is older than the backup: %s", r.all, remedy)
	}
	return nil
}

func (r *Register) list(ctx context.Context, prefix string) (keys []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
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

func (r *Register) load(ctx context.Context, key string) ([]directory.Fact, error) {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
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
	var p piece
	switch err := r.open(sealed, key, &p); {
	case err != nil:
		return nil, fmt.Errorf("%s is damaged (%w): put it back in the blob store from a copy, or remove it and restore again with --register-lost", key, err)
	case p.Format != format && p.Format != secondFormat && p.Format != firstFormat:
		return nil, fmt.Errorf("%s has the format %.40q, and this release reads %q: upgrade the ledgers", key, p.Format, format)
	}
	return p.Facts, nil
}

func (r *Register) open(sealed []byte, key string, into *piece) error {
	plain, err := r.vault.OpenArchive(bytes.NewReader(sealed), key)
	if err != nil {
		return err
	}
	text, err := io.ReadAll(plain)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}
