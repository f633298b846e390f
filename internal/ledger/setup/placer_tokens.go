package setup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
)

// The operator changes placers' tokens in the ledgers' configs, but a config may be an old copy. So the blob store keeps the
// tokens in force, and a config counts only when it has been edited since its ledger last started.

const (
	placerTokensFormat = "capline-placer-tokens/1"
	// The store is asked at most so often, since anybody may try a token.
	tokensFreshFor = time.Second
	// A placer waits tokensTimeout for a reading, which goes on for slowestTokens so that its next try finds it done.
	tokensTimeout, slowestTokens = 2 * time.Second, 30 * time.Second
)

// A tokenRuling is one state of the placers' tokens. Each is a blob of its own, and the last by number is in force.
type tokenRuling struct {
	Number   uint64       `json:"number"`
	Accepted []ident.Hash `json:"accepted"`
	// Withdrawn tokens are never accepted again.
	Withdrawn []ident.Hash `json:"withdrawn,omitempty"`
	// Whole is set if Withdrawn goes back to the cluster's founding, and not just to its upgrade.
	Whole bool `json:"whole,omitempty"`
	// By is the incarnation that stored it.
	By ident.Hash `json:"by,omitzero"`
}

// after returns the ruling that an edited config makes. One that brings a withdrawn token and no new one is an old copy.
func (r tokenRuling) after(config []ident.Hash) tokenRuling {
	accepted := without(config, r.Withdrawn)
	added, withdrawn := without(accepted, r.Accepted), without(r.Accepted, accepted)
	if len(added) == 0 && (len(withdrawn) == 0 || len(accepted) < len(config)) {
		return r
	}
	return tokenRuling{Number: r.Number + 1, Accepted: accepted, Withdrawn: slices.Concat(r.Withdrawn, withdrawn), Whole: r.Whole}
}

// strange reports whether a config has a token that the ruling has never heard of. If the ruling is Whole, the config
// is the newer, and the store an old copy. Otherwise the config may as well be from before the upgrade.
func (r tokenRuling) strange(config []ident.Hash) bool {
	return len(without(config, slices.Concat(r.Accepted, r.Withdrawn))) > 0
}

func without(all, some []ident.Hash) []ident.Hash {
	return slices.DeleteFunc(slices.Clone(all), func(hash ident.Hash) bool { return slices.Contains(some, hash) })
}

// A tokenNote is what a data folder knows, for when the store is down.
type tokenNote struct {
	Format string `json:"format"`
	// Configured is what the config had when it was last taken into account.
	Configured []ident.Hash `json:"configured"`
	// InForce is what was accepted then, and so is older than any edit since.
	InForce []ident.Hash `json:"in_force,omitempty"`
	Ruling  tokenRuling  `json:"ruling"`
	// Founding is set if the ledger first started as one of a new cluster.
	Founding bool `json:"founding,omitempty"`
}

// edit returns the ruling that a config makes of another. An edit waits for its ledger's restart, so one that brings no
// new token may be older than tokens that have come since the last start, and leaves those alone.
func (n tokenNote) edit(r tokenRuling, config []ident.Hash) tokenRuling {
	if n.InForce != nil && !r.strange(config) {
		config = slices.Concat(config, without(r.Accepted, slices.Concat(config, n.Configured, n.InForce)))
	}
	return r.after(config)
}

func (c LedgerConfig) tokenNotePath() string { return filepath.Join(c.Data, "placer-tokens.json") }

// noteUnedited keeps a config that was made from a copy from passing for an edit.
func (c LedgerConfig) noteUnedited() error {
	return save(c.tokenNotePath(), tokenNote{Format: placerTokensFormat, Configured: c.PlacerTokens})
}

// PlacerTokens tells a ledger which tokens get a placer's certificate.
type PlacerTokens struct {
	// AskPeers may be set before the first call.
	AskPeers AskPeers

	config LedgerConfig
	store  *Store

	note    atomic.Pointer[tokenNote]
	reading singleflight.Group
	// readAt is when the store was last asked, and failure what came of that.
	readAt  time.Time
	failure error
	// started is set once this start has noted the tokens in force.
	started bool
	// damaged is set if the folder has a note that is of no use. Only a missing one is the sign of an earlier release.
	damaged bool
}

// OpenPlacerTokens must come before ProveStore.
func (c LedgerConfig) OpenPlacerTokens(store *Store) (*PlacerTokens, error) {
	t, note := &PlacerTokens{config: c, store: store}, new(tokenNote)
	t.note.Store(note)
	state, _ := os.ReadFile(c.storeStatePath())
	text, err := os.ReadFile(c.tokenNotePath())
	if err == nil && decode(text, placerTokensFormat, note) == nil {
		note.Founding = note.Founding || string(state) == storeNew
		return t, nil
	}
	*note, t.damaged = tokenNote{Format: placerTokensFormat}, !errors.Is(err, os.ErrNotExist)
	if string(state) == storeProved {
		return t, nil // Unless the note is damaged, an earlier release ran here, and went by this config.
	}
	note.Configured = c.PlacerTokens
	return t, c.noteUnedited()
}

func (t *PlacerTokens) editedSince(note tokenNote) bool {
	return !slices.Equal(t.config.PlacerTokens, note.Configured)
}

