package setup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"capline/internal/base/must"
	"capline/internal/base/safefile"
	"capline/internal/ledger/replica"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A Resumption is only in a folder that release 525c1981 or an earlier one restored from a salvage. It gives a cluster new ledgers,
// from logs that reach their marks. No history is lost, so the incarnation goes on,
// and with it every job, key and stamp. The marks alone keep that safe. The rest only keeps old and new ledgers from each taking some groups.
type Resumption struct {
	ID string `json:"id"`
	// Former are the ledgers that it shuts out.
	Former []layout.Node `json:"former"`
	// Marks is a digest of where the groups' marks stood.
	Marks ident.Hash `json:"marks"`
}

// ErrOutrun is why a ledger stops whose Resumption can never happen.
var ErrOutrun = errors.New("other ledgers of the cluster have run since this folder was restored, so it lacks what they confirmed: keep those, or restore again")

// ErrTwin is why a ledger stops whose Resumption has lost to another.
var ErrTwin = errors.New("the ledgers of another `capline restore` have run since this folder was restored: use the folders that it wrote, or restore again")

// ReadMarks returns where the marks of a layout's groups stand.
func ReadMarks(ctx context.Context, marks replica.Marks, l layout.Layout) (points map[ident.Shard]replica.Point, err error) {
	points = map[ident.Shard]replica.Point{}
	for _, group := range l.Existing() {
		points[group.ID], err = marks.Point(ctx, replica.GroupID(group.ID))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", layout.GroupName(group.ID), err)
		}
	}
	return points, nil
}

func digestOf(points map[ident.Shard]replica.Point) ident.Hash {
	return sha256.Sum256(must.Get(json.Marshal(points)))
}

func (c LedgerConfig) resumedPath() string { return filepath.Join(c.Data, "resumed") }

// HasResumed reports whether NoteResumed was called for this data folder.
func (c LedgerConfig) HasResumed() bool {
	_, err := os.Stat(c.resumedPath())
	return err == nil
}

// NoteResumed records that the Resumption has happened.
func (c LedgerConfig) NoteResumed() error { return safefile.Write(c.resumedPath(), nil) }

// MakeResumption shuts the former ledgers out, unless they run or have run on, or another resumption came first.
// All the new ledgers may try at once, since they share one verdict.
func (c LedgerConfig) MakeResumption(ctx context.Context, s *Store, marks replica.Marks) error {
	claims := c.claims(s)
	if first, err := claims.resumption(ctx, c.Resumes.Former); err != nil || first == c.Resumes.ID {
		return err
	} else if first != "" {
		return ErrTwin
	}
	made, decided, err := claims.verdict(ctx, c.Resumes.ID)
	if err == nil && !decided {
		if err = c.holdFormerBack(ctx, claims, marks); err == nil || errors.Is(err, ErrOutrun) {
			made, err = claims.decide(ctx, c.Resumes.ID, err == nil)
		}
	}
	if made {
		return nil
	}
	return cmp.Or(err, ErrOutrun)
}

// holdFormerBack returns nil once the former ledgers can move no mark, and have moved none since the restore.
func (c LedgerConfig) holdFormerBack(ctx context.Context, claims claims, marks replica.Marks) error {
	if err := c.checkMarks(ctx, marks); err != nil {
		return err
	}
	// An idle cluster moves no mark by itself, and a restore that would end a running one is most likely a mistake.
	if err := marks.Rouse(ctx, replica.GroupID(layout.Directory)); err != nil {
		return err
	}
	if err := c.checkMarks(ctx, marks); err != nil {
		return err
	}
	for _, node := range c.Resumes.Former {
		if err := c.claimLatest(ctx, claims, node); err != nil {
			return err
		}
	}
	for _, group := range c.Layout.Existing() {
		if _, err := marks.Unseat(ctx, replica.GroupID(group.ID), 0); err != nil {
			return err
		}
	}
	return c.checkMarks(ctx, marks)
}

func (c LedgerConfig) checkMarks(ctx context.Context, marks replica.Marks) error {
	points, err := ReadMarks(ctx, marks, c.Layout)
	if err == nil && digestOf(points) != c.Resumes.Marks {
		return ErrOutrun
	}
	return err
}

// claimLatest claims the generation after a number's last move, which the salvage may not know.
func (c LedgerConfig) claimLatest(ctx context.Context, claims claims, node layout.Node) error {
	for at := (seat{node.ID, node.Generation + 1}); ; at.generation++ {
		switch holder, err := claims.take(ctx, at, claim{Format: claimFormat, ID: c.Resumes.ID}); {
		case err != nil || holder.ID == c.Resumes.ID:
			return err
		case holder.resumes():
			return ErrTwin
		}
	}
}

// resumption returns the ID of the one that has shut these ledgers out, if any has.
func (c claims) resumption(ctx context.Context, former []layout.Node) (string, error) {
	for at := (seat{former[0].ID, former[0].Generation + 1}); ; at.generation++ {
		switch holder, err := c.look(ctx, at); {
		case err != nil || !holder.made:
			return "", err
		case holder.resumes():
			return holder.ID, nil
		}
	}
}
