package stored

import (
	"context"
	"errors"
	"io"
	"slices"

	"capline/internal/base/blob"
	"capline/internal/ledger/replica/internal/wire"
)

// ErrOtherKey reports a cell that another rotation has given its own key.
var ErrOtherKey = errors.New("it is under a later secret than this one's, or under another rotation's")

// Rekey puts a cell under the log's present key, by the same swap that a commit makes. So replicas with an earlier key commit nothing after it,
// and all that they did commit is kept. change may alter the mark. A cell that is missing or damaged stays so, for the replicas to mend.
func (s Slot) Rekey(ctx context.Context, change func(wire.Mark) wire.Mark) (Cell, error) {
	for {
		cell, err := s.Load(ctx)
		switch {
		case errors.Is(err, ErrLaterRelease) || cell.Foreign:
			return cell, ErrOtherKey
		case err != nil || !cell.Sound || cell.KeyGeneration == s.generation():
			return cell, err
		case !s.isLastKey(cell.KeyGeneration):
			return Cell{}, nil
		}
		if cell, err = s.Swap(ctx, cell.Version, change(cell.Mark), cell.Tail); !errors.Is(err, blob.ErrChanged) {
			return cell, err
		}
	}
}

// isLastKey reports the key that is being left. What is under one before that was not believed, and must not come to be.
func (l Log) isLastKey(generation uint32) bool { return generation+1 == l.generation() }

// Reseal writes each piece of a chain again in its place, under the present key.
func (s Source) Reseal(ctx context.Context, c Chain, to blob.Store) error {
	pieces := slices.DeleteFunc(append(slices.Clone(c.Runs), c.Base), func(p Piece) bool { return p.Kind == Tail })
	return s.each(len(pieces), func(i int) error {
		p := pieces[i]
		return get(ctx, s.From, p, func(sealed io.Reader) error {
			plain, err := s.open(sealed, p.Size, p.Key)
			if err != nil || !s.isLastKey(plain.generation) {
				return err
			}
			return putStream(ctx, to, p.Key, s.seal(plain, p.Size, p.Key), p.Size)
		})
	})
}
