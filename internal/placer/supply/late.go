package supply

import (
	"context"
	"errors"
	"io"
	"time"

	"capline/internal/base/blob"
)

// A keeper is late either by its own fault, or because the store is slow and it is still loading. Going round it
// mends the first. In the second it takes the store from the very loads that would end the wait, and nothing recovers.
// A borrower tells them apart by timing a pack itself.
const (
	// probeTime is how soon a store that is not the cause delivers a pack. The first probe starts that long into a loan,
	// so a placer knows that the store is slow before its machines look for another.
	probeTime = time.Second
	// loanPatience is how long a keeper has, while the store is quick. An honest one may first have to load its packs.
	// A batch's loans share it. Those within probeTime are free, since the store need be no quicker.
	loanPatience = 3 * time.Second
)

var errLateKeeper = errors.New("the keeper is late, and the store is not")

// whileWorthWaiting returns a context that ends with errLateKeeper if a loan from the shelf's keeper should be given up.
// waited is how long the batch has spent on slow loans before.
func (s *Supply) whileWorthWaiting(ctx context.Context, f *shelf, waited time.Duration) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	began, patience := time.Now(), loanPatience-waited
	probing := time.AfterFunc(min(probeTime, patience-probeTime), func() {
		for ctx.Err() == nil && s.ctx.Err() == nil {
			if s.deliversQuickly(f) && time.Since(began) >= patience {
				cancel(errLateKeeper)
			}
		}
	})
	return ctx, func() {
		probing.Stop()
		cancel(nil)
	}
}

// deliversQuickly reports whether the store has just delivered a pack of about the shelf's size within probeTime.
// One probe runs at a time, for all callers, and always takes that long.
func (s *Supply) deliversQuickly(f *shelf) bool {
	size, err, _ := s.probing.Do("", func() (_ any, err error) {
		ctx, cancel := context.WithTimeout(s.ctx, probeTime)
		defer cancel()
		body, err := s.store.Get(ctx, f.key)
		if err == nil {
			_, err = io.Copy(io.Discard, body)
			_ = body.Close()
		}
		if err != nil && !errors.Is(err, blob.ErrNotFound) { // One job's loss is no reason to turn machines away.
			s.probeFailed.Store(true)
		}
		<-ctx.Done()
		return f.Size, err
	})
	return err == nil && size.(uint32) >= f.Size/2
}

// WasSlow reports whether, since the last call, the store has been slow while a batch waited to be borrowed.
func (s *Supply) WasSlow() bool { return s.probeFailed.Swap(false) }
