package paged

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"capline/internal/base/image"
)

// A capture is a list as it was at one moment. It shares the list's pages, and the list sets aside each element before
// it first changes. Copying a page at its first change would not do: draws are uniform, so all would be copied at once.
type capture[T any] struct {
	pages   []sharedPage[T]
	written atomic.Bool
}

type sharedPage[T any] struct {
	// mu orders the list's owner and the snapshot's writer.
	mu sync.Mutex
	// live is nil once the writer has read it.
	live []T
	// changed has a bit for each element of live that the writer must leave alone. Only the list's owner sets them.
	changed   *bitmap
	originals []original[T]
}

type original[T any] struct {
	at      uint32
	element T
}

type bitmap [pageSize / 64]uint64

func (b *bitmap) has(at int) bool { return b != nil && b[at/64]&(1<<(at%64)) != 0 }

// Visit saves or loads the list, in the form of an image.Slice.
func (l *List[T]) Visit(im *image.Image, visit func(*image.Image, *T)) {
	length := l.length
	image.Int(im, &length)
	if im.Loading() {
		for *l = (List[T]{}); l.length < length && im.Check(true); {
			image.Each(im, l.addPage(length), visit)
		}
		return
	}
	pages := l.Capture()
	im.Later(func(im *image.Image) {
		for page := range pages {
			image.Each(im, page, visit)
		}
	})
}

// Capture returns the elements as they are now, though not what they point to, in stretches that reuse one slice.
// Any goroutine may range over them, once, while the list changes. Until then the list keeps what it replaces.
func (l *List[T]) Capture() iter.Seq[[]T] {
	c := &capture[T]{pages: make([]sharedPage[T], len(l.pages))}
	for n, page := range l.pages {
		c.pages[n].live = page
	}
	l.dropWritten()
	l.captures = append(l.captures, c)
	return func(yield func([]T) bool) {
		defer c.written.Store(true)
		var page []T
		for n := range c.pages {
			if page = c.pages[n].take(page); !yield(page) {
				return
			}
		}
	}
}

func (l *List[T]) dropWritten() {
	l.captures = slices.DeleteFunc(l.captures, func(c *capture[T]) bool { return c.written.Load() })
}

// preserve keeps an element that is about to change for every snapshot that has yet to read it.
func (l *List[T]) preserve(at int) {
	n, anyWritten := at>>pageBits, false
	for _, c := range l.captures {
		if c.written.Load() {
			anyWritten = true
		} else if n < len(c.pages) {
			c.pages[n].preserve(at & (pageSize - 1))
		}
	}
	if anyWritten {
		l.dropWritten()
	}
}

func (p *sharedPage[T]) preserve(at int) {
	if p.changed.has(at) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if at >= len(p.live) {
		return
	}
	if p.changed == nil {
		p.changed = new(bitmap)
	}
	p.changed[at/64] |= 1 << (at % 64)
	p.originals = append(p.originals, original[T]{uint32(at), p.live[at]})
}

// take returns the page as it was at the capture, in buf if that has room, and leaves the page to the list.
func (p *sharedPage[T]) take(buf []T) []T {
	p.mu.Lock()
	defer p.mu.Unlock()
	buf = slices.Grow(buf[:0], len(p.live))[:len(p.live)]
	for at := range p.live {
		if !p.changed.has(at) {
			buf[at] = p.live[at]
		}
	}
	for _, o := range p.originals {
		buf[o.at] = o.element
	}
	p.live, p.originals = nil, nil
	return buf
}
