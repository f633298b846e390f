// Package sparse has a table of counts by number, whose memory follows the numbers that are in it and not the highest.
// A job has several by owner, and a small job meets few of a large fleet's owners.
package sparse

import (
	"iter"
	"slices"

	"capline/internal/base/image"
)

const (
	// slotsForEntry is how many slots of the array each number in the table pays for.
	slotsForEntry = 16
	// bytesForSlot allows for what append adds. An entry of the map takes less than its slots would.
	bytesForSlot = 5
)

// MostBytes bounds the memory of a table with so many numbers, all below span.
func MostBytes(numbers, span int64) int64 { return min(numbers*slotsForEntry, span) * bytesForSlot }

// A Table gives each number a count, which is zero until it is set. The zero value is empty.
type Table[K ~uint32] struct {
	// beyond has the numbers that dense does not reach. They move there once they are enough to pay for the slots between.
	dense  []uint32
	beyond Map[K, uint32]
	span   int
}

// Get returns a number's count.
func (t *Table[K]) Get(key K) uint32 {
	if int(key) < len(t.dense) {
		return t.dense[key]
	}
	return t.beyond.Get(key)
}

// Touch is as a Map's.
func (t *Table[K]) Touch(key K) uint32 {
	if int(key) < len(t.dense) {
		return t.dense[key]
	}
	return t.beyond.Touch(key)
}

// Set replaces a number's count.
func (t *Table[K]) Set(key K, count uint32) {
	if int(key) < len(t.dense) {
		t.dense[key] = count
	} else {
		t.setBeyond(key, count)
	}
}

// Add raises a number's count.
func (t *Table[K]) Add(key K, more uint32) { t.Set(key, t.Get(key)+more) }

func (t *Table[K]) setBeyond(key K, count uint32) {
	t.beyond.Set(key, count)
	t.span = max(t.span, int(key)+1)
	if missing := t.span - len(t.dense); missing <= t.beyond.Len()*slotsForEntry {
		t.dense = append(t.dense, make([]uint32, missing)...)
		for _, s := range t.beyond.slots {
			if s.tag != 0 {
				t.dense[s.tag-1] = s.value
			}
		}
		t.beyond = Map[K, uint32]{}
	}
}

// Span is one more than the highest number that was ever set.
func (t *Table[K]) Span() int { return t.span }

// All yields, in order, the numbers whose counts are not zero.
func (t *Table[K]) All() iter.Seq2[K, uint32] {
	return func(yield func(K, uint32) bool) {
		for key, count := range t.dense {
			if count > 0 && !yield(K(key), count) {
				return
			}
		}
		for _, key := range t.beyond.Keys() {
			if count := t.beyond.Get(key); count > 0 && !yield(key, count) {
				return
			}
		}
	}
}

// Visit saves the table, or loads an empty one. It is stored as an array or as a map, by its counts alone and not by the order in which they came.
func (t *Table[K]) Visit(im *image.Image) {
	if im.Loading() {
		t.visit(im)
		return
	}
	copied := Table[K]{slices.Clone(t.dense), t.beyond.Clone(), t.span}
	im.Later(func(im *image.Image) {
		stored := Table[K]{span: copied.span}
		for key, count := range copied.All() {
			stored.Set(key, count)
		}
		stored.visit(im)
	})
}

func (t *Table[K]) visit(im *image.Image) {
	image.Int(im, &t.span)
	image.Slice(im, &t.dense, image.Int)
	t.beyond.Visit(im, image.Int)
}

// LoadArray loads an empty table from the form that earlier releases saved: an image.Slice with a count for each number of its span.
func (t *Table[K]) LoadArray(im *image.Image) {
	var whole []uint32
	image.Slice(im, &whole, image.Int)
	t.span = len(whole)
	for key, count := range whole {
		if count > 0 {
			t.Set(K(key), count)
		}
	}
}
