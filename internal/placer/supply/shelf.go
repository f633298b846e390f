package supply

import (
	"context"
	"errors"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/pack"
)

// Past warmBytes of an entry the processor reads ahead by itself.
const cacheLine, warmBytes = 64, 256

var errNotHeld = errors.New("the record is not in the cache")

// A shelf is the place for one pack.
type shelf struct {
	pack.Layout
	input  *input
	number int
	key    string

	// head is the pack's header and index, once they have been read.
	head atomic.Pointer[[]byte]
	// loaded tells that the pack has had the one load that it gets unasked, or had no room for it. rent counts ranged reads since.
	loaded atomic.Bool
	rent   atomic.Int64
	// reached tells that a record has been delivered, and usedAt at which tending the last one was.
	reached atomic.Bool
	usedAt  atomic.Int64

	mu sync.Mutex
	// data is the whole pack. Without it, rest has some entries of the groups that have readers to come.
	data []byte
	rest map[uint32][]byte
	// reads counts each group's deliveries, and spent the groups that have had them all. They outlast what is held.
	reads []uint8
	spent uint32
	// reading has the groups that are being read by range, with what is closed afterwards.
	reading map[uint32]chan struct{}
	// warmSum takes what warm reads, which would otherwise not be read.
	warmSum byte
}

// usualRecord bounds the size of the pack's average record.
func (f *shelf) usualRecord() int { return int(f.Size / f.Groups) }

func (f *shelf) holds(group uint32) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.data != nil || f.rest[group] != nil
}

// readersLeft is how many deliveries of a group a clean run still has to make.
func (f *shelf) readersLeft(group uint32) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.reads == nil {
		return int(f.input.readers)
	}
	return int(f.input.readers - f.reads[group-f.First])
}

// takeTurn waits until nobody else is reading a group by range, since they may leave it in the cache.
func (f *shelf) takeTurn(ctx context.Context, group uint32) (done func(), err error) {
	for {
		f.mu.Lock()
		ended, taken := f.reading[group]
		if !taken {
			if ended = make(chan struct{}); f.reading == nil {
				f.reading = map[uint32]chan struct{}{}
			}
			f.reading[group] = ended
		}
		f.mu.Unlock()
		if !taken {
			return func() {
				f.mu.Lock()
				defer f.mu.Unlock()
				delete(f.reading, group)
				close(ended)
			}, nil
		}
		select {
		case <-ended:
		case <-ctx.Done():
			return nil, errLeft
		}
	}
}

// appendHeld appends a group's record as codec.AppendBytes does, or an empty one if it is longer than room.
// After an error, what it returns is of no use.
func (f *shelf) appendHeld(dst []byte, group uint32, room int) (_ []byte, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer faultsAreDamage(debug.SetPanicOnFault(true), &err)
	entry, err := f.entry(group)
	if err != nil {
		return nil, err
	}
	size := pack.Range{End: uint32(len(entry))}.RecordLen()
	if size > room {
		return codec.AppendLen(dst, 0), nil
	}
	dst = codec.AppendLen(dst, size)
	start := len(dst)
	// It is the copy that is checked, because a mapped file can change at any moment.
	dst = append(dst, entry...)
	_, err = f.Record(group, dst[start:])
	return dst[:start+size], err
}

// warm reads a little of the entries of those groups that are in this pack. Each is two misses in the processor's cache,
// which overlap in a tight loop, and which appendHeld would take one after another.
func (f *shelf) warm(groups []uint32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer faultsAreDamage(debug.SetPanicOnFault(true), new(error)) // appendHeld will meet the fault again
	if f.data == nil {
		return
	}
	starts := make([]uint32, 0, exchange.MaxGrants)
	for _, group := range groups {
		if group-f.First < f.Groups {
			starts = append(starts, f.Start(f.Offsets(group).Of(f.data)))
		}
	}
	for _, start := range starts {
		for at := int(start); at < min(int(start)+warmBytes, len(f.data)); at += cacheLine {
			f.warmSum += f.data[at]
		}
	}
}

func (f *shelf) entry(group uint32) ([]byte, error) {
	if f.data == nil {
		if entry := f.rest[group]; entry != nil {
			return entry, nil
		}
		return nil, errNotHeld
	}
	at, err := f.Entry(f.Offsets(group).Of(f.data))
	if err != nil || int(at.End) > len(f.data) {
		return nil, pack.ErrDamaged
	}
	return at.Of(f.data), nil
}

// faultsAreDamage is deferred by readers of a mapped file, which faults if it was cut short or its disk fails.
func faultsAreDamage(panicOnFault bool, err *error) {
	debug.SetPanicOnFault(panicOnFault)
	if cause := recover(); cause != nil {
		if _, fault := cause.(interface{ Addr() uintptr }); !fault {
			panic(cause)
		}
		*err = pack.ErrDamaged
	}
}

// spend counts a delivery of a group, and returns how many bytes that freed.
func (f *shelf) spend(group uint32) (freed int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.reads == nil {
		f.reads = make([]uint8, f.Groups)
	}
	if i := group - f.First; f.reads[i] < f.input.readers {
		f.reads[i]++
		if f.reads[i] == f.input.readers {
			f.spent, freed = f.spent+1, len(f.rest[group])
			delete(f.rest, group)
		}
	}
	return freed
}

// recount forgets the deliveries so far.
func (f *shelf) recount() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reads, f.spent = nil, 0
}

// thin keeps only the entries that have readers to come, once half have none. A pack's last cards stay in the window
// several times as long as its average one, so whole packs would take several times the memory.
func (f *shelf) thin(keepWhole bool) (freed int, empty bool, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer faultsAreDamage(debug.SetPanicOnFault(true), &err)
	if f.data == nil || keepWhole || 2*f.spent < f.Groups {
		return 0, f.data == nil && len(f.rest) == 0, nil
	}
	rest, kept := make(map[uint32][]byte, f.Groups-f.spent), 0
	for i, reads := range f.reads {
		if group := f.First + uint32(i); reads < f.input.readers {
			entry, err := f.entry(group)
			if err != nil {
				return 0, false, err
			}
			rest[group], kept = append([]byte(nil), entry...), kept+len(entry)
		}
	}
	freed = len(f.data) - kept
	unmap(f.data)
	f.data, f.rest = nil, rest
	return freed, len(rest) == 0, nil
}

// replace puts a whole pack, or nothing, in the place of what is held, and returns how many bytes that freed.
func (f *shelf) replace(data []byte) (freed int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if freed = len(f.data); f.data != nil {
		unmap(f.data)
	}
	for _, entry := range f.rest {
		freed += len(entry)
	}
	f.data, f.rest = data, nil
	return freed
}

// add puts one group's entry with what is held, unless it is there already.
func (f *shelf) add(group uint32, entry []byte) (added bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.data != nil || f.rest[group] != nil {
		return false
	}
	if f.rest == nil {
		f.rest = map[uint32][]byte{}
	}
	f.rest[group] = entry
	return true
}
