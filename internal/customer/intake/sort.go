package intake

import (
	"cmp"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// bucketBits gives buckets that fit a core's cache, up to MaxDocuments.
	bucketBits = 12
	// fewRows are sorted sooner than they are shared out.
	fewRows = 1 << 15
)

// shares are some rows in a part for each core.
type shares [][]uint32

func sharesOf(rows []uint32) shares {
	return slices.Collect(slices.Chunk(rows, max(fewRows, 1+len(rows)/runtime.GOMAXPROCS(0))))
}

func (s shares) each(do func(i int)) {
	var all sync.WaitGroup
	for i := range s {
		all.Go(func() { do(i) })
	}
	all.Wait()
}

// sortBy orders rows by key, and rows with the same key as in the file. It calls key from all cores.
//
// A key lies wherever its row does, so each comparison of two rows would miss the cache twice. The rows are dealt
// into buckets by their keys' first bits, and each bucket is sorted with its keys beside it.
func sortBy(rows []uint32, key func(uint32) uint64) {
	if len(rows) <= fewRows {
		sortBucket(rows, key, nil)
		return
	}
	shares := sharesOf(rows)
	widths := make([]int, len(shares))
	shares.each(func(i int) {
		var used uint64
		for _, row := range shares[i] {
			used |= key(row)
		}
		widths[i] = bits.Len64(used)
	})
	shift := max(0, slices.Max(widths)-bucketBits)

	// places first counts each share's rows in each bucket, and then says where the next of them goes.
	places := make([][1 << bucketBits]uint32, len(shares))
	shares.each(func(i int) {
		for _, row := range shares[i] {
			places[i][key(row)>>shift]++
		}
	})
	var starts [1<<bucketBits + 1]uint32
	for bucket := range 1 << bucketBits {
		at := starts[bucket]
		for i := range places {
			places[i][bucket], at = at, at+places[i][bucket]
		}
		starts[bucket+1] = at
	}
	dealt := make([]uint32, len(rows))
	shares.each(func(i int) {
		for _, row := range shares[i] {
			place := &places[i][key(row)>>shift]
			dealt[*place] = row
			*place++
		}
	})
	shares.each(func(i int) {
		var room []keyedRow
		for bucket := i; bucket < 1<<bucketBits; bucket += len(shares) {
			room = sortBucket(dealt[starts[bucket]:starts[bucket+1]], key, room)
		}
	})
	copy(rows, dealt)
}

// sortAlike is sortBy for a caller who seeks rows with the same key, which must be a hash. It first drops
// nine in ten of the rows that have no like, by their keys' last bits, and returns the others in the same memory.
func sortAlike(rows []uint32, key func(uint32) uint64) []uint32 {
	marks := make([]struct{ once, twice atomic.Uint64 }, 1<<bits.Len(uint(len(rows)/8)))
	last, shares := uint64(len(marks)-1), sharesOf(rows)
	shares.each(func(i int) {
		for _, row := range shares[i] {
			k := key(row)
			if mark, bit := &marks[k/64&last], uint64(1)<<(k%64); mark.twice.Load()&bit == 0 && mark.once.Or(bit)&bit != 0 {
				mark.twice.Or(bit)
			}
		}
	})
	shares.each(func(i int) {
		shares[i] = slices.DeleteFunc(shares[i], func(row uint32) bool {
			k := key(row)
			return marks[k/64&last].twice.Load()&(1<<(k%64)) == 0
		})
	})
	rows = rows[:0]
	for _, share := range shares {
		rows = append(rows, share...)
	}
	sortBy(rows, key)
	return rows
}

// inOrder fills rows with 0, 1, 2 and so on.
func inOrder(rows []uint32) []uint32 {
	for i := range rows {
		rows[i] = uint32(i)
	}
	return rows
}

type keyedRow struct {
	key uint64
	row uint32
}

func (a keyedRow) compare(b keyedRow) int {
	if a.key != b.key {
		return cmp.Compare(a.key, b.key)
	}
	return cmp.Compare(a.row, b.row)
}

// sortBucket returns its working space, for the next call. It takes none for a large bucket, which may have every row.
func sortBucket(rows []uint32, key func(uint32) uint64, room []keyedRow) []keyedRow {
	if len(rows) > 2*fewRows {
		slices.SortFunc(rows, func(a, b uint32) int { return keyedRow{key(a), a}.compare(keyedRow{key(b), b}) })
		return room
	}
	room = slices.Grow(room[:0], len(rows))
	for _, row := range rows {
		room = append(room, keyedRow{key(row), row})
	}
	slices.SortFunc(room, keyedRow.compare)
	for i, sorted := range room {
		rows[i] = sorted.row
	}
	return room
}
