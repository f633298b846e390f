package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/words"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/migrate"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// storePatience is how long a store that fails is asked again.
const storePatience = 30 * time.Second

var errOldCopy = api.Errorf(api.Refused, "nothing was written, since %v", restore.ErrOldCopy)

var errLaterKey = api.Errorf(api.Refused, "nothing was written, since the cluster's logs are from a later release, or from after its secret was rotated: use that release, and a present config")

// A source is the latest state of a cluster that a restore has found: a backup's, or that of the logs in a store.
type source struct {
	directory *directory.State
	taken     time.Time
	// backup is nil if none was given, and logs if the directory is the backup's.
	backup *folder
	logs   *storedLogs
	// backedUp has the backup's shards, while the directory is of their incarnation.
	backedUp map[ident.Shard]restore.Shard
	// upgraded is set by a shard that has left the first rules, which it does only once no ledger runs the first release.
	upgraded bool
	// witness is zero if the cluster has none, or the operator has said that history is lost.
	witness replica.Witness
	// choice is the last choice of a witness that the backup or the copy has.
	choice setup.WitnessChoice
	// unread says what was passed over.
	unread []string
}

// storedLogs are one incarnation's.
type storedLogs struct {
	in    blob.Reader
	marks replica.Marks
}

// readSource loads the directory from a backup, or from a store or a copy of one. It reads nothing else.
func readSource(ctx context.Context, from string, config setup.LedgerConfig) (*source, error) {
	if _, err := os.Stat(filepath.Join(from, labelName)); err == nil {
		return readBackup(from, config)
	}
	store, err := blob.OpenReader(from)
	if err != nil {
		return nil, invalid(fmt.Errorf("%s is not a folder that `capline backup` wrote, nor a blob store: %w", from, err))
	}
	logs, err := restore.ReadLogs(ctx, store, config.Vault(), "")
	if errors.Is(err, replica.ErrLaterKey) {
		return nil, errLaterKey
	} else if err != nil {
		return nil, api.Errorf(api.Unavailable, "%s cannot be read: %v", from, err)
	}
	if logs = logs.Opened(); len(logs) == 0 {
		return nil, invalid(fmt.Errorf("%s is not a folder that `capline backup` wrote, nor a blob store with this cluster's logs", from))
	}
	s := &source{directory: logs[0].State}
	s.adopt(store, logs[0])
	if s.choice, err = config.WitnessIn(ctx, store); err != nil {
		return nil, api.Errorf(api.Unavailable, "%s cannot be read: %v", from, err)
	}
	return s, nil
}

