package usage

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/ledger/lead"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// Each day's sum is kept in the store too, so a record is read only once. A listing shows which sums are out of date.

const readsAtOnce = 32

// A Sum is the work of some jobs. One that a Book has returned never changes.
type Sum struct {
	// Customers go by the names that they were invited under.
	Customers map[string]api.Work           `json:"customers"`
	Owners    map[ident.Enrollment]api.Work `json:"owners"`
	// Unreadable counts the records that are damaged.
	Unreadable int `json:"-"`
}

func newSum() Sum {
	return Sum{Customers: map[string]api.Work{}, Owners: map[ident.Enrollment]api.Work{}}
}

func (s *Sum) add(more Sum) {
	for name, work := range more.Customers {
		s.Customers[name] = s.Customers[name].Plus(work)
	}
	for e, work := range more.Owners {
		s.Owners[e] = s.Owners[e].Plus(work)
	}
	s.Unreadable += more.Unreadable
}

func (s *Sum) addRecord(r record) {
	whole := r.Size.work(r.Groups, r.Combines)
	whole.Jobs = r.Jobs
	for _, share := range r.Owners {
		work := r.Size.work(uint64(share.Groups), uint64(share.Combines))
		work.Results, work.Refuted = work.Groups+work.Combines, uint64(share.Refuted)
		s.Owners[share.Enrollment] = s.Owners[share.Enrollment].Plus(work)
		whole.Results, whole.Refuted = whole.Results+work.Results, whole.Refuted+work.Refuted
	}
	s.Customers[r.Customer] = s.Customers[r.Customer].Plus(whole)
}

// A digest stands for a set of keys, in any order.
type digest [sha256.Size]byte

func (d digest) join(other digest) digest {
	subtle.XORBytes(d[:], d[:], other[:])
	return d
}

func (d digest) with(key string) digest { return d.join(sha256.Sum256([]byte(key))) }

// earlierDays is the sum of the days before today in a period that was asked for.
type earlierDays struct {
	Sum
	keys digest
}

// lifetime is the sum of all days, which every worker may ask for.
type lifetime struct {
	mu         sync.Mutex
	sum        Sum
	freshUntil time.Time
}

func (l *lifetime) get() (_ Sum, fresh bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sum, time.Now().Before(l.freshUntil)
}

func (l *lifetime) set(sum Sum, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sum, l.freshUntil = sum, time.Now().Add(lead.PauseAfter(took, time.Second))
}

// Sum adds up the jobs that ended in a period.
func (b *Book) Sum(ctx context.Context, period api.Period) (Sum, error) {
	return b.inTurn(ctx, func(ctx context.Context) (Sum, error) { return b.sum(ctx, period) })
}

// Lifetime is Sum for all days. It is made again only after 30 times as long as that took.
func (b *Book) Lifetime(ctx context.Context) (Sum, error) {
	if sum, fresh := b.lifetime.get(); fresh {
		return sum, nil
	}
	return b.inTurn(ctx, func(ctx context.Context) (Sum, error) {
		if sum, fresh := b.lifetime.get(); fresh {
			return sum, nil
		}
		began := time.Now()
		sum, err := b.sum(ctx, api.Period{})
		if err == nil {
			b.lifetime.set(sum, time.Since(began))
		}
		return sum, err
	})
}

