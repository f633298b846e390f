package sent

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/proto/api"
)

const (
	// A list of more parts than this is large.
	smallListParts = 16
	// mostPartsAtOnce fill a link of a gigabit, though each waits nearly half a second for the ledgers' disks and the store.
	mostPartsAtOnce = 48
	// So many placers share a large list, since each has machines to serve too.
	placersAtOnce = 6
)

// A flow paces the later parts of a small list, or of all a client's large ones. Each part that is prompt lets one or two more be on their way, and each slow one
// one fewer. So a long wait at the servers is overlapped, and parts that share a slow link do not all run out of time.
type flow struct {
	// turn is held by the list whose parts are leaving, since no job is dealt before all of its list has arrived.
	turn chan struct{}
	// landed wakes the holder of the turn.
	landed chan struct{}

	mu             sync.Mutex
	allowed, aloft int
	// ways are like base, but each has a placer of its own choosing.
	base *api.Caller
	ways []*api.Caller
}

func newFlow() *flow {
	return &flow{turn: make(chan struct{}, 1), landed: make(chan struct{}, 1), allowed: 1}
}

// send numbers a list's later parts from 1, and returns once all have landed.
func (f *flow) send(ctx context.Context, later iter.Seq[[]byte], put func(ctx context.Context, number int, part []byte) error) (err error) {
	select {
	case f.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	parts, ctx := errgroup.WithContext(ctx)
	count := 0
	for part := range later {
		if err = f.admit(ctx); err != nil {
			break
		}
		count++
		number := count
		parts.Go(func() error {
			began := time.Now()
			err := put(ctx, number, part)
			f.land(time.Since(began), err)
			return err
		})
	}
	<-f.turn // The next list's parts follow while these are still on their way.
	return cmp.Or(parts.Wait(), err)
}

// admit waits until a further part may leave. The caller has the turn, and must then call land.
func (f *flow) admit(ctx context.Context) error {
	for ctx.Err() == nil {
		if f.tryAdmit() {
			return nil
		}
		select {
		case <-f.landed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (f *flow) tryAdmit() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	hasRoom := f.aloft < f.allowed
	if hasRoom {
		f.aloft++
	}
	return hasRoom
}

func (f *flow) land(took time.Duration, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.aloft--
	switch {
	case took > slowPart:
		f.allowed--
	case err != nil:
	case took > slowPart/2:
		f.allowed++
	default:
		f.allowed += 2
	}
	f.allowed = min(max(1, f.allowed), mostPartsAtOnce)
	select {
	case f.landed <- struct{}{}:
	default:
	}
}

// way returns the caller for a part. They are kept from list to list, so that a placer that is gone is found only once.
func (f *flow) way(base *api.Caller, number int) *api.Caller {
	token := base.Token()
	token.Addrs = base.Placers()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.base != base || !slices.Equal(f.ways[0].Placers(), token.Addrs) {
		f.base, f.ways = base, make([]*api.Caller, placersAtOnce)
		for i := range f.ways {
			f.ways[i] = api.NewCallerWith(token, base.HTTP())
			f.ways[i].Patience = base.Patience
		}
	}
	return f.ways[number%len(f.ways)]
}
