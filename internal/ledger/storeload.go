package ledger

import (
	"slices"
	"sync"
	"time"
)

// A storeLoad is the large writes that a ledger has on their way to the blob store.
type storeLoad struct {
	mu sync.Mutex
	// begun and ended count their bytes.
	begun, ended int64
	// running is oldest first.
	running []*largeWrite
}

type largeWrite struct {
	began       time.Time
	endedBefore int64
}

func (l *storeLoad) add(bytes int64) (end func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	write := &largeWrite{time.Now(), l.ended}
	l.begun, l.running = l.begun+bytes, append(l.running, write)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.ended += bytes
		l.running = slices.DeleteFunc(l.running, func(other *largeWrite) bool { return other == write })
	}
}

// leastTime is how long so many bytes have taken at the least, or zero unless some write has run for so long.
// While the oldest ran, the line can have carried no more than all the writes that ran with it.
func (l *storeLoad) leastTime(bytes int64, lasted time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.running) == 0 || time.Since(l.running[0].began) < lasted {
		return 0
	}
	oldest := l.running[0]
	return time.Duration(float64(time.Since(oldest.began)) * float64(bytes) / float64(l.begun-oldest.endedBefore))
}
