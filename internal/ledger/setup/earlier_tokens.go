package setup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

// Up to release 73d01d6, placers' tokens were in the ledgers' configs. That release recorded each edit of them in the blob
// store, since a config may be an old copy. This file reads those records, once, so that the tokens can become accounts.

const tokenRulingFormat = "capline-placer-tokens/1"

// A tokenRuling is one state of the tokens. The last by number was in force.
type tokenRuling struct {
	Number uint64 `json:"number"`
	directory.AdoptPlacers
	// Whole is set if Withdrawn goes back to the cluster's founding. A token that it has never heard of is then a later one.
	Whole bool `json:"whole,omitempty"`
}

// A tokenNote is in a data folder. It has the config's tokens at the ledger's last start, and the last ruling that it read.
type tokenNote struct {
	Configured []ident.Hash `json:"configured"`
	Ruling     tokenRuling  `json:"ruling"`
}

// EarlierPlacers returns the tokens that an earlier release accepted, and those that it had shut out.
func (c LedgerConfig) EarlierPlacers(ctx context.Context, store *Store) (directory.AdoptPlacers, error) {
	ruling, err := c.lastRuling(ctx, store)
	if err != nil {
		return directory.AdoptPlacers{}, err
	}
	var note tokenNote
	if text, err := os.ReadFile(filepath.Join(c.Data, "placer-tokens.json")); err != nil || json.Unmarshal(text, &note) != nil {
		note = tokenNote{}
	}
	if note.Ruling.Number > ruling.Number { // The store has lost it.
		ruling = note.Ruling
	}
	tokens := ruling.with(c.PlacerTokens, note.Configured)
	if len(tokens.Accepted) == 0 {
		return tokens, errors.New("neither the blob store nor this config has one: put the SHA-256 of a placer's token under placer_token_hashes")
	}
	return tokens, nil
}

// with lets a config count only where it is known to be later than the ruling.
func (r tokenRuling) with(config, atLastStart []ident.Hash) directory.AdoptPlacers {
	unheard := without(config, slices.Concat(r.Accepted, r.Withdrawn))
	var added, removed []ident.Hash
	switch oldCopy := len(unheard) == 0 && len(without(config, r.Withdrawn)) < len(config); {
	case oldCopy || len(config) == 0:
	case r.Number > 0 && atLastStart != nil && !slices.Equal(config, atLastStart):
		added, removed = without(unheard, atLastStart), without(atLastStart, config)
	case r.Number == 0 || r.Whole && len(unheard) > 0:
		added, removed = unheard, without(r.Accepted, config)
	}
	return directory.AdoptPlacers{Accepted: slices.Concat(without(r.Accepted, removed), added), Withdrawn: slices.Concat(r.Withdrawn, removed)}
}

func without(all, some []ident.Hash) []ident.Hash {
	return slices.DeleteFunc(slices.Clone(all), func(hash ident.Hash) bool { return slices.Contains(some, hash) })
}

func (c LedgerConfig) lastRuling(ctx context.Context, store *Store) (ruling tokenRuling, _ error) {
	var key string
	for info, err := range store.List(ctx, store.key("placer-tokens")) {
		if err != nil {
			return ruling, err
		}
		key = max(key, info.Key)
	}
	if key == "" {
		return ruling, nil
	}
	stored, err := store.Get(ctx, key)
	if err != nil {
		return ruling, err
	}
	defer func() { _ = stored.Close() }()
	if err := c.Vault().OpenJSON(stored, tokenRulingFormat+" "+key, &ruling); err != nil {
		return ruling, fmt.Errorf("cannot read %s (%w): if it is damaged, put it back from a copy, or remove it and its folder", key, err)
	}
	return ruling, nil
}
