// Package paged has a list for the tables that grow with a job. A shard deals nothing while it copies one of those,
// so this list is never copied whole: not to grow, not to shrink, and not for a snapshot.
package paged

import (
	"iter"
	"slices"
)

const (
	pageBits = 14
	pageSize = 1 << pageBits
)

// A List is a sequence of elements. The zero value is empty.
type List[T any] struct {
	// pages are all full but the last, which is not empty.
	pages  [][]T
	length int
	// captures are the snapshots that may still be reading the pages.
	captures []*capture[T]
}

// Of returns a list of so many elements.
func Of[T any](length int, element func(at int) T) List[T] {
	var l List[T]
	for first := 0; first < length; first += pageSize {
		page := l.addPage(length)
		for i := range page {
			page[i] = element(first + i)
		}
	}
	return l
}

// addPage adds the next page of a list that is to have this length.
func (l *List[T]) addPage(length int) []T {
	page := make([]T, min(pageSize, length-l.length))
	l.pages, l.length = append(l.pages, page), l.length+len(page)
	return page
}

// Len is the number of elements.
func (l *List[T]) Len() int { return l.length }

// Peek returns an element that the caller must not change, since a snapshot may be reading it.
func (l *List[T]) Peek(at int) *T { return &l.pages[at>>pageBits][at&(pageSize-1)] }

// At returns an element to change in place, until the next Append, Capture or Visit.
func (l *List[T]) At(at int) *T {
	if len(l.captures) > 0 {
		l.preserve(at)
	}
	return l.Peek(at)
}

// Append adds an element at the end.
func (l *List[T]) Append(element T) {
	last := l.length >> pageBits
	if last == len(l.pages) {
		l.pages = append(l.pages, nil)
	}
	page := l.pages[last]
	if len(page) == cap(page) {
		// Only a short list starts small, since most jobs are.
		page = append(make([]T, 0, min(pageSize, 2*l.length+1)), page...)
	}
	l.pages[last] = page[:len(page)+1]
	l.length++
	*l.At(l.length - 1) = element
}

// Truncate keeps the first so many elements, and frees the pages after them.
func (l *List[T]) Truncate(length int) {
	if kept := (length + pageSize - 1) >> pageBits; kept < len(l.pages) {
		l.pages = slices.Delete(l.pages, kept, len(l.pages))
	}
	if rest := length & (pageSize - 1); rest > 0 {
		l.pages[length>>pageBits] = l.pages[length>>pageBits][:rest]
	}
	l.length = length
}

// Pages yields the elements a stretch at a time, each with the position of its first. The caller must not change them.
func (l *List[T]) Pages() iter.Seq2[int, []T] {
	return func(yield func(int, []T) bool) {
		for n, page := range l.pages {
			if !yield(n<<pageBits, page) {
				return
			}
		}
	}
}