// inTurn finishes a sum even if its caller gives up, so that the next try finds the days' sums made.
func (b *Book) inTurn(ctx context.Context, work func(context.Context) (Sum, error)) (Sum, error) {
	var sum Sum
	err := b.summing.Acquire(ctx, 1)
	if err == nil {
		done := make(chan error, 1)
		go func() {
			defer b.summing.Release(1)
			ctx, cancel := headway.Within(b.life, storePatience)
			defer cancel()
			var err error
			sum, err = work(ctx)
			done <- err
		}()
		select {
		case err = <-done:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err != nil {
		return Sum{}, api.Errorf(api.Unavailable, "the records of usage have not been added up yet: %v", err)
	}
	return sum, nil
}

func (b *Book) sum(ctx context.Context, period api.Period) (Sum, error) {
	days := map[string]digest{}
	err := b.list(ctx, sharedStart(period), func(e entry) {
		if period.Has(e.day) {
			days[e.day] = days[e.day].with(e.key)
		}
	})
	if err != nil {
		return Sum{}, err
	}
	today, kept := dayOf(b.Now()), &b.other
	if period == (api.Period{}) {
		kept = &b.ever
	}
	earlier := maps.Clone(days)
	maps.DeleteFunc(earlier, func(day string, _ digest) bool { return day >= today })
	maps.DeleteFunc(days, func(day string, _ digest) bool { return day < today })
	var keys digest
	for _, d := range earlier {
		keys = keys.join(d)
	}
	if kept.keys != keys || kept.Unreadable > 0 {
		sum, err := b.sumDays(ctx, earlier)
		if err != nil {
			return Sum{}, err
		}
		*kept = earlierDays{sum, keys}
	}
	sum, err := b.sumDays(ctx, days)
	sum.add(kept.Sum)
	return sum, err
}

// sharedStart returns the year, month and day that both ends of a period have, as far as they do.
func sharedStart(period api.Period) string {
	from, to := strings.Split(period.From, "-"), strings.Split(period.To, "-")
	n := 0
	for n < min(len(from), len(to)) && from[n] == to[n] {
		n++
	}
	return strings.Join(from[:n], "-")
}

// An entry is a record's key, and what that says.
type entry struct {
	key, day, name string
	events         uint64
}

func (b *Book) list(ctx context.Context, days string, visit func(entry)) error {
	for info, err := range b.Blobs.List(ctx, b.folderOf(days)) {
		if err != nil {
			return err
		}
		headway.Note(ctx)
		parts := strings.Split(strings.TrimPrefix(info.Key, b.folderOf("")+"/"), "/")
		if events, err := strconv.ParseUint(parts[len(parts)-1], 10, 64); err == nil && len(parts) == 5 {
			visit(entry{info.Key, strings.Join(parts[:3], "-"), parts[3], events})
		}
	}
	return nil
}

func (b *Book) sumDays(ctx context.Context, days map[string]digest) (Sum, error) {
	total := newSum()
	for day, keys := range days {
		sum, err := b.sumDay(ctx, day, keys)
		if err != nil {
			return total, err
		}
		total.add(sum)
	}
	return total, nil
}

// A daySum is one day's, as it is stored.
type daySum struct {
	Version int `json:"capline_usage_sum"`
	Sum
	// Keys is of the day's records, if all could be read. Counted has the events of the one that was counted under each name.
	Keys    digest            `json:"keys"`
	Counted map[string]uint64 `json:"counted"`
}

func newDaySum() daySum {
	return daySum{Version: recordVersion, Sum: newSum(), Counted: map[string]uint64{}}
}

func (b *Book) sumDay(ctx context.Context, day string, keys digest) (Sum, error) {
	key, sum := b.folder+"/sums/"+day, daySum{}
	err := b.read(ctx, key, &sum)
	if errors.Is(err, blob.ErrNotFound) || errors.Is(err, errDamaged) || err == nil && sum.Version != recordVersion {
		sum = newDaySum()
	} else if err != nil || sum.Keys == keys {
		return sum.Sum, err
	}
	fullest := map[string]entry{}
	sum.Keys = digest{}
	err = b.list(ctx, day, func(e entry) {
		sum.Keys = sum.Keys.with(e.key)
		if e.events >= fullest[e.name].events {
			fullest[e.name] = e
		}
	})
	if err != nil {
		return Sum{}, err
	}
	if err := b.bringUpToDate(ctx, &sum, slices.Collect(maps.Values(fullest))); err != nil {
		return Sum{}, err
	}
	sealed, err := b.Vault.SealJSON(sum, key)
	if err == nil {
		err = b.Blobs.Put(ctx, key, bytes.NewReader(sealed), int64(len(sealed)))
	}
	if err != nil {
		b.Logger.Debug("cannot keep a day's sum of usage, which will be made again", "day", day, "error", err)
	}
	return sum.Sum, nil
}

// bringUpToDate adds the records that a day's sum lacks. It starts again if one takes the place of another.
func (b *Book) bringUpToDate(ctx context.Context, sum *daySum, entries []entry) error {
	replaces := func(e entry) bool {
		events, counted := sum.Counted[e.name]
		return counted && events < e.events
	}
	if slices.ContainsFunc(entries, replaces) {
		sum.Sum, sum.Counted = newSum(), map[string]uint64{}
	}
	entries = slices.DeleteFunc(entries, func(e entry) bool {
		_, counted := sum.Counted[e.name]
		return counted
	})
	var mu sync.Mutex
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(readsAtOnce)
	for _, e := range entries {
		reading.Go(func() error {
			var r record
			err := b.read(ctx, e.key, &r)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case errors.Is(err, errDamaged), errors.Is(err, blob.ErrNotFound), err == nil && r.Version != recordVersion:
				b.Logger.Warn("a record of usage is damaged, or from a later release: put it back from a copy of the blob store", "blob", e.key, "error", err)
				sum.Unreadable, sum.Keys = sum.Unreadable+1, digest{}
			case err != nil:
				return err
			default:
				sum.addRecord(r)
				sum.Counted[e.name] = e.events
			}
			return nil
		})
	}
	return reading.Wait()
}

var errDamaged = errors.New("it is damaged")

func (b *Book) read(ctx context.Context, key string, into any) error {
	body, err := b.Blobs.Get(ctx, key)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	sealed, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	headway.Note(ctx)
	if err := b.Vault.OpenJSON(bytes.NewReader(sealed), key, into); err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return nil
}
