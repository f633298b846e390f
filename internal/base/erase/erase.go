// Package erase keeps secrets that a process has dropped from staying in its memory, where a core dump or swap would have them.
//
// Ciphers and decoders make copies that their callers cannot reach, so nothing here follows a secret. The collector
// overwrites all that it frees, and code that passes a secret by value runs on a part of the stack that is then zeroed.
package erase

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"capline/internal/base/sleep"
)

const (
	// StackBytes is what each call of After takes.
	StackBytes = 256 << 10
	// depth is more stack than any work needs. Together with ballast it makes a stack of StackBytes.
	depth = 96 << 10
	// ballast is over a quarter of that stack, so the collector does not move the work to a smaller one and leave this unwiped.
	ballast = 72 << 10

	// collections frees what a sync.Pool holds, which takes three, and allows for two that had begun already.
	collections  = 5
	collectEvery = 8 * time.Second
)

// owed counts the collections that must still end before all that has been dropped is overwritten.
var owed atomic.Int32

// Dropped tells that the last reference to a secret has gone.
func Dropped() { owed.Store(collections) }

// After runs work, and then erases what it left on the stack. What it left on the heap counts as Dropped.
//
//go:noinline
func After(work func()) {
	var weight [ballast]byte
	zeroStack() // The stack grows now, and not under the work, where growing would leave a copy.
	work()
	zeroStack()
	use(weight[:])
	Dropped()
}

//go:noinline
func zeroStack() {
	var frame [depth]byte
	use(frame[:])
}

// ShallowStack zeroes the 4 KiB of stack below its caller. It is for a hot path, to call before and after work that needs no more.
//
//go:noinline
func ShallowStack() {
	var frame [4 << 10]byte
	use(frame[:])
}

//go:noinline
func use([]byte) {}

// Collect runs the collections that are owed, until ctx ends. A busy process has enough of its own, and gets none.
func Collect(ctx context.Context) {
	for before := cycles(); sleep.For(ctx, collectEvery); before = cycles() {
		left := owed.Load()
		if left == 0 {
			continue
		}
		owed.CompareAndSwap(left, left-1)
		if cycles() == before {
			runtime.GC()
		}
	}
}

func cycles() uint64 {
	sample := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
