package fetcher

import (
	"context"
	"errors"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/worker/datacache"
	"capline/internal/worker/loop"
)

// Data that its jobs can do without is fetched only if it would arrive while they have work left.
// The shards say how long that is, and only the machine knows its link.

const (
	// hopedSpeed, a gigabit, is that of a link until it has been timed for timedAfter.
	hopedSpeed = 125e6
	timedAfter = 5 * time.Second
	// A timing is believed for restsPerWait times as long as it took, and at most for speedLasts. So a mirror that the
	// whole fleet crowds for some seconds is soon tried again, and a slow link spends little of its time on tries.
	speedLasts = 15 * time.Minute

	roomCheckEvery = time.Second / 4
)

var errNotWorth = errors.New("its jobs would end before it had come")

// A speed is the bytes a second at which data last came.
type speed struct {
	perSecond float64
	until     loop.Moment
}

// isWorth reports whether to fetch so many more bytes of a file.
func (f *Fetcher) isWorth(file *dataFile, bytes int64) bool {
	perSecond := hopedSpeed
	if f.loop.Now() < f.speed.until {
		perSecond = f.speed.perSecond
	}
	if f.config.Rate > 0 {
		perSecond = min(perSecond, float64(f.config.Rate))
	}
	return !file.Optional || float64(bytes) <= perSecond*60*float64(file.Minutes) || f.readsData(file.Data)
}

// awaitWorth returns false if ctx ends first.
func (f *Fetcher) awaitWorth(ctx context.Context, file *dataFile, data spec.Data) (worth bool) {
	for !worth && ctx.Err() == nil {
		lacking := f.config.Store.Lacks(data)
		hurried, hurry := context.WithCancel(ctx)
		wait := speedLasts
		f.loop.Change(func() {
			if believed := f.speed.until - f.loop.Now(); believed > 0 {
				wait = believed
			}
			worth = f.isWorth(file, lacking)
			file.hurry, file.putOff = hurry, !worth
			if worth && lacking > 0 && !f.mayTakeRoom(file) {
				worth, wait = false, roomCheckEvery
			}
		})
		if !worth {
			sleep.For(hurried, wait)
		}
		hurry()
	}
	return worth
}

// A transfer is one try to make a file whole. The loop's lock guards it.
type transfer struct {
	fetcher *Fetcher
	file    *dataFile
	data    spec.Data
	// So many bytes of parts have arrived since the index did.
	arrived int64
	since   loop.Moment
}

// get implements datacache.Get.
func (t *transfer) get(ctx context.Context, kind pack.Kind, hash ident.Hash, to datacache.Place) (int64, error) {
	f, worth := t.fetcher, false
	lacking := f.config.Store.Lacks(t.data)
	f.loop.Change(func() {
		t.file.checking, worth = false, f.isWorth(t.file, lacking)
		if !t.file.mended {
			t.file.mended, t.file.tried = true, true
			t.file.announce()
		}
	})
	if !worth {
		return 0, errNotWorth
	}
	length, err := f.fetchPart(ctx, t.file, kind, hash, to)
	if err != nil {
		return 0, err
	}
	f.loop.Change(func() {
		now := f.loop.Now()
		if kind == pack.DataIndexes {
			t.since = now
			return
		}
		t.arrived += length
		if took := now - t.since; took >= timedAfter {
			const onTheWay = (datacache.PartsAtOnce - 1) * spec.DataPartBytes // These may be all but there.
			f.speed = speed{float64(t.arrived+onTheWay) / took.Seconds(), now + min(restsPerWait*took, speedLasts)}
		}
	})
	return length, nil
}
