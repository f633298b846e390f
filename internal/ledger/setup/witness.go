package setup

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/replica"
	"capline/internal/proto/ident"
)

// The choice of a witness must change while the witness is down, and so while no log commits. It is therefore in no log.
// The config has the first, and each data folder and the blob store keep the latest. The highest number wins, and heals the others.
// A ledger that has missed one cannot lead, since the marks carry the number. If all these go back together, the witness
// that they name has been told that it was left, and stops them. journal/witness-choice.md has the reasons.

// NoWitness is the operator's word for doing without one.
const NoWitness = "none"

const witnessFormat = "capline-witness/1"

// ErrOtherChoice reports that the witness was changed since a choice was read.
var ErrOtherChoice = errors.New("another change of the witness came first: see `capline cluster status`, and repeat yours if need be")

// A WitnessChoice is the operator's. The zero value means that there has been none.
type WitnessChoice struct {
	// Number rises with every change.
	Number uint32 `json:"number"`
	// Location is empty if the cluster has no witness.
	Location string `json:"location,omitempty"`
	// Forced tells that the witness before could not be read.
	Forced bool `json:"forced,omitempty"`
	// Unread and Earlier are as in replica.Witness.
	Unread  uint32   `json:"unread,omitempty"`
	Earlier []uint32 `json:"earlier,omitempty"`
	// Former has the earlier witnesses that have yet to be told that they were left. It is never changed in place.
	Former []WitnessChoice `json:"former,omitempty"`
}

// mostFormer bounds the witnesses that died unreleased and are still tried.
const mostFormer = 4

// Supersedes reports whether w is news to one who has the other.
func (w WitnessChoice) Supersedes(other WitnessChoice) bool {
	return w.Number > other.Number || w.Number == other.Number && len(w.Former) < len(other.Former)
}

// Next returns the choice of another location. Its number is no lower than least, which a clock gives,
// so that a cluster that was rolled back does not give one number two meanings.
func (w WitnessChoice) Next(location string, least uint32) WitnessChoice {
	former := slices.Clone(w.Former)
	if w.Location != "" {
		former = append(former, WitnessChoice{Number: w.Number, Location: w.Location})
	}
	former = slices.DeleteFunc(former, func(f WitnessChoice) bool { return isSamePlace(f.Location, location) })
	return WitnessChoice{
		Number: max(w.Number+1, least), Location: location, Unread: w.Unread, Earlier: append(slices.Clip(w.Earlier), w.Number),
		Former: former[max(0, len(former)-mostFormer):],
	}
}

// Without returns the choice after a former witness has been released.
func (w WitnessChoice) Without(released WitnessChoice) WitnessChoice {
	w.Former = slices.DeleteFunc(slices.Clone(w.Former), func(f WitnessChoice) bool { return f.Number == released.Number })
	return w
}

// Open returns the setting for a ledger's replicas. It makes no request.
func (w WitnessChoice) Open(open func(location string) (blob.Store, error)) (setting replica.Witness, err error) {
	setting = replica.Witness{Number: w.Number, Forced: w.Forced, Unread: w.Unread, Earlier: w.Earlier}
	if w.Location == "" {
		return setting, nil
	}
	setting.Store, err = open(w.Location)
	if err != nil {
		return replica.Witness{}, fmt.Errorf("the witness: %w", err)
	}
	return setting, nil
}

// OpenWitness returns the store at a location. It makes no request.
func (c LedgerConfig) OpenWitness(location string) (blob.Store, error) {
	if c.Opener != nil {
		return c.Opener(location)
	}
	return blob.Open(location)
}

// A witnessRecord is a choice as a data folder or the blob store has it. Nobody but a ledger may take a cluster's witness away.
type witnessRecord struct {
	Format string        `json:"format"`
	Choice WitnessChoice `json:"choice"`
	MAC    ident.Hash    `json:"mac"`
}

func (c LedgerConfig) recordOf(w WitnessChoice) witnessRecord {
	key := c.Vault().Derive("witness")
	mac := hmac.New(sha256.New, key[:])
	mac.Write(must.Get(json.Marshal(w)))
	return witnessRecord{witnessFormat, w, ident.Hash(mac.Sum(nil))}
}

