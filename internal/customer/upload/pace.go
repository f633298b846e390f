package upload

import (
	"context"
	"time"

	"capline/internal/base/sleep"
)

// crawl is how many times slower than another a placer may be. Uploads that share one link differ by less.
const crawl = 10

// An outpacedError ends an attempt that another placer would have finished long ago.
type outpacedError struct{ by int }

func (outpacedError) Error() string { return "another placer is far quicker" }

func (u *Uploader) notePace(placer, bytes int, took time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if bytes > 0 {
		u.pace[placer] = took.Seconds() / float64(bytes)
	}
}

// quickerThan returns the quickest other placer, if an attempt has lasted far longer than that one would need.
func (u *Uploader) quickerThan(placer, bytes int, lasted time.Duration) (quickest int, found bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	best := lasted.Seconds() / crawl
	for other, pace := range u.pace {
		if needs := pace * float64(bytes); other != placer && needs > 0 && needs < best {
			quickest, best, found = other, needs, true
		}
	}
	return quickest, found && lasted > u.stall
}

// race gives up an attempt whose placer crawls, until ctx ends. Others may show that only after it has begun.
func (u *Uploader) race(ctx context.Context, placer, bytes int, giveUp func(error)) {
	for began := time.Now(); sleep.For(ctx, time.Second); {
		if other, found := u.quickerThan(placer, bytes, time.Since(began)); found {
			giveUp(outpacedError{other})
		}
	}
}
