// Package stored is what a group keeps in blob stores: its head, the segments and snapshots that lead to that, and its mark
// at the witness. It has the formats and the requests. Package core decides when to make them.
package stored

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/replica/internal/wire"
)

// A cell's first byte is its format. A folder keeps the value in a name, so later marks sort after earlier ones.
const (
	// firstFormat ends after the digest.
	firstFormat = 1
	headFormat  = 2
	// lastFormat is the highest that a later release may use. A first byte beyond it is damage.
	lastFormat = 15
	// releasedFormat is headFormat, at a witness that the group has left.
	releasedFormat  = 0xfe
	tombstoneFormat = 0xff

	firstFormatSize = 48
)

// What a cell may hold in place of a mark.
var (
	ErrLost         = errors.New("its mark in the blob store is missing or damaged")
	ErrRetired      = errors.New("the cluster has been restored since this ledger last served, so it never serves again: destroy its config and data folder")
	ErrLaterRelease = errors.New("its log in the blob store was written by a later release, or under a later secret: upgrade this ledger, or give its config that secret with `capline cluster use-secret`")
	ErrOutdated     = errors.New("the cluster has gone on to another witness than this ledger knows")
	ErrReleased     = fmt.Errorf("%w, so this ledger's config is old, or it was rolled back", ErrOutdated)
)

// Unusable reports whether an error of Load tells of a cell that was read, and has neither a mark to go by nor a tombstone.
func Unusable(err error) bool { return errors.Is(err, ErrLaterRelease) || errors.Is(err, ErrReleased) }

const marksFolder, witnessName = "marks/", "/witness-"

// A Log names one group's log, and has the key to it.
type Log struct {
	Name  string
	Group wire.GroupID
	Key   [32]byte
	// Earlier has the keys that it has had before, oldest first. What is under those counts as damaged, unless TrustEarlier is set.
	Earlier      [][32]byte
	TrustEarlier bool
}

func (l Log) generation() uint32 { return uint32(len(l.Earlier)) }

// keyOf returns the key of a generation, if that is to be believed.
func (l Log) keyOf(generation uint32) (key [32]byte, trusted bool) {
	if generation < l.generation() {
		return l.Earlier[generation], l.TrustEarlier
	}
	return l.Key, generation == l.generation()
}

// A Slot is the place of a cell.
type Slot struct {
	Log
	Store blob.Store
	Path  string
}

// Head returns the slot of the head.
func (l Log) Head(store blob.Store) Slot {
	return Slot{l, store, fmt.Sprint(marksFolder, l.Name, "/", l.Group)}
}

// Witness returns the slot of the witness's mark.
func (l Log) Witness(store blob.Store) Slot {
	return Slot{l, store, fmt.Sprint(marksFolder, l.Name, witnessName, l.Group)}
}

// A Cell is what a slot held. One that is missing has no Version, and one that is damaged has nothing else.
type Cell struct {
	wire.Mark
	// Tail has the entries that no segment has yet. It ends at the mark.
	Tail    Run
	Version blob.Version
	Sound   bool
	// Old is set if an earlier release wrote it.
	Old bool
	// KeyGeneration counts the keys before the one that it is under. Foreign is set if it claims the present one, which is not the first, and is not under that.
	KeyGeneration uint32
	Foreign       bool
	// Dropped is set, by the Swap that wrote it, if a full store did not take the entries that lead to it.
	Dropped bool
}

// signed is the part of a cell that follows its format, and that its MAC covers. A head's sealed tail comes after the MAC.
type signed struct {
	wire.Mark
	KeyGeneration uint32
}

func (s Slot) encode(format byte, mark wire.Mark) []byte {
	return s.encodeUnder(s.Key, format, signed{mark, s.generation()})
}

// encodeUnder has earlier releases' short forms only for the first key, since those do not name theirs.
func (s Slot) encodeUnder(key [32]byte, format byte, fields signed) []byte {
	value := must.Get(binary.Append([]byte{format}, binary.BigEndian, fields))
	switch {
	case format == firstFormat && fields.KeyGeneration == 0:
		value = value[:1+firstFormatSize]
	case format == tombstoneFormat && fields == signed{}:
		value = value[:1]
	}
	mac := hmac.New(sha256.New, key[:])
	mac.Write(value)
	mac.Write([]byte(s.Path))
	return mac.Sum(value)
}

