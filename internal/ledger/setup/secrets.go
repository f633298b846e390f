package setup

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"

	"capline/internal/ledger/custody"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

// ErrRotated reports a ledger's config whose secret the ledgers have left.
var ErrRotated = api.Errorf(api.Unauthorized, "the cluster's secret has been rotated since this config was made: give a present one")

// isLeftBehind reports whether no ledger answers a survey, and some have proved a later authority than the asker's.
func isLeftBehind(known layout.Health) bool {
	return !slices.ContainsFunc(known.Nodes, func(n layout.NodeHealth) bool { return n.Error == "" }) &&
		slices.ContainsFunc(known.Nodes, func(n layout.NodeHealth) bool { return strings.Contains(n.Error, new(pki.RotatedError).Error()) })
}

// Name is what the cluster goes by in the blob store.
func (c PlacerConfig) Name() pki.Root { return cmp.Or(c.Cluster, c.Root) }

func (c LedgerConfig) secrets() []ident.Hash { return append(slices.Clip(c.EarlierSecrets), c.Secret) }

// WithSecret returns the config after a rotation to that secret.
func (c LedgerConfig) WithSecret(next custody.Secret) LedgerConfig {
	c.Secret, c.EarlierSecrets = ident.Hash(next), c.secrets()
	return c
}

// Follows reports whether the config has another's secret, as its present one or an earlier.
func (c LedgerConfig) Follows(other LedgerConfig) bool {
	own, others := c.secrets(), other.secrets()
	return len(own) >= len(others) && slices.Equal(own[:len(others)], others)
}

// WriteCopy writes a config that is for safe keeping, commands and UseSecret.
func (c LedgerConfig) WriteCopy(path string) error {
	c.Format, c.Data, c.PlacerTokens = ledgerFormat, "data", nil
	return save(path, c)
}

// WritePlacer writes the config of a placer that has a token. Its addresses are those of one at addr.
func (c LedgerConfig) WritePlacer(path, addr string, secret api.Secret) error {
	return save(path, c.placerAt(addr, secret))
}

func (c LedgerConfig) placerAt(addr string, secret api.Secret) PlacerConfig {
	vault := c.Vault()
	config := PlacerConfig{
		Server: c.at(placerFormat, addr), Ledgers: c.Layout.Addrs(), Root: vault.Authority().Root(),
		Token: api.Token{Role: api.Placer, Secret: secret, Cluster: vault.Identity()}.Encode(), TicketKey: vault.TicketKey().Public().(ed25519.PublicKey),
	}
	if vault.Rotations() > 0 {
		config.Cluster, config.Rotations = vault.Root(), vault.Rotations()
	}
	return config
}

// UseSecret gives the server's config at path the keys of another of its kind, which a rotation wrote. All else in it stays as it is.
func UseSecret(path string, from []byte) error {
	var ledger LedgerConfig
	var placer PlacerConfig
	if decode(from, ledgerFormat, &ledger) == nil {
		return ledger.giveSecret(path)
	} else if decode(from, placerFormat, &placer) == nil {
		return placer.giveSecret(path)
	}
	return errors.New("the file is neither the ledger.json that `capline cluster rotate-secret` wrote, nor one from its placers/")
}

func (c LedgerConfig) giveSecret(path string) error {
	var own LedgerConfig
	path, err := load(path, ledgerFormat, &own)
	switch {
	case err != nil:
		return err
	case own.secrets()[0] != c.secrets()[0]:
		return fmt.Errorf("%s is of another cluster", path)
	case len(c.EarlierSecrets) == 0:
		return errors.New("the file has no new secret: give the ledger.json that `capline cluster rotate-secret` wrote")
	case !c.Follows(own):
		return fmt.Errorf("%s has a secret that the file lacks: give the one from the latest rotation", path)
	}
	// The data folder's and the store's records of the witness are under the earlier secret, and count no more.
	if c.Witness.Supersedes(own.Witness) || c.Secret != own.Secret {
		own.Witness = c.Witness
	}
	// An earlier release's placers have had accounts since before the rotation.
	own.Format, own.Secret, own.EarlierSecrets, own.PlacerTokens = ledgerFormat, c.Secret, c.EarlierSecrets, nil
	return save(path, own)
}

func (c PlacerConfig) giveSecret(path string) error {
	var own PlacerConfig
	path, err := load(path, placerFormat, &own)
	switch {
	case err != nil:
		return err
	case own.Name() != c.Name():
		return fmt.Errorf("%s is of another cluster", path)
	case c.Cluster == pki.Root{}:
		return errors.New("the file has no new keys: give one from the placers/ that `capline cluster rotate-secret` wrote")
	case c.Rotations < own.Rotations:
		return fmt.Errorf("%s has later keys than the file: give the one from the latest rotation", path)
	}
	own.Format, own.Root, own.Cluster, own.Rotations, own.Token, own.TicketKey = placerFormat, c.Root, c.Cluster, c.Rotations, c.Token, c.TicketKey
	return save(path, own)
}
