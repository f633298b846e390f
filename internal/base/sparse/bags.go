package sparse

import "slices"

// Bags keeps a bag of numbers for each of some keys, and pours bags together at about the cost of the smaller.
// So a long history of unions takes about one pass over the numbers, and not one for each union.
type Bags[K ~uint32] struct {
	// Limit is above every number.
	Limit uint32

	byKey []*Bag
	// scratch has no bit set between two calls.
	scratch bitmap
}

// A Bag holds numbers, and tells which of them it was given more than once.
type Bag struct {
	// numbers starts with so many distinct ones. The rest have yet to be compared with those.
	numbers  []uint32
	distinct int
	repeats  []uint32
	// marks has the distinct ones, once they are so many that it takes at most twice their memory.
	marks bitmap
	// into is the bag that this one was poured into.
	into *Bag
}

type bitmap []uint64

// Of returns a key's bag, or nil if the key has been in no Join.
func (b *Bags[K]) Of(key K) *Bag {
	if int(key) >= len(b.byKey) || b.byKey[key] == nil {
		return nil
	}
	for b.byKey[key].into != nil {
		b.byKey[key] = b.byKey[key].into
	}
	return b.byKey[key]
}

// Join gives one or more keys a single bag, with all that theirs held. Every key that shared one of those shares it too.
func (b *Bags[K]) Join(keys []K) *Bag {
	var whole *Bag
	for _, key := range keys {
		if missing := int(key) + 1 - len(b.byKey); missing > 0 {
			b.byKey = append(b.byKey, make([]*Bag, missing)...)
		}
		switch part := b.Of(key); {
		case part == nil && whole == nil:
			whole = new(Bag)
			fallthrough
		case part == nil:
			b.byKey[key] = whole
		case whole == nil:
			whole = part
		case part != whole:
			whole = pour(whole, part)
		}
	}
	b.sift(whole)
	return whole
}

func pour(into, from *Bag) *Bag {
	if len(into.numbers) < len(from.numbers) {
		into, from = from, into
	}
	into.numbers, into.repeats = append(into.numbers, from.numbers...), append(into.repeats, from.repeats...)
	*from = Bag{into: into}
	return into
}

// sift moves the numbers that a bag has twice to its repeats.
func (b *Bags[K]) sift(bag *Bag) {
	if bag.distinct == len(bag.numbers) {
		return
	}
	marks, words := bag.marks, int(b.Limit/64+1)
	if marks == nil {
		if marks, b.scratch = b.scratch, nil; marks == nil {
			marks = make(bitmap, words)
		}
		for _, n := range bag.Distinct() {
			marks[n/64] |= 1 << (n % 64)
		}
	}
	kept := bag.numbers[:bag.distinct]
	for _, n := range bag.numbers[bag.distinct:] {
		if marks[n/64]&(1<<(n%64)) != 0 {
			bag.repeats = append(bag.repeats, n)
		} else {
			marks[n/64] |= 1 << (n % 64)
			kept = append(kept, n)
		}
	}
	if bag.numbers, bag.distinct = kept, len(kept); len(kept) >= words {
		bag.marks = marks
		return
	}
	for _, n := range kept {
		marks[n/64] = 0
	}
	b.scratch = marks
}

// Add puts numbers in the bag. They count from its next Join.
func (b *Bag) Add(numbers ...uint32) { b.numbers = append(b.numbers, numbers...) }

// Distinct lists each number once, in no order. It costs nothing, and later calls on the bags leave the list as it is. The caller may sort it.
func (b *Bag) Distinct() []uint32 { return b.numbers[:b.distinct:b.distinct] }

// Sorted is Distinct in order, in a list of its own.
func (b *Bag) Sorted() []uint32 { return slices.Sorted(slices.Values(b.Distinct())) }

// TakeRepeats returns the numbers that have come again since the last call, in no order and perhaps more than once.
func (b *Bag) TakeRepeats() (repeats []uint32) {
	repeats, b.repeats = b.repeats, nil
	return repeats
}
