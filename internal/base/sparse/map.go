package sparse

import (
	"math/bits"
	"slices"

	"capline/internal/base/image"
)

// A Map is for numbers that are seldom in the processor's cache. It is one array, so a lookup is one miss where Go's map
// has three or four in a row, and Touch can take that miss early. Its keys must not be an outsider's choice,
// nor the highest of their type. The zero value is empty.
type Map[K ~uint32 | ~uint64, V any] struct {
	// slots are a power of two, of which at most three quarters are used. No free one lies between a key's home and its slot.
	slots []slot[K, V]
	used  int
}

type slot[K ~uint32 | ~uint64, V any] struct {
	// tag is one more than the key, or zero.
	tag   K
	value V
}

func (m *Map[K, V]) home(tag K) int {
	const goldenRatio = 0x9e3779b97f4a7c15
	mixed := uint64(tag) * goldenRatio
	at, _ := bits.Mul64((mixed^mixed>>32)*goldenRatio, uint64(len(m.slots)))
	return int(at)
}

// find returns the place of a tag, or the free one that it would take. There must be slots.
func (m *Map[K, V]) find(tag K) int {
	at := m.home(tag)
	for m.slots[at].tag != tag && m.slots[at].tag != 0 {
		at = (at + 1) & (len(m.slots) - 1)
	}
	return at
}

// Len is the number of keys.
func (m *Map[K, V]) Len() int { return m.used }

// Touch reads where a key would be, and returns a number that means nothing. Nothing waits for that read, so many can overlap.
func (m *Map[K, V]) Touch(key K) uint32 {
	if len(m.slots) == 0 {
		return 0
	}
	return uint32(m.slots[m.home(key+1)].tag)
}

// Lookup returns a key's value, or the zero value and false.
func (m *Map[K, V]) Lookup(key K) (value V, found bool) {
	if m.used == 0 {
		return value, false
	}
	s := &m.slots[m.find(key+1)]
	return s.value, s.tag != 0
}

// Get returns a key's value, or the zero value.
func (m *Map[K, V]) Get(key K) V {
	value, _ := m.Lookup(key)
	return value
}

// Set adds a key, or replaces its value.
func (m *Map[K, V]) Set(key K, value V) {
	if key+1 == 0 {
		panic("a sparse.Map has no room for the highest key")
	}
	if former := m.slots; 4*m.used >= 3*len(former) {
		m.slots = make([]slot[K, V], max(8, 2*len(former)))
		for _, s := range former {
			if s.tag != 0 {
				m.slots[m.find(s.tag)] = s
			}
		}
	}
	s := &m.slots[m.find(key+1)]
	if s.tag == 0 {
		m.used++
	}
	s.tag, s.value = key+1, value
}

// Delete removes a key, if it is there.
func (m *Map[K, V]) Delete(key K) {
	if m.used == 0 {
		return
	}
	free, mask := m.find(key+1), len(m.slots)-1
	if m.slots[free].tag == 0 {
		return
	}
	for at := (free + 1) & mask; m.slots[at].tag != 0; at = (at + 1) & mask {
		if (at-m.home(m.slots[at].tag))&mask >= (at-free)&mask {
			m.slots[free], free = m.slots[at], at
		}
	}
	m.slots[free] = slot[K, V]{}
	m.used--
}

// Keys lists them in order.
func (m *Map[K, V]) Keys() []K {
	keys := make([]K, 0, m.used)
	for i := range m.slots {
		if tag := m.slots[i].tag; tag != 0 {
			keys = append(keys, tag-1)
		}
	}
	slices.Sort(keys)
	return keys
}

// Clone copies the map, but not what its values point to.
func (m *Map[K, V]) Clone() Map[K, V] { return Map[K, V]{slices.Clone(m.slots), m.used} }

// Visit saves the map, or loads an empty one, in the form of an image.Map.
func (m *Map[K, V]) Visit(im *image.Image, visit func(*image.Image, *V)) {
	keys := m.Keys()
	var value V
	image.Slice(im, &keys, func(im *image.Image, key *K) {
		image.Int(im, key)
		value = m.Get(*key)
		visit(im, &value)
		if im.Loading() && im.Check(*key+1 != 0) {
			m.Set(*key, value)
		}
	})
}
