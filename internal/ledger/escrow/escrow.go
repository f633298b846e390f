// Package escrow checks the blob store's word later. A store may confirm a write that a power cut then takes, so each
// blob that cannot be replaced also stays on the synced disks of as many ledgers as make a group's majority, in at least two zones.
// It leaves them once a read, Hold or more after its last write, finds it whole in the store. Until then it is written again whenever the store lacks it.
//
// Three rules keep that right with no log, no clock that two hosts share, and no record of deletions:
//
//   - A copy is made only of what the store has confirmed, so a copy never shows a write that did not happen.
//   - All values that are ever put under one key are as good as each other, so it is never wrong to write a copy back.
//   - Config.Unwanted is asked before a copy is written back. So a ledger that missed a deletion, even one on an
//     old disk, brings nothing back, and nor does one whose cluster has ended.
package escrow

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// Hold is how long after a write the store may still lose it.
const Hold = 10 * time.Minute

// Config is what a Store needs from its ledger.
type Config struct {
	Store blob.Store
	// Folders are the prefixes, each with its final slash, whose blobs are copied. They hold no cells.
	Folders []string
	// Bulk is a folder within those, whose blobs may come faster than any disk could keep them for Hold. It may be empty.
	Bulk string
	// Dir is for this ledger's copies alone.
	Dir string
	// ReleasesDir is for its notes of copies that have gone. It may be empty.
	ReleasesDir string

	Node    layout.NodeID
	Ledgers func() []layout.Node
	// Replicas is how many members a group has.
	Replicas func() int
	// Client reaches the other ledgers' Handlers.
	Client *http.Client
	// Unwanted returns those of the keys that have been deleted for good. Its answer must cover every deletion that was
	// decided before the call, and it must fail once the cluster's incarnation has ended.
	Unwanted func(ctx context.Context, keys []string) ([]string, error)
	// BeforeParts, if set, must succeed before the store is given a blob that it may take in parts.
	BeforeParts func(ctx context.Context, key string) error
	Logger      *slog.Logger
}

// A Store is a blob store whose last writes to some folders outlast its losing them.
type Store struct {
	blob.Store
	config Config
	shelf  *shelf
	// silent has the ledgers that let their last question run out of time.
	silent sync.Map
	// wake tells Run that a copy is in doubt.
	wake chan struct{}
	// hurried tells Run to compare copies with the other ledgers now.
	hurried atomic.Bool
	counted atomic.Pointer[count]
	// renewed tells Run that some holder of one of these copies has found its blob lost.
	renewed  atomic.Bool
	landings landings
	releases releases
	// open ends with Run, and with it the questions that nobody waits for.
	open  context.Context
	close context.CancelFunc
}

// Open takes up the copies that are on the disk. It makes no request.
func Open(config Config) (*Store, error) {
	shelf, err := openShelf(config.Dir, scope(config.Bulk), config.Logger)
	if err != nil {
		return nil, fmt.Errorf("cannot open this ledger's copies of recent blobs: %w", err)
	}
	s := &Store{Store: config.Store, config: config, shelf: shelf, wake: make(chan struct{}, 1)}
	s.counted.Store(new(count))
	s.landings.flights, s.landings.ended = map[*flight]string{}, map[scope]bool{}
	s.releases.dir, s.releases.bulk = config.ReleasesDir, scope(config.Bulk)
	shelf.onLoss = s.distrustDisk
	s.open, s.close = context.WithCancel(context.Background())
	return s, nil
}

// covers reports whether any key of a scope is copied.
func (s *Store) covers(within scope) bool {
	return slices.ContainsFunc(s.config.Folders, func(folder string) bool { return scope(folder).has(string(within)) || within.has(folder) })
}

// Put returns nil once the store and enough ledgers have the blob. It reads r at the speed of this ledger's disk, while that takes it.
func (s *Store) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	if !s.covers(scope(key)) {
		return s.Store.Put(ctx, key, r, size)
	}
	d, err := s.shelf.spool(ctx, key, r)
	if err != nil {
		return err
	}
	defer d.close()
	if size == blob.UnknownSize && d.refusal == nil {
		size = d.Size
	}
	if (size == blob.UnknownSize || size > blob.MaxWhole) && s.config.BeforeParts != nil {
		if err := s.config.BeforeParts(ctx, key); err != nil {
			return err
		}
	}
	if err := s.putInStore(ctx, key, d.reader(), size); err != nil {
		return err
	}
	return s.keep(ctx, d, s.stored(ctx, key))
}

// Create asks the ledgers first, since a store that has lost the first blob would take a second.
func (s *Store) Create(ctx context.Context, key string, data []byte) error {
	return s.create(ctx, key, data, "")
}