func (s Slot) decode(value []byte) (Cell, error) {
	var found signed
	fields := make([]byte, binary.Size(found))
	size := min(len(value), 1+len(fields)+sha256.Size)
	if size <= sha256.Size {
		return Cell{}, nil
	}
	format, value, sealed := value[0], value[:size], value[size:]
	copy(fields, value[1:size-sha256.Size])
	must.Get(binary.Decode(fields, binary.BigEndian, &found))
	cell := Cell{Mark: found.Mark, Tail: Run{After: found.Point()}, KeyGeneration: found.KeyGeneration}
	namesKey := format == headFormat || format >= releasedFormat
	switch key, trusted := s.keyOf(found.KeyGeneration); {
	case format > headFormat && format <= lastFormat || namesKey && found.KeyGeneration > s.generation():
		return Cell{}, ErrLaterRelease
	case !trusted || !hmac.Equal(value, s.encodeUnder(key, format, found)):
		return Cell{Foreign: namesKey && found.KeyGeneration == s.generation() && s.generation() > 0}, nil
	case format == tombstoneFormat:
		return cell, ErrRetired
	case format == releasedFormat:
		return cell, ErrReleased
	}
	cell.Sound, cell.Old = true, format == firstFormat
	if len(sealed) > 0 {
		// A damaged tail leaves the mark as good as it was, with a hole behind it.
		if tail, err := s.openRun(bytes.NewReader(sealed), int64(len(sealed)), string(value)); err == nil {
			cell.Tail = tail
		}
	}
	return cell, nil
}

// Load reads the cell. One that is missing or damaged is no error.
func (s Slot) Load(ctx context.Context) (Cell, error) { return s.load(ctx, s.Store) }

func (s Slot) load(ctx context.Context, from blob.Reader) (Cell, error) {
	value, version, err := from.Load(ctx, s.Path)
	if errors.Is(err, blob.ErrNotFound) {
		return Cell{}, nil
	} else if err != nil {
		return Cell{}, err
	}
	cell, err := s.decode(value)
	cell.Version = version
	return cell, err
}

// Peek is Load for a caller that cannot mend a damaged cell.
func (s Slot) Peek(ctx context.Context) (Cell, error) {
	cell, err := s.Load(ctx)
	if err == nil && cell.Version != "" && !cell.Sound {
		return cell, ErrLost
	}
	return cell, err
}

// Swap replaces the cell if it is at that version. A tail that the cell cannot take goes in a segment first.
func (s Slot) Swap(ctx context.Context, version blob.Version, next wire.Mark, tail Run) (Cell, error) {
	value, limit := s.encode(headFormat, next), s.Store.CellLimit()
	var sealed []byte
	if len(tail.Entries) > 0 && limit > blob.MaxCell && tail.Bytes() < limit {
		sealed = s.sealRun(tail, string(value))
	}
	var full bool
	var err error
	if sealed != nil && len(value)+len(sealed) <= limit {
		value = append(value, sealed...)
	} else if full, err = s.spill(ctx, next, &tail); err != nil {
		return Cell{}, err
	}
	version, err = s.Store.Swap(blob.Impatient(ctx), s.Path, version, value)
	return Cell{Mark: next, Tail: tail, Version: version, Sound: true, KeyGeneration: s.generation(), Dropped: full}, err
}

// spill empties a tail into a segment. A store that is full gets a hole instead, which the scrubber names and mends:
// only a commit can delete a job, and so make room.
func (s Slot) spill(ctx context.Context, mark wire.Mark, tail *Run) (full bool, err error) {
	if len(tail.Entries) > 0 {
		err = s.PutSegment(ctx, s.Store, *tail, mark.Point())
	}
	*tail = (Run{After: mark.Point()})
	if blob.IsFull(err) {
		return true, nil
	}
	return false, err
}

// swapBare is Swap for the formats that have no tail.
func (s Slot) swapBare(ctx context.Context, format byte, cell Cell) (Cell, error) {
	_, err := s.spill(ctx, cell.Mark, &cell.Tail)
	if err == nil {
		cell.Version, err = s.Store.Swap(ctx, s.Path, cell.Version, s.encode(format, cell.Mark))
	}
	return cell, err
}

// Unseat writes what a candidate leaves that dies as it wins. A group that lives must elect again, which moves the mark.
// It keeps the cell's format and key, since that group may run an earlier release, or have an earlier secret.
func (s Slot) Unseat(ctx context.Context, cell Cell) (Cell, error) {
	if cell.Sound {
		s.Key, _ = s.keyOf(cell.KeyGeneration)
		s.Earlier = s.Earlier[:cell.KeyGeneration]
	}
	cell.Fence, cell.Boot = cell.Fence+1, 0
	if cell.Old {
		return s.swapBare(ctx, firstFormat, cell)
	}
	return s.Swap(ctx, cell.Version, cell.Mark, cell.Tail)
}

// Retire puts a tombstone in the place of the cell. It keeps the mark, and the chain still leads there.
// An earlier release knows only the tombstone that has no mark, and has no chain.
func (s Slot) Retire(ctx context.Context, cell Cell) error {
	if cell.Old {
		cell.Mark = wire.Mark{}
	}
	_, err := s.swapBare(ctx, tombstoneFormat, cell)
	return err
}

// Release says that the group has left this witness. The cell keeps its mark, for a group that comes back to it.
func (s Slot) Release(ctx context.Context, cell Cell) error {
	_, err := s.swapBare(ctx, releasedFormat, cell)
	return err
}