func readBackup(from string, config setup.LedgerConfig) (*source, error) {
	f, err := open(from, config.Vault())
	if err != nil {
		return nil, invalid(err)
	}
	s := &source{directory: directory.New(), taken: f.Taken, backup: &f, backedUp: map[ident.Shard]restore.Shard{}}
	if err := cmp.Or(f.load(layout.Directory, s.directory.Restore), f.checkCopies()); err != nil {
		return nil, err
	}
	if _, err := f.placers(); err != nil {
		return nil, err
	}
	if s.choice, err = f.witness(); err != nil {
		return nil, err
	}
	if missing, err := f.missingFiles(); err != nil {
		return nil, err
	} else if len(missing) > 0 {
		s.unread = append(s.unread, fmt.Sprintf("The backup has lost %s, such as %s. Those hold its recent archives, its placers and its choice of a witness. "+
			"If the blob store is lost too, and they can be found, start nothing, and restore again.", words.Count(len(missing), "file"), missing[0]))
	}
	for _, group := range f.Groups {
		if len(s.directory.Layout().Members(group)) == 0 {
			return nil, fmt.Errorf("the backup has %s, which its directory does not know: use another backup", layout.GroupName(group))
		}
		if group == layout.Directory {
			continue
		}
		if err := s.loadBackedUp(group); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *source) adopt(store blob.Reader, log restore.Log) {
	if s.directory.LastInheriting() != log.LastInheriting() {
		s.backedUp = nil
	}
	s.directory = log.State
	s.logs = &storedLogs{store, log.Marks}
	s.taken = time.Now().UTC().Truncate(time.Second)
}

// catchUp goes on to the logs in the cluster's own store, if those have all that the source has.
func (s *source) catchUp(ctx context.Context, config setup.LedgerConfig, options Options) error {
	store, err := config.OpenStore()
	if err != nil {
		return err
	}
	store = cmp.Or(options.Store, store)
	var last error
	_ = blob.Patiently(ctx, storePatience, func() error { // The last try's own error says more than that time ran out.
		last = s.tryCatchingUp(ctx, config, store, options.RegisterLost)
		if errors.Is(last, replica.ErrLaterKey) { // No wait mends that.
			return nil
		}
		return last
	})
	switch {
	case last == nil:
		return nil
	case errors.Is(last, restore.ErrOldCopy) || errors.Is(last, replica.ErrReleased):
		return errOldCopy
	case errors.Is(last, replica.ErrLaterKey):
		return errLaterKey
	case errors.Is(last, setup.ErrStrangeStore) || options.RegisterLost:
		s.unread = append(s.unread, fmt.Sprintf("No later results were taken from the blob store's logs, since %v. If that can be mended, start nothing, and restore again.", last))
		return nil
	}
	return api.Errorf(api.Unavailable, "nothing was written, since the blob store may have later results, and cannot be read: %v. "+
		"Run this again once it answers, with the ledgers' credentials. If it is lost for good, pass --register-lost", last)
}

func (s *source) tryCatchingUp(ctx context.Context, config setup.LedgerConfig, store *setup.Store, waived bool) error {
	if err := store.Check(ctx); err != nil {
		return err
	}
	var seen restore.Witnessed
	if !waived {
		var err error
		s.witness, err = config.CurrentWitness(ctx, store)
		if err == nil {
			seen, err = restore.AskWitness(ctx, store, s.witness, config.Vault(), "")
		}
		if err != nil {
			return err
		}
	}
	logs, err := restore.ReadLogs(ctx, store, config.Vault(), "")
	if err = cmp.Or(err, seen.Check(logs)); err != nil {
		return err
	}
	for _, log := range logs.Opened() {
		if !log.Follows(s.directory) {
			continue
		}
		id, err := s.fullerJob(ctx, store, log.State)
		if err != nil {
			return err
		}
		if id == (ident.Job{}) {
			s.adopt(store, log)
			return nil
		}
		s.unread = append(s.unread, fmt.Sprintf("No later results were taken from logs/%s, since the backup has more of job %s than the blob store. "+
			"If that has lost the job's archive, and it can be put back, start nothing, and restore again.", log.Marks.Name, id))
		return nil
	}
	return nil
}

// fullerJob returns a job of which the backup has results that would be lost for a later directory, or zero.
// That is so if the store has lost its archive, or an earlier restore ended it with less.
func (s *source) fullerJob(ctx context.Context, store blob.Reader, later *directory.State) (none ident.Job, _ error) {
	for _, shard := range s.backedUp {
		for _, j := range shard.Kernel.Jobs() {
			id := j.Order().ID
			now, _ := later.Job(id)
			switch archive := now.Archive; {
			case now.Place.Gone():
			case archive == nil && later.LastInheriting() != s.directory.LastInheriting():
				return id, nil
			case archive == nil:
			case archive.Work != 0 && archive.Work < restore.WorkOf(j):
				return id, nil
			default:
				info, err := store.Stat(ctx, archive.Key)
				if errors.Is(err, blob.ErrNotFound) || err == nil && info.Size != archive.Bytes {
					return id, nil
				} else if err != nil {
					return none, err
				}
			}
		}
	}
	return none, nil
}

func (s *source) loadBackedUp(group ident.Shard) error {
	shard := restore.NewShard()
	if err := s.backup.load(group, shard.Restore); err != nil {
		return err
	}
	s.upgraded = s.upgraded || !shard.OfFirstRelease()
	shard.Convert()
	s.backedUp[group] = shard
	return nil
}

// loadShards returns the furthest copy of each shard that has one. It leaves a directory that was read after all of them.
func (s *source) loadShards(ctx context.Context) (map[ident.Shard]restore.Shard, error) {
	if s.logs == nil {
		return s.backedUp, nil
	}
	s.upgraded = true
	shards := map[ident.Shard]restore.Shard{}
	maps.Copy(shards, s.backedUp)
	for _, group := range s.directory.Layout().ReadyShards() {
		shard, found, err := readLog(ctx, s, group, restore.NewShard)
		if err != nil {
			return nil, err
		}
		shard.Convert()
		if other, has := s.backedUp[group]; found && (!has || !shard.IsBehind(other)) {
			shards[group] = shard
		}
	}
	latest, found, err := readLog(ctx, s, layout.Directory, migrate.NewDirectory)
	if found && latest.Version() >= s.directory.Version() {
		s.directory = latest.State
	}
	for group, shard := range s.backedUp {
		if shards[group].AheadOf(s.directory) { // The store has lost the end of the directory's log.
			s.directory.Do(directory.Command{Rollback: new(struct{})})
			shards[group] = shard
		}
	}
	return shards, err
}

// readLog replays a group's newest whole chain, and notes one that falls short of its mark.
func readLog[T any, M replica.Machine[T]](ctx context.Context, s *source, group ident.Shard, empty func() M) (state M, found bool, _ error) {
	var stored replica.Stored
	var seen replica.Point
	var last error
	_ = blob.Patiently(ctx, storePatience, func() error {
		if seen, last = s.witnessed(ctx, group); last != nil {
			return last
		}
		state = empty()
		stored, last = replica.ReadStored(ctx, s.logs.in, s.logs.marks, replica.GroupID(group), state)
		return last
	})
	switch {
	case errors.Is(last, replica.ErrNoChain):
		s.unread = append(s.unread, fmt.Sprintf("The blob store has no log of %s.", layout.GroupName(group)))
		return empty(), false, nil
	case last != nil:
		return state, false, api.Errorf(api.Unavailable, "the log of %s cannot be read: %v", layout.GroupName(group), last)
	case !stored.Whole():
		s.unread = append(s.unread, fmt.Sprintf("The blob store has lost the end of the log of %s, or its mark. What comes before that was read. %q", layout.GroupName(group), stored.Damage))
	case stored.Point.Index < seen.Index: // Its mark has gone back too.
		return state, false, errOldCopy
	}
	return state, true, nil
}

// witnessed is how far the witness has seen a group's log. It must be asked before the store, since a cluster that runs may commit between the two.
func (s *source) witnessed(ctx context.Context, group ident.Shard) (replica.Point, error) {
	if s.witness.Store == nil {
		return replica.Point{}, nil
	}
	marks := s.logs.marks
	marks.Witness = s.witness
	point, err := marks.AtWitness().Point(ctx, replica.GroupID(group))
	if errors.Is(err, replica.ErrRetired) {
		err = nil
	}
	return point, err
}

// origin names what is restored.
func (s *source) origin() string {
	if s.logs != nil {
		return restore.FromLogs
	}
	return s.taken.Format(time.RFC3339)
}
