package runner

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
	"capline/internal/worker/loop"
)

// A bench is a runner, and all that stands around it.
type bench struct {
	*Runner
	connected bool
	dataPath  string
	workedAt  loop.Moment
	// dataChanged is set while its data is not what it was.
	dataChanged atomic.Bool
	wasm        []byte
}

func newBench(ctx context.Context, config Config) *bench {
	b := new(bench)
	l := &loop.Loop{Born: time.Now(), Log: slog.New(slog.DiscardHandler), Ctx: ctx, Advance: func(loop.Moment) { b.StartTasks() }}
	config.Loader, config.Memory = cmp.Or(config.Loader, new(function.Loader)), cmp.Or(config.Memory, 4<<30)
	b.Runner = New(l, b, b, config)
	return b
}

func (b *bench) Connected() bool                       { return b.connected }
func (b *bench) IdleFor(now loop.Moment) time.Duration { return now - b.workedAt }
func (b *bench) DoubtPlacer()                          {}
func (b *bench) FitnessChanged(loop.Moment)            {}
func (b *bench) Recheck(spec.Data)                     {}

func (b *bench) Module(context.Context, ident.Job, spec.Hash) ([]byte, error) { return b.wasm, nil }

func (b *bench) Data(context.Context, ident.Job, spec.Data) (string, func() bool, error) {
	return b.dataPath, func() bool { return !b.dataChanged.Load() }, nil
}
