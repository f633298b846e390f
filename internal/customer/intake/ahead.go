package intake

import (
	"context"
	"iter"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// stretchBytes is about how much one goroutine reads at a time. A document counts for documentBytes more
	// than its size, which stands for its ID and bounds a stretch of empty documents.
	stretchBytes  = 512 << 10
	documentBytes = 128
	// aheadBytes bounds what is read before the caller has asked for it, but for one group that is larger.
	aheadBytes = 16 << 20
)

// A stretch is some consecutive groups. Its other fields may be read once done is closed.
type stretch struct {
	weight int64
	done   chan struct{}
	groups [][]Document
	// err is what followed the groups, if it was not the stretch's end.
	err error
}

// All yields every group, in an order that depends only on the input and the
// options, and stops after an error. The caller may keep what it is given. A
// group that differs from what Scan read is never yielded: see ErrChanged.
// All may be called any number of times, also concurrently.
//
// Parsing costs far more than sealing, so stretches of groups are read ahead on all cores.
func (in *Input) All(ctx context.Context) iter.Seq2[[]Document, error] {
	return func(yield func([]Document, error) bool) {
		var readers sync.WaitGroup
		defer readers.Wait()
		reading, stop := context.WithCancel(ctx)
		defer stop()
		memory, stretches := semaphore.NewWeighted(aheadBytes), make(chan *stretch, runtime.GOMAXPROCS(0))
		readers.Go(func() { in.readAhead(reading, memory, stretches, &readers) })

		next := 0
		for s := range stretches {
			<-s.done
			for _, docs := range s.groups {
				next++
				if !yield(docs, nil) {
					return
				}
			}
			if s.err != nil {
				yield(nil, s.err)
				return
			}
			memory.Release(s.weight)
		}
		if next < in.Groups {
			yield(nil, ctx.Err())
		}
	}
}

// readAhead starts a reader for each stretch in turn, and closes stretches after the last or when ctx ends.
func (in *Input) readAhead(ctx context.Context, memory *semaphore.Weighted, stretches chan<- *stretch, readers *sync.WaitGroup) {
	defer close(stretches)
	for first := 0; first < in.Groups; {
		start := first
		end, size := in.stretchFrom(start)
		s := &stretch{weight: min(size, aheadBytes), done: make(chan struct{})}
		if memory.Acquire(ctx, s.weight) != nil {
			return
		}
		select {
		case stretches <- s:
		case <-ctx.Done():
			return
		}
		readers.Go(func() { in.fill(ctx, s, start, end) })
		first = end
	}
}

func (in *Input) stretchFrom(first int) (end int, size int64) {
	for end = first; end < in.Groups && size < stretchBytes; end++ {
		for _, row := range in.layout.rowsOf(end) {
			size += documentBytes + int64(in.places.at(row).size)
		}
	}
	return end, size
}

func (in *Input) fill(ctx context.Context, s *stretch, first, end int) {
	defer close(s.done)
	reader := in.source.newReader()
	for group := first; group < end; group++ {
		var docs []Document
		docs, s.err = in.fetch(ctx, reader, in.layout.rowsOf(group))
		if s.err != nil {
			return
		}
		s.groups = append(s.groups, docs)
	}
}
