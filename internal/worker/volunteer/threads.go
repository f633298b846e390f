package volunteer

import "runtime"

// Go's runtime ends a process that is refused a thread, and that may be the worker. So under a limit on threads, as a container
// or `ulimit -u` sets, the worker divides them beforehand between itself and its sandboxes.
const (
	// The worker takes one of Go's processors for each threadsPerProcessor, and has up to spareThreads beside those.
	threadsPerProcessor, spareThreads = 12, 7
	// ampleThreads are more than the most cores can use.
	ampleThreads = 1 << 14
)

// A threadLimit is shared with other programs, which now have so many.
type threadLimit struct{ most, others int }

// freeThreads is zero if no limit is near. What others have changes from moment to moment, so it counts for half of a limit at most.
func freeThreads(limits []threadLimit) (free int) {
	for _, l := range limits {
		if left := max(1, l.most-min(max(0, l.others), l.most/2)); free == 0 || left < free {
			free = left
		}
	}
	return free
}

// divideThreads gives a worker that has so many processors and threads already its processors, and its sandboxes their threads.
func divideThreads(free, processors, own int) (ownProcessors, forSandboxes int) {
	if free == 0 {
		return processors, 0
	}
	processors = min(processors, max(2, free/threadsPerProcessor))
	return processors, max(1, free-max(own, processors+spareThreads))
}

// fitThreads returns the threads that sandboxes may take, or zero for any number. It must come before the first.
func fitThreads() int {
	limits, own := threadLimits("/proc")
	processors, forSandboxes := divideThreads(freeThreads(limits), runtime.GOMAXPROCS(0), own)
	if processors < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(processors)
	}
	return forSandboxes
}
