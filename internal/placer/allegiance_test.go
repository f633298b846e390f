package placer

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/proto/rollcall"
)

// A follower is a placer whose ledgers give the lives in a table, by incarnation.
type follower struct {
	*linkSet
	t     *testing.T
	lives map[string]uint32
	// posted is the life in the placer's own store.
	posted uint32
}

func newFollower(t *testing.T, lives map[string]uint32) *follower {
	f := &follower{t: t, lives: lives}
	p := &placer{ctx: t.Context(), started: time.Now()}
	p.config.PostedLife = func(context.Context) rollcall.Life { return rollcall.Life{Number: f.posted} }
	p.board, f.linkSet = newSwitchboard(p), newLinkSet(p)
	f.allegiance.askLife = func(_ context.Context, _, incarnation string) (uint32, error) { return f.lives[incarnation], nil }
	return f
}

func (f *follower) takes(incarnation string) context.Context {
	f.t.Helper()
	ctx, err := f.admit("ledger", incarnation)
	if err != nil {
		f.t.Fatalf("%s is refused: %v", incarnation, err)
	}
	heard := new(link)
	heard.occupied.Store(true)
	f.setOpen("ledger", heard)
	time.Sleep(settleFor)
	return ctx
}

func (f *follower) refuses(incarnation string) {
	f.t.Helper()
	if _, err := f.admit("ledger", incarnation); !errors.Is(err, errOtherIncarnation) {
		f.t.Errorf("%s gives %v", incarnation, err)
	}
}

func TestAPlacerFollowsTheHighestLifeThatItHasSeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFollower(t, map[string]uint32{"old": 5, "restored": 6})
		old := f.takes("old")
		f.refuses("closed")
		if f.takes("restored"); old.Err() == nil {
			t.Error("the links to the old ledgers last")
		}
		f.setOpen("ledger", nil)
		f.refuses("old")
		closed := f.takes("closed")
		if f.takes("restored"); closed.Err() == nil {
			t.Error("a restore that never opened keeps the placer")
		}
	})
}

func TestAPlacerLeavesLedgersThatOpenOnAnotherCopyOfItsStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFollower(t, map[string]uint32{})
		f.posted = 5
		links := f.takes("restored")
		f.lives["restored"] = 6
		if f.confirm(); links.Err() == nil {
			t.Error("the links last")
		}
		f.refuses("restored")
		f.posted = 6
		f.takes("restored")
	})
}
