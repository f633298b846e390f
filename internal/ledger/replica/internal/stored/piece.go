package stored

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"path"
	"strconv"
	"strings"

	"capline/internal/base/blob"
	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

// Folder has every group's segments and snapshots.
const Folder = "logs/"

// A piece's name has the entries at its ends. So a listing shows whether a chain is whole, and whatever
// a deposed leader writes is either the same history or a piece that nothing leads to.
const (
	pointName    = "%020d-%d-%x"
	segmentName  = "segment-%s-after-%s"
	snapshotName = "snapshot-%s-at-%d"
)

// A Kind is what a piece of a chain is.
type Kind int

// The kinds.
const (
	Segment Kind = iota
	Snapshot
	// Tail is the entries in the head.
	Tail
	// Held is a point that the reader has already, and so may start from as from a snapshot.
	Held
)

// A Piece is a part of a chain. Only segments and snapshots have a Key.
type Piece struct {
	Kind Kind
	blob.Info
	// End is its last entry. After is the one before the first of a segment or a tail.
	After, End wire.Point
	// Written is when a snapshot's upload began, in seconds of Unix time.
	Written int64
}

func (l Log) folder() string { return fmt.Sprintf("%s%s/%d/", Folder, l.Name, l.Group) }

func nameOf(p wire.Point) string { return fmt.Sprintf(pointName, p.Index, p.Term, p.Digest) }

func parsePoint(name string) (p wire.Point, ok bool) {
	index, rest, _ := strings.Cut(name, "-")
	term, digest, _ := strings.Cut(rest, "-")
	if len(digest) != hex.EncodedLen(len(p.Digest)) {
		return p, false
	}
	var errs [3]error
	p.Index, errs[0] = strconv.ParseUint(index, 10, 64)
	p.Term, errs[1] = strconv.ParseUint(term, 10, 64)
	_, errs[2] = hex.Decode(p.Digest[:], []byte(digest))
	return p, errors.Join(errs[:]...) == nil
}

// parsePiece passes over what is not a piece.
func parsePiece(info blob.Info) (p Piece, ok bool) {
	p.Info = info
	kind, rest, _ := strings.Cut(path.Base(info.Key), "-")
	if end, after, found := strings.Cut(rest, "-after-"); kind == "segment" && found {
		p.After, found = parsePoint(after)
		p.End, ok = parsePoint(end)
		return p, ok && found && p.After.Index < p.End.Index
	}
	end, at, _ := strings.Cut(rest, "-at-")
	written, err := strconv.ParseInt(at, 10, 64)
	p.Kind, p.Written = Snapshot, written
	p.End, ok = parsePoint(end)
	return p, ok && err == nil && kind == "snapshot"
}

// PutSegment stores a run that has entries, and that ends at the given point.
func (l Log) PutSegment(ctx context.Context, to blob.Store, run Run, end wire.Point) error {
	key := l.folder() + fmt.Sprintf(segmentName, nameOf(end), nameOf(run.After))
	sealed := l.sealRun(run, key)
	return to.Put(ctx, key, bytes.NewReader(sealed), int64(len(sealed)))
}

// putSnapshot stores a snapshot file, after checking it, since it may come to be the only copy.
func (l Log) putSnapshot(ctx context.Context, to blob.Store, file *store.SnapshotFile, now int64) error {
	s, err := file.Stream(io.Discard, nil)
	if err != nil {
		return err
	}
	key := l.folder() + fmt.Sprintf(snapshotName, nameOf(s.Point()), now)
	return putStream(ctx, to, key, l.seal(file.Bytes(), s.Size, key), s.Size)
}

// putStream stores a piece of about that size.
func putStream(ctx context.Context, to blob.Store, key string, sealed io.Reader, size int64) error {
	if size > blob.MaxWhole/2 {
		return to.Put(ctx, key, sealed, blob.UnknownSize)
	}
	whole, err := io.ReadAll(sealed)
	if err != nil {
		return err
	}
	return to.Put(ctx, key, bytes.NewReader(whole), int64(len(whole)))
}

// A PieceError says which piece could not be read.
type PieceError struct {
	Piece Piece
	Err   error
}

func (e *PieceError) Error() string {
	switch e.Piece.Kind {
	case Tail:
		return fmt.Sprintf("the head's entries: %v", e.Err)
	case Held:
		return fmt.Sprintf("this ledger's entry %d: %v", e.Piece.End.Index, e.Err)
	default:
		return fmt.Sprintf("%s: %v", e.Piece.Key, e.Err)
	}
}

func (e *PieceError) Unwrap() error { return e.Err }

// ErrOtherHistory reports a piece that is sound, and does not belong with the rest.
var ErrOtherHistory = fmt.Errorf("%w, being of another history", ErrDamaged)

// DamagedPiece returns the piece that an error shows to be of no use, if it does.
func DamagedPiece(err error) (Piece, bool) {
	if blamed, ok := errors.AsType[*PieceError](err); ok && errors.Is(err, ErrDamaged) {
		return blamed.Piece, true
	}
	return Piece{}, false
}

// get passes a piece's sealed bytes to use.
func get(ctx context.Context, from blob.Reader, p Piece, use func(io.Reader) error) error {
	body, err := from.Get(ctx, p.Key)
	if err == nil {
		err = use(body)
		_ = body.Close() // only read
	} else if errors.Is(err, blob.ErrNotFound) {
		err = ErrDamaged
	}
	if err != nil {
		return &PieceError{p, err}
	}
	return nil
}

// StoredGroups returns, for each Name under a prefix, the groups that have a piece.
func StoredGroups(ctx context.Context, from blob.Reader, prefix string) (map[string]map[wire.GroupID]bool, error) {
	groups := map[string]map[wire.GroupID]bool{}
	for info, err := range from.List(ctx, Folder+prefix) {
		if err != nil {
			return nil, err
		}
		folder := path.Dir(strings.TrimPrefix(info.Key, Folder))
		group, err := strconv.ParseUint(path.Base(folder), 10, 32)
		if _, isPiece := parsePiece(info); !isPiece || err != nil {
			continue
		}
		name := path.Dir(folder)
		if groups[name] == nil {
			groups[name] = map[wire.GroupID]bool{}
		}
		groups[name][wire.GroupID(group)] = true
	}
	return groups, nil
}