// choiceIn is zero if the record is not this cluster's.
func (c LedgerConfig) choiceIn(r witnessRecord) WitnessChoice {
	if genuine := c.recordOf(r.Choice).MAC; !hmac.Equal(genuine[:], r.MAC[:]) {
		return WitnessChoice{}
	}
	return r.Choice
}

func (c LedgerConfig) witnessPath() string { return filepath.Join(c.Data, "witness.json") }

// KeptWitness returns the later of the config's choice and the one that KeepWitness kept.
func (c LedgerConfig) KeptWitness() WitnessChoice {
	record, _ := readKept[witnessRecord](c.witnessPath(), witnessFormat)
	if kept := c.choiceIn(record); kept.Supersedes(c.Witness) {
		return kept
	}
	return c.Witness
}

// KeepWitness keeps a choice in the data folder.
func (c LedgerConfig) KeepWitness(w WitnessChoice) error { return keep(c.witnessPath(), c.recordOf(w)) }

// PostedWitness returns the blob store's choice. It is zero if that is missing or damaged, since the ledgers then post theirs again.
func (c LedgerConfig) PostedWitness(ctx context.Context, s *Store) (WitnessChoice, error) {
	return c.readChoice(ctx, s, s.key("witness"))
}

// WitnessIn is PostedWitness for any copy of the store.
func (c LedgerConfig) WitnessIn(ctx context.Context, copied blob.Reader) (WitnessChoice, error) {
	return c.readChoice(ctx, copied, GuardStore(nil, "", c.Vault().Root()).key("witness"))
}

func (c LedgerConfig) readChoice(ctx context.Context, s blob.Reader, key string) (WitnessChoice, error) {
	stored, err := s.Get(ctx, key)
	if errors.Is(err, blob.ErrNotFound) {
		return WitnessChoice{}, nil
	} else if err != nil {
		return WitnessChoice{}, err
	}
	defer func() { _ = stored.Close() }()
	var record witnessRecord
	text, err := io.ReadAll(io.LimitReader(stored, maxSignpost))
	if err != nil || decode(text, witnessFormat, &record) != nil {
		return WitnessChoice{}, err
	}
	return c.choiceIn(record), nil
}

// PostWitness has the blob store keep a choice.
func (c LedgerConfig) PostWitness(ctx context.Context, s *Store, w WitnessChoice) error {
	text := must.Get(json.Marshal(c.recordOf(w)))
	return s.Put(ctx, s.key("witness"), bytes.NewReader(text), int64(len(text)))
}

// DecideWitness offers the choice that follows another, and returns the first that was ever offered.
func (c LedgerConfig) DecideWitness(ctx context.Context, s *Store, after, offered WitnessChoice) (WitnessChoice, error) {
	key := s.key(fmt.Sprint("witness-after-", after.Number))
	err := s.Create(ctx, key, must.Get(json.Marshal(c.recordOf(offered))))
	if !errors.Is(err, blob.ErrExists) {
		return offered, err
	}
	decided, err := c.readChoice(ctx, s, key)
	if err == nil && decided.Number == 0 {
		err = fmt.Errorf("%s in the blob store is damaged: remove it, and repeat the command", key)
	}
	return decided, err
}

// CurrentWitness returns the setting that is in force, as far as the config, its data folder and the blob store tell.
func (c LedgerConfig) CurrentWitness(ctx context.Context, s *Store) (replica.Witness, error) {
	choice, err := c.CurrentChoice(ctx, s)
	if err != nil {
		return replica.Witness{}, err
	}
	return choice.Open(c.OpenWitness)
}

// CurrentChoice returns the choice behind that setting.
func (c LedgerConfig) CurrentChoice(ctx context.Context, s *Store) (WitnessChoice, error) {
	choice, err := c.PostedWitness(ctx, s)
	if kept := c.KeptWitness(); kept.Supersedes(choice) {
		choice = kept
	}
	return choice, err
}
