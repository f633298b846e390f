package setup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/base/safefile"
	"capline/internal/ledger/replica"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A Resumption gives a cluster new ledgers, from logs that reach their marks. No history is lost, so the incarnation goes on,
// and with it every job, key and stamp. The marks alone keep that safe. The rest only keeps old and new ledgers from each taking some groups.
type Resumption struct {
	ID string `json:"id"`
	// Former are the ledgers that it shuts out.
	Former []layout.Node `json:"former"`
	// Marks is a digest of where the groups' marks stood.
	Marks ident.Hash `json:"marks"`
}

// ErrOutrun is why a ledger stops whose Resumption can never happen.
var ErrOutrun = errors.New("other ledgers of the cluster have run since this folder was restored, so it lacks what they confirmed: keep those, or salvage them and restore again")

// ReadMarks returns where the marks of a layout's groups stand.
func ReadMarks(ctx context.Context, marks replica.Marks, l layout.Layout) (points map[ident.Shard]replica.Point, err error) {
	points = map[ident.Shard]replica.Point{}
	for _, group := range l.Groups {
		if points[group.ID], err = marks.Point(ctx, replica.GroupID(group.ID)); err != nil {
			return nil, fmt.Errorf("%s: %w", layout.GroupName(group.ID), err)
		}
	}
	return points, nil
}

func digestOf(points map[ident.Shard]replica.Point) ident.Hash {
	return sha256.Sum256(must.Get(json.Marshal(points)))
}

// Resume is Refound for the same incarnation. Each group has a state, which reaches its mark.
func Resume(dir string, config LedgerConfig, former []layout.Node, l layout.Layout, states map[ident.Shard][]byte, marks map[ident.Shard]replica.Point) error {
	config.Layout, config.Resumes = l, &Resumption{rand.Text(), former, digestOf(marks)}
	return WriteFolder(dir, func(dir string) error { return writeLedgers(dir, config, states, marks, false) })
}

// ClaimResumption shuts the former ledgers out, unless they have run on, or another resumption came first.
func (c LedgerConfig) ClaimResumption(ctx context.Context, s *Store, marks replica.Marks) error {
	done := filepath.Join(c.Data, "resumed")
	if _, err := os.Stat(done); err == nil {
		return nil
	}
	points, err := ReadMarks(ctx, marks, c.Layout)
	if err != nil {
		return err
	}
	for _, node := range c.Resumes.Former {
		if err := c.shutOut(ctx, s, node, digestOf(points) == c.Resumes.Marks); err != nil {
			return err
		}
	}
	return safefile.Write(done, nil)
}

// CheckUnresumed reports a resumption that has shut these ledgers out already, and that a further one could not shut out.
func (c LedgerConfig) CheckUnresumed(ctx context.Context, s *Store, former []layout.Node) error {
	for generation := former[0].Generation + 1; ; generation++ {
		switch holder, err := s.readMove(ctx, c.moveKey(s, former[0].ID, generation)); {
		case errors.Is(err, blob.ErrNotFound):
			return nil
		case err != nil:
			return err
		case holder.Resumption != "":
			return errors.New("restored ledgers have taken over from the ones that were salvaged, so it is their disks that need salvaging")
		}
	}
}

// shutOut takes a number's next free generation. Once a mark has moved, it only sees that a peer did so before.
func (c LedgerConfig) shutOut(ctx context.Context, s *Store, node layout.Node, mayClaim bool) (err error) {
	own := move{Format: moveFormat, Resumption: c.Resumes.ID}
	var holder move
	for generation := node.Generation + 1; holder.Resumption == "" && err == nil; generation++ {
		if key := c.moveKey(s, node.ID, generation); mayClaim {
			holder, err = s.claimMove(ctx, key, own)
		} else {
			holder, err = s.readMove(ctx, key)
		}
	}
	if errors.Is(err, blob.ErrNotFound) || err == nil && holder != own {
		return ErrOutrun
	}
	return err
}
