package fetcher

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/worker/datacache"
	"capline/internal/worker/function"
	"capline/internal/worker/loop"
)

// A slowDisk takes an hour to check a file. Unless that is whole, it then asks for a part, which never comes.
type slowDisk struct{ whole bool }

func (d slowDisk) Hold(ctx context.Context, _ spec.Data, get datacache.Get) (_ string, err error) {
	if sleep.For(ctx, time.Hour+time.Second) && !d.whole {
		_, err = get(ctx, pack.DataParts, ident.Hash{}, new(datacache.Buffer))
	}
	return "weights", err
}

func (slowDisk) Intact(spec.Data) bool { return true }

type offline struct{ Machine }

func (offline) Rebid()              {}
func (offline) TakesData(bool) bool { return true }
func (offline) KnowsTasks() bool    { return true }

// A task that was given back would lose its saved work, and cost its job a read.
func TestATaskWaitsForTheCheckOfItsDataButNotForADownload(t *testing.T) {
	for whole, want := range map[bool]error{true: nil, false: function.ErrNoRoom} {
		synctest.Test(t, func(t *testing.T) {
			l := &loop.Loop{Born: time.Now(), Log: slog.New(slog.DiscardHandler), Ctx: t.Context(), Advance: func(loop.Moment) {}}
			_, _, err := New(l, offline{}, Config{Store: slowDisk{whole}}).Data(t.Context(), ident.Job{1}, spec.Data{Bytes: 1})
			if waited := l.Now(); !errors.Is(err, want) || waited < time.Hour || waited > time.Hour+longestWait {
				t.Errorf("with a whole file (%v) it got %v after %v", whole, err, waited)
			}
		})
	}
}

func (slowDisk) Lacks(spec.Data) int64 { return 0 }

func (slowDisk) Doubt(spec.Data) {}

func (slowDisk) Verify(context.Context, spec.Data) bool { return true }