// create makes the copies from the intent that is named, if any is.
func (s *Store) create(ctx context.Context, key string, data []byte, intent string) error {
	if !s.covers(scope(key)) {
		return s.Store.Create(ctx, key, data)
	}
	if held := s.ask(ctx, look, scope(key)); len(held) > 0 {
		var err error
		if !s.suffice(holders(held)) { // The first call failed halfway, and its caller takes this one for success.
			err = s.keepAgain(ctx, held)
		}
		return cmp.Or(err, fmt.Errorf("blob %s: %w", key, blob.ErrExists))
	}
	verdict := s.Store.Create(ctx, key, data)
	if errors.Is(verdict, blob.ErrExists) {
		// The same bytes are a write whose answer was lost. Others may be damage, of which a copy would undo the repair.
		if stored, err := s.storedDigest(ctx, key); err != nil || stored != sha256.Sum256(data) {
			return cmp.Or(err, verdict)
		}
	} else if verdict != nil {
		return verdict
	}
	if intent != "" && s.confirm(ctx, intent, data) {
		return verdict
	}
	return cmp.Or(s.keepFrom(ctx, key, bytes.NewReader(data)), verdict)
}

// ensure is create for a caller to whom an earlier value is as good as its own. The write of that may have been cut off
// before its copies, and the store may since have lost its bytes.
func (s *Store) ensure(ctx context.Context, key string, data []byte, intent string) error {
	if err := s.create(ctx, key, data, intent); !errors.Is(err, blob.ErrExists) {
		return err
	}
	found := s.poll(ctx, look, scope(key))
	if len(found.held) > 0 {
		return nil
	}
	body, err := s.Store.Get(ctx, key)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	switch stored, err := io.ReadAll(body); {
	case err != nil:
		return err
	case len(bytes.TrimLeft(stored, "\x00")) > 0:
		return s.keepFrom(ctx, key, bytes.NewReader(stored))
	case s.mayHide(found):
		return fmt.Errorf("blob %s is blank, and %w", key, errHoldersAway)
	}
	return s.Put(ctx, key, bytes.NewReader(data), int64(len(data)))
}

// Adopt returns nil once enough ledgers have a blob that its caller has found, and read whole. The write may have been cut off before its copies.
func (s *Store) Adopt(ctx context.Context, key string) error {
	if s.suffice(holders(s.ask(ctx, look, scope(key)))) {
		return nil
	}
	body, err := s.Get(ctx, key)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	return s.keepFrom(ctx, key, body)
}

func (s *Store) keepAgain(ctx context.Context, held []holding) error {
	body, err := s.openAny(ctx, held)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	return s.keepFrom(ctx, held[0].Key, body)
}

// An opener gives a blob from its start.
type opener = func() (io.ReadCloser, error)

func (s *Store) stored(ctx context.Context, key string) opener {
	return func() (io.ReadCloser, error) { return s.Store.Get(ctx, key) }
}

func (s *Store) keepFrom(ctx context.Context, key string, r io.Reader) error {
	return s.keepWith(ctx, key, r, s.stored(ctx, key))
}

func (s *Store) keepWith(ctx context.Context, key string, r io.Reader, again opener) error {
	d, err := s.shelf.spool(ctx, key, r)
	if err != nil {
		return err
	}
	defer d.close()
	if _, err := io.Copy(io.Discard, d.rest); err != nil {
		return err
	}
	return s.keep(ctx, d, again)
}

// keep syncs a draft here and on other ledgers, side by side. The blob has been read to its end, so again gives what this disk refused.
func (s *Store) keep(ctx context.Context, d *draft, again opener) error {
	if !s.releases.isBulk(d.Key) && !d.isIntent() {
		s.reopen(ctx, d.Key)
	}
	if d.refusal != nil {
		return s.keepElsewhere(ctx, label{Key: d.Key, Digest: ident.Hash(d.sum.Sum(nil))}, again, d.refusal)
	}
	self, _ := s.ledgers()
	here := make(chan error, 1)
	go func() { here <- d.commit() }()
	_, err := s.spread(ctx, d.label, func() (io.ReadCloser, error) { return io.NopCloser(d.reader()), nil }, []layout.Node{self}, anyLedger)
	return errors.Join(err, <-here)
}

// keepElsewhere gives the blob to other ledgers alone, so that a leader whose disk takes no copy stops nothing.
func (s *Store) keepElsewhere(ctx context.Context, l label, open opener, refusal error) error {
	s.config.Logger.Warn("this ledger's disk takes no copy of a recent blob, so others must", "blob", l.Key, "error", refusal)
	held := s.ask(ctx, renew, scope(l.Key)) // The key may have been put before.
	have, err := s.spread(ctx, l, open, holders(held), anyLedger)
	if !s.suffice(have) {
		return fmt.Errorf("too few ledgers take a copy of %s: %w", l.Key, errors.Join(refusal, err))
	}
	return nil
}

