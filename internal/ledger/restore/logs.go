package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"capline/internal/base/blob"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
	"capline/internal/migrate"
	"capline/internal/proto/ident"
)

// A Log is one incarnation's directory, as far as a store has it.
type Log struct {
	*directory.State
	Marks  replica.Marks
	Stored replica.Stored
}

func readDirectory(ctx context.Context, from blob.Reader, marks replica.Marks) (Log, error) {
	state := migrate.NewDirectory()
	stored, err := replica.ReadStored(ctx, from, marks, directoryGroup, state)
	return Log{state.State, marks, stored}, err
}

// Logs are those of a cluster's incarnations, the latest first.
type Logs []Log

// ReadLogs reads every directory that a store, or a copy of one, has of a cluster, but for the incarnation that is named.
// It writes nothing. A directory that was restored and never opened is among them, and has decided nothing.
func ReadLogs(ctx context.Context, from blob.Reader, vault *custody.Vault, except string) (Logs, error) {
	marks := Marks(nil, vault)
	names, err := replica.StoredGroups(ctx, from, path.Dir(marks.Name))
	if err != nil {
		return nil, err
	}
	var logs Logs
	for marks.Name = range names {
		if marks.Name == except {
			continue
		}
		log, err := readDirectory(ctx, from, marks)
		if errors.Is(err, replica.ErrNoChain) {
			continue
		} else if err != nil {
			return nil, err
		}
		logs = append(logs, log)
	}
	slices.SortFunc(logs, func(a, b Log) int { return cmp.Compare(b.Version(), a.Version()) })
	return logs, nil
}

// Opened leaves out those that never took a call.
func (logs Logs) Opened() Logs {
	return slices.DeleteFunc(slices.Clone(logs), func(log Log) bool { return !log.HasBegun() || log.AwaitsRegister() })
}

// lossRemedy ends the words for a store that lacks decisions.
const lossRemedy = "put it back, or restore again with --register-lost, which assumes the worst"

// check finds logs that have a hole, or that end before a version which is known to have been stored.
func (logs Logs) check(reached uint64) error {
	switch latest := logs[0]; {
	case !latest.Stored.Whole():
		return fmt.Errorf("the blob store has lost the end of the directory's log under logs/%s, or its mark %q: %s", latest.Marks.Name, latest.Stored.Damage, lossRemedy)
	case latest.Version() < reached:
		return fmt.Errorf("the directory's log under logs/%s is missing from the blob store, or is older than the backup: %s", path.Dir(latest.Marks.Name), lossRemedy)
	}
	return nil
}

// ErrOldCopy reports a store that is behind the cluster's witness.
var ErrOldCopy = errors.New("the witness shows that the cluster has confirmed more than this blob store has, so the store is an old copy. " +
	"If the cluster still has its own, do not restore it: `capline verify` checks a backup. If that is lost for good, restore with --register-lost, which assumes the worst")

// Witnessed is how far a witness has seen each incarnation's directory.
type Witnessed map[string]sighting

type sighting struct {
	replica.Point
	// ended tells that a later incarnation has taken over, and may have deleted this one's log.
	ended bool
	// doubted tells that the witness was given this mark by ledgers that could not prove it.
	doubted bool
}

// AskWitness asks about the incarnations that the store has heard of, and the vault's own, but for the one that is named.
// It must come before ReadLogs, since a cluster that runs may commit between the two.
func AskWitness(ctx context.Context, store blob.Store, witness replica.Witness, vault *custody.Vault, except string) (Witnessed, error) {
	if witness.Store == nil {
		return nil, nil
	}
	marks := Marks(store, vault)
	marks.Witness = witness
	names, err := replica.MarkedGroups(ctx, store, path.Dir(marks.Name))
	if err != nil {
		return nil, err
	}
	names[marks.Name] = nil
	delete(names, except)
	seen := Witnessed{}
	for marks.Name = range names {
		if seen[marks.Name], err = sight(ctx, marks); err != nil {
			return nil, err
		}
	}
	return seen, nil
}

func sight(ctx context.Context, marks replica.Marks) (at sighting, err error) {
	at.Point, err = marks.AtWitness().Point(ctx, directoryGroup)
	if at.ended = errors.Is(err, replica.ErrRetired); err == nil || at.ended {
		at.doubted, err = marks.AtWitness().Doubted(ctx, directoryGroup)
	}
	// One that ended while the cluster was without this witness has its tombstone only in the store. The witness cannot vouch for its end.
	if !at.ended && (err == nil || errors.Is(err, replica.ErrReleased)) {
		if last, failure := marks.Point(ctx, directoryGroup); errors.Is(failure, replica.ErrRetired) && last.Index >= at.Index {
			return sighting{at.Point, true, at.doubted || err != nil}, nil
		}
	}
	if err != nil && !errors.Is(err, replica.ErrRetired) {
		return at, fmt.Errorf("the witness cannot be read: %w", err)
	}
	return at, nil
}

// Check returns ErrOldCopy if the logs lack something that the witness has seen.
func (seen Witnessed) Check(logs Logs) error {
	for name, at := range seen {
		i := slices.IndexFunc(logs, func(log Log) bool { return log.Marks.Name == name })
		if i < 0 && (at.ended || at.Index == 0) || at.ended && logs.haveSettled(name) {
			continue
		}
		// An incarnation is ended in its store before it is at the witness.
		if i < 0 || logs[i].Stored.Point.Index < at.Index || at.ended && !logs[i].Stored.Retired {
			return ErrOldCopy
		}
	}
	return nil
}

// haveSettled reports whether a later incarnation has ended this one and opened. It has then taken in all of its log, or written off the rest.
func (logs Logs) haveSettled(name string) bool {
	return slices.ContainsFunc(logs.Opened(), func(later Log) bool {
		return slices.ContainsFunc(later.EndedIncarnations(), func(id ident.Hash) bool { return id.String() == path.Base(name) })
	})
}

// proves reports whether a log that has passed the Check has all that its cluster ever confirmed.
// That cluster must itself have been sure that it had lost nothing. A doubt is in its marks before it is in its log.
func (seen Witnessed) proves(log Log) bool {
	at := seen[log.Marks.Name]
	return at.Index > 0 && !at.doubted && !log.Stored.Doubted &&
		log.Inquest().Needed == 0 && !log.Doubt().Open() && !log.IsCold() && !log.Proving.Owed()
}
