package supply

import (
	"context"
	"errors"
	"maps"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"capline/internal/base/codec"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

var (
	errNotResident = errors.New("the pack is not resident")
	errNoSuchGroup = errors.New("the job has no such group")
)

// A stock is what the placer holds of one job.
type stock struct {
	job     Job
	groups  uint32
	bytes   uint64
	firsts  []uint32 // the first group of each shelf, packed for searching
	shelves []shelf

	// mu guards retired and the shelves' data and head. Memory is unmapped only once no reader can hold it.
	mu      sync.RWMutex
	retired bool
	// reads counts records asked for, and refused tells that a pack found no room, since the last tending.
	reads   atomic.Int64
	refused atomic.Bool

	// heat is a moving average of reads for each byte of the job. It and idle belong to the tending goroutine.
	heat float64
	idle int
}

// A shelf is the place for one pack.
type shelf struct {
	pack.Layout
	// data is the whole pack while it is resident. Otherwise head may be its header and index.
	data, head []byte
	hash       ident.Hash
	// rent is what ranged reads of the pack have cost, in bytes.
	rent atomic.Int64
	// claimed tells that the pack is resident or being loaded.
	claimed atomic.Bool
	stripe  *stripe
}

// open returns the job's stock, and reads its manifest if need be.
func (s *Supply) open(ctx context.Context, job Job) (*stock, error) {
	for {
		if known := (*s.stocks.Load())[job]; known != nil {
			return known, nil
		}
		select {
		case result := <-s.opening.DoChan(string(job.ID[:])+string(job.Manifest[:]), func() (any, error) { return s.readStock(job) }):
			// A caller that joined a hung read late has time left for one of its own.
			if !result.Shared || !errors.Is(result.Err, context.DeadlineExceeded) {
				known, _ := result.Val.(*stock)
				return known, result.Err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// readStock is shared among callers, so it must not end with the context of whichever came first.
func (s *Supply) readStock(job Job) (*stock, error) {
	ctx, cancel := context.WithTimeout(s.ctx, storeTimeout)
	defer cancel()
	manifest, err := pack.LoadManifest(ctx, s.store, job.ID, job.Manifest)
	if err != nil {
		return nil, err
	}
	return s.adopt(newStock(job, manifest)), nil
}

func newStock(job Job, manifest *pack.Manifest) *stock {
	k := &stock{job: job, groups: manifest.Terms.Groups, bytes: manifest.InputBytes(), shelves: make([]shelf, len(manifest.Packs))}
	var run *stripe
	for i, layout := range manifest.Layouts() {
		if i%stripePacks == 0 {
			run = &stripe{number: i / stripePacks}
		}
		k.firsts = append(k.firsts, layout.First)
		k.shelves[i].Layout, k.shelves[i].hash, k.shelves[i].stripe = layout, manifest.Packs[i].Hash, run
	}
	return k
}

// adopt returns the stock of fresh's job, which is fresh unless there already is one.
func (s *Supply) adopt(fresh *stock) *stock {
	s.mu.Lock()
	defer s.mu.Unlock()
	stocks := maps.Clone(*s.stocks.Load())
	if stocks[fresh.job] == nil {
		stocks[fresh.job] = fresh
		if s.folder != nil && s.ctx.Err() == nil {
			s.background.Go(func() { s.mapCached(fresh) })
		}
	}
	s.stocks.Store(&stocks)
	return stocks[fresh.job]
}

// shelfOf returns the shelf that holds a group, or nil.
func (k *stock) shelfOf(group uint32) *shelf {
	if group >= k.groups {
		return nil
	}
	i, found := slices.BinarySearch(k.firsts, group)
	if !found {
		i--
	}
	return &k.shelves[i]
}

func (f *shelf) key() string { return pack.Packs.Key(f.Job, f.hash) }

// appendResident appends the records of groups from resident packs, as TryAppend describes, up to room bytes in all.
// After an error, what it returns is of no use.
func (k *stock) appendResident(dst []byte, groups []uint32, room int) (_ []byte, err error) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	// A mapped file that was cut short, or whose disk fails, faults when it is read.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			if _, fault := cause.(interface{ Addr() uintptr }); !fault {
				panic(cause)
			}
			err = pack.ErrDamaged
		}
	}()
	var space [64]spot
	spots, err := k.spotsOf(space[:0], groups)
	if err != nil {
		return nil, err
	}
	total := 0
	for _, at := range spots {
		total += at.entry.Len()
	}
	dst = slices.Grow(dst, min(total, room))
	for i, at := range spots {
		size := at.entry.RecordLen()
		if size > room {
			dst = codec.AppendLen(dst, 0)
			continue
		}
		room -= size
		dst = codec.AppendLen(dst, size)
		start := len(dst)
		// It is the copy that is checked, because a mapped file can change at any moment.
		dst = append(dst, at.entry.Of(at.shelf.data)...)
		if _, err := at.shelf.Record(groups[i], dst[start:]); err != nil {
			return nil, err
		}
		dst = dst[:start+size]
	}
	return dst, nil
}

// A spot is where a resident record lies.
type spot struct {
	shelf *shelf
	entry pack.Range
	// touched is kept so that the compiler keeps the reads behind it.
	touched byte
}

// spotsOf finds a hand's records. A random record misses the CPU's caches twice, in the index and in the entry,
// and that is most of its cost. Short loops over the whole hand let those misses overlap.
func (k *stock) spotsOf(spots []spot, groups []uint32) (_ []spot, err error) {
	for _, group := range groups {
		f := k.shelfOf(group)
		if f == nil || f.data == nil {
			return nil, errNotResident
		}
		spots = append(spots, spot{shelf: f})
	}
	for i, at := range spots {
		spots[i].touched = at.shelf.data[at.shelf.Offsets(groups[i]).Start]
	}
	for i, at := range spots {
		if spots[i].entry, err = at.shelf.Entry(at.shelf.Offsets(groups[i]).Of(at.shelf.data)); err != nil {
			return nil, err
		}
	}
	for i, at := range spots {
		spots[i].touched = at.shelf.data[at.entry.Start] ^ at.shelf.data[at.entry.End-1]
	}
	return spots, nil
}
