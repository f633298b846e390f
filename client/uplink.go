package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// packsInFlight is how many packs a client uploads at once, over all of its jobs. That is enough to fill a link.
const packsInFlight = 2 * workingPacks

// An uplink shares a client's link among its jobs. If all had an equal part, none would open until nearly all could,
// and the volunteers would stand idle until then. So the job with the least left to upload goes first.
type uplink struct {
	mu      sync.Mutex
	sending int
	waiting []*waitingPack
}

type waitingPack struct {
	left func() int64
	turn chan struct{}
}

// send runs upload when its turn comes. left tells how many bytes its job has yet to upload.
func (u *uplink) send(ctx context.Context, left func() int64, upload func() error) error {
	w := &waitingPack{left: left, turn: make(chan struct{})}
	u.change(func() { u.waiting = append(u.waiting, w) })
	defer u.change(func() {
		if at := slices.Index(u.waiting, w); at >= 0 {
			u.waiting = slices.Delete(u.waiting, at, at+1)
		} else {
			u.sending--
		}
	})
	select {
	case <-w.turn:
		return upload()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// change applies an edit, and then gives out the turns that are free.
func (u *uplink) change(edit func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for edit(); u.sending < packsInFlight && len(u.waiting) > 0; u.sending++ {
		next := slices.MinFunc(u.waiting, func(a, b *waitingPack) int { return cmp.Compare(a.left(), b.left()) })
		u.waiting = slices.DeleteFunc(u.waiting, func(w *waitingPack) bool { return w == next })
		close(next.turn)
	}
}
