package sent

import (
	"iter"
	"math/bits"
)

// A multimap has values of 32 bits under hashes of 32 bits. Nearly every hash that is looked up is absent, and a sieve that
// is an eighth of its size says so. It does not grow.
type multimap struct {
	// slots have a hash above a value, which is never zero.
	slots, sieve []uint64
}

func newMultimap(entries int) *multimap {
	slots := max(1<<10, 1<<bits.Len(uint(entries+entries/3)))
	return &multimap{make([]uint64, slots), make([]uint64, slots/8)}
}

// room is how many entries it takes before it grows slow.
func (m *multimap) room() int { return len(m.slots) / 4 * 3 }

func (m *multimap) clear() {
	clear(m.slots)
	clear(m.sieve)
}

func holesOf(hash uint32) uint64 { return 1<<(hash>>26) | 1<<(hash>>20%64) }

func (m *multimap) mayHave(hash uint32) bool {
	return holesOf(hash)&^m.sieve[int(hash)&(len(m.sieve)-1)] == 0
}

// slotOf returns the first slot that has a hash, or else the empty one that would.
func (m *multimap) slotOf(hash uint32) int {
	i := int(hash) & (len(m.slots) - 1)
	for m.slots[i] != 0 && uint32(m.slots[i]>>32) != hash {
		i = (i + 1) & (len(m.slots) - 1)
	}
	return i
}

func (m *multimap) has(hash uint32) bool { return m.mayHave(hash) && m.slots[m.slotOf(hash)] != 0 }

// add does nothing if the hash has that value already, or has the most that it may.
func (m *multimap) add(hash, value uint32, most int) {
	i, entry := m.slotOf(hash), uint64(hash)<<32|uint64(value)
	for ; m.slots[i] != 0; i = (i + 1) & (len(m.slots) - 1) {
		if uint32(m.slots[i]>>32) == hash {
			most--
		}
		if most == 0 || m.slots[i] == entry {
			return
		}
	}
	m.slots[i] = entry
	m.sieve[int(hash)&(len(m.sieve)-1)] |= holesOf(hash)
}

func (m *multimap) values(hash uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i := int(hash) & (len(m.slots) - 1); m.slots[i] != 0; i = (i + 1) & (len(m.slots) - 1) {
			if uint32(m.slots[i]>>32) == hash && !yield(uint32(m.slots[i])) {
				return
			}
		}
	}
}

// A rowSet takes memory only for the stretches of 64 rows that it has some of.
type rowSet map[uint32]uint64

func (s *rowSet) add(row uint32) {
	if *s == nil {
		*s = rowSet{}
	}
	(*s)[row/64] |= 1 << (row % 64)
}

func (s rowSet) has(row uint32) bool { return s[row/64]>>(row%64)&1 == 1 }

// all yields the rows in any order.
func (s rowSet) all(yield func(uint32) bool) {
	for stretch, rows := range s {
		for ; rows != 0; rows &= rows - 1 {
			if !yield(64*stretch + uint32(bits.TrailingZeros64(rows))) {
				return
			}
		}
	}
}
