package ident

import "math/bits"

// A Set has a bit for each of some accounts' numbers, so that a whole fleet fits in one call and one command.
type Set []byte

// Add puts a number in the set.
func (s *Set) Add(number uint32) {
	if missing := int(number/8) + 1 - len(*s); missing > 0 {
		*s = append(*s, make([]byte, missing)...)
	}
	(*s)[number/8] |= 1 << (number % 8)
}

// All yields the numbers in order.
func (s Set) All(yield func(uint32) bool) {
	for at, b := range s {
		for ; b != 0; b &= b - 1 {
			if !yield(uint32(8*at + bits.TrailingZeros8(b))) {
				return
			}
		}
	}
}