// Get reads from a copy what the store lacks, as do Stat, ReadAt and List.
func (s *Store) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	body, err := s.Store.Get(ctx, key)
	if held, err := s.ifLost(ctx, key, err); len(held) > 0 {
		return s.openAny(ctx, held)
	} else if err != nil {
		return nil, err
	}
	return doubtingReader{body, func(err error) { _, _ = s.ifLost(ctx, key, err) }}, nil
}

// A doubtingReader reports a blob that breaks off, so that a later read finds it mended.
type doubtingReader struct {
	io.ReadCloser
	broke func(error)
}

func (d doubtingReader) Read(p []byte) (int, error) {
	n, err := d.ReadCloser.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		d.broke(err)
	}
	return n, err
}

// Nearest is Get, but spares the store if this ledger has a copy.
func (s *Store) Nearest(ctx context.Context, key string) (io.ReadCloser, error) {
	if body, err := s.shelf.open(ctx, key); err == nil {
		return body, nil
	}
	return s.Get(ctx, key)
}

// Stat implements blob.Store.
func (s *Store) Stat(ctx context.Context, key string) (blob.Info, error) {
	info, err := s.Store.Stat(ctx, key)
	held, err := s.ifLost(ctx, key, err)
	if len(held) > 0 {
		return blob.Info{Key: key, Size: held[0].Size}, nil
	}
	return info, err
}

// ReadAt implements blob.Store.
func (s *Store) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	err := s.Store.ReadAt(ctx, key, p, off)
	held, err := s.ifLost(ctx, key, err)
	if len(held) == 0 {
		return err
	} else if off < 0 || off+int64(len(p)) > held[0].Size {
		return fmt.Errorf("blob %s: %w", key, blob.ErrRange)
	}
	body, err := s.openAny(ctx, held)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	if _, err = io.CopyN(io.Discard, body, off); err == nil {
		_, err = io.ReadFull(body, p)
	}
	if err == nil { // Only its end shows that a copy is sound.
		_, err = io.Copy(io.Discard, body)
	}
	return err
}

// ifLost returns a blob's copies, if a read of it has failed. A store that has kept a blob's name and lost its bytes may fail in any way.
// The error is the read's.
func (s *Store) ifLost(ctx context.Context, key string, read error) ([]holding, error) {
	if read == nil || ctx.Err() != nil {
		return nil, read
	}
	found := s.poll(ctx, doubt, scope(key))
	if errors.Is(read, blob.ErrNotFound) && s.mayHide(found) && !s.poll(ctx, recall, scope(key)).released {
		read = fmt.Errorf("%w, and %w", read, errHoldersAway)
	}
	return found.held, read
}

var errHoldersAway = errors.New("ledgers that may have a copy do not answer: start or replace them")

// IsLost reports whether a read shows that neither the store nor a ledger has a blob. It is for one that was surely
// written, whose reader should try again while the ledgers that are away may be its last holders.
func IsLost(read error) bool {
	return errors.Is(read, blob.ErrNotFound) && !errors.Is(read, errHoldersAway)
}

// Doubt is for a blob that was read and is damaged. It reports whether a ledger has a copy, which that then writes back.
func (s *Store) Doubt(ctx context.Context, key string) (held bool) {
	return len(s.ask(ctx, doubt, scope(key))) > 0
}

// List asks the ledgers before the store, since a copy leaves only once the store has its blob.
func (s *Store) List(ctx context.Context, prefix string) iter.Seq2[blob.Info, error] {
	return func(yield func(blob.Info, error) bool) {
		unlisted := map[string]int64{}
		for _, h := range s.ask(ctx, look, folderScope(prefix)) {
			if !h.isIntent() {
				unlisted[h.Key] = h.Size
			}
		}
		for info, err := range s.Store.List(ctx, prefix) {
			if size, held := unlisted[info.Key]; held {
				info.Size = size
			}
			if !yield(info, err) || err != nil {
				return
			}
			delete(unlisted, info.Key)
		}
		for key, size := range unlisted {
			if !yield(blob.Info{Key: key, Size: size}, nil) {
				return
			}
		}
	}
}

// Delete also removes the copies. A ledger that does not hear of it learns from Config.Unwanted.
func (s *Store) Delete(ctx context.Context, key string) error {
	s.ask(ctx, drop, scope(key))
	return s.Store.Delete(ctx, key)
}

// DeletePrefix is Delete for a folder.
func (s *Store) DeletePrefix(ctx context.Context, prefix string) error {
	if prefix != "" { // The store refuses that.
		s.ask(ctx, drop, folderScope(prefix))
	}
	return s.Store.DeletePrefix(ctx, prefix)
}

// A scope is one key, or all in a folder if it ends with a slash.
type scope string

const everything scope = "/"

func folderScope(prefix string) scope { return scope(strings.TrimSuffix(prefix, "/") + "/") }

func (s scope) isFolder() bool { return strings.HasSuffix(string(s), "/") }

func (s scope) has(key string) bool {
	return s == everything || key == string(s) || s.isFolder() && strings.HasPrefix(key, string(s))
}