// Accepted returns the hashes of the tokens in force. While the store fails, those are the last that the ledger knew,
// less any that another ledger knows to have been withdrawn since.
func (t *PlacerTokens) Accepted(ctx context.Context) ([]ident.Hash, error) {
	peers := t.peersRulings()
	note, err := t.refresh(ctx)
	accepted := note.Ruling.Accepted
	switch {
	case t.editedSince(note):
		accepted = note.edit(note.Ruling, t.config.PlacerTokens).Accepted
	case err != nil && note.Ruling.Number == 0:
		return nil, fmt.Errorf("the ledger has yet to read the placers' tokens from the blob store: %w", err)
	case note.Ruling.strange(t.config.PlacerTokens):
		// One of the two has a token that was shut out, so only those in both are safe.
		accepted = without(accepted, without(accepted, t.config.PlacerTokens))
	}
	if err != nil {
		accepted = without(accepted, note.Ruling.withdrawnAfter((<-peers).Val.([]tokenRuling)))
	}
	return accepted, nil
}

// Settle records an edit of the config in the store, and reports whether the config then has just the tokens in force.
func (t *PlacerTokens) Settle(ctx context.Context) (agrees bool, _ error) {
	note, err := t.refresh(ctx)
	configured, accepted := t.config.PlacerTokens, note.Ruling.Accepted
	return len(without(configured, accepted))+len(without(accepted, configured)) == 0, err
}

// refresh waits only so long for the store, since a hung mount ignores contexts.
func (t *PlacerTokens) refresh(ctx context.Context) (tokenNote, error) {
	ctx, cancel := context.WithTimeout(ctx, tokensTimeout)
	defer cancel()
	select {
	case done := <-t.reading.DoChan("", func() (any, error) { return nil, t.read() }):
		return *t.note.Load(), done.Err
	case <-ctx.Done():
		return *t.note.Load(), ctx.Err()
	}
}

func (t *PlacerTokens) read() error {
	if time.Since(t.readAt) < tokensFreshFor && !errors.Is(t.failure, ErrStrangeStore) {
		return t.failure
	}
	ctx, cancel := context.WithTimeout(context.Background(), slowestTokens)
	defer cancel()
	note := *t.note.Load()
	ruling, err := t.reconcile(ctx, note)
	for errors.Is(err, blob.ErrExists) {
		ruling, err = t.reconcile(ctx, note)
	}
	if err == nil && !t.started {
		note.InForce, t.started = ruling.Accepted, true
	}
	if err == nil && (t.editedSince(note) || ruling.Number != note.Ruling.Number || !slices.Equal(note.InForce, t.note.Load().InForce)) {
		note.Configured, note.Ruling = t.config.PlacerTokens, ruling
		t.note.Store(&note)
		err = save(t.config.tokenNotePath(), note)
	}
	t.readAt, t.failure = time.Now(), err
	return err
}

func (t *PlacerTokens) reconcile(ctx context.Context, note tokenNote) (tokenRuling, error) {
	stored, err := t.latest(ctx)
	if err != nil {
		return stored, err
	}
	if note.Configured == nil && stored.Number > 1 { // The config may be as old as the upgrade, which made the first ruling.
		first, err := t.rulingAt(ctx, t.keyOf(1))
		if err != nil && !errors.Is(err, blob.ErrNotFound) {
			return stored, err
		}
		if t.damaged || first.By == t.config.Incarnation { // Otherwise an earlier release has restored the cluster since, and gone by this config.
			note.InForce = first.Accepted
		}
	}
	ruling := stored
	if note.Ruling.Number > stored.Number { // The store has lost it.
		ruling = note.Ruling
	}
	if ruling.Number == 0 {
		ruling.Whole = note.Founding
	}
	if t.editedSince(note) || ruling.Number == 0 || ruling.Whole && ruling.strange(t.config.PlacerTokens) {
		ruling = note.edit(ruling, t.config.PlacerTokens)
	}
	if ruling.Number == stored.Number {
		return ruling, nil
	}
	ruling.By = t.config.Incarnation
	key := t.keyOf(ruling.Number)
	sealed, err := t.config.Vault().SealJSON(ruling, placerTokensFormat+" "+key)
	if err != nil {
		return ruling, err
	}
	return ruling, t.store.Create(ctx, key, sealed)
}

func (t *PlacerTokens) folder() string { return t.store.key("placer-tokens") }

func (t *PlacerTokens) keyOf(number uint64) string {
	return fmt.Sprintf("%s/%020d", t.folder(), number)
}

func (t *PlacerTokens) latest(ctx context.Context) (ruling tokenRuling, _ error) {
	var key string
	for info, err := range t.store.List(ctx, t.folder()) {
		if err != nil {
			return ruling, err
		}
		key = max(key, info.Key)
	}
	if key == "" {
		return ruling, nil
	}
	return t.rulingAt(ctx, key)
}

func (t *PlacerTokens) rulingAt(ctx context.Context, key string) (ruling tokenRuling, _ error) {
	stored, err := t.store.Get(ctx, key)
	if err != nil {
		return ruling, err
	}
	defer func() { _ = stored.Close() }()
	if err := t.config.Vault().OpenJSON(stored, placerTokensFormat+" "+key, &ruling); err != nil {
		return ruling, fmt.Errorf("cannot read %s (%w): if it is damaged, put it back from a copy, or remove it and its folder", key, err)
	}
	return ruling, nil
}
