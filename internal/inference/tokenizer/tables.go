package tokenizer

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"unicode/utf8"
)

// Data is the model's file. Its numbers are little-endian, and python/capline/tables.py writes these tables.
type Data interface {
	Read(to []byte, offset uint64)
}

// none marks an empty slot, and stands for no token.
const none = math.MaxUint32

// ranges give every code point a number. At Offset are Count first code points, in order from 0, and then their numbers.
type ranges struct {
	Offset uint64
	Count  int

	starts, numbers []uint32
	ascii           [utf8.RuneSelf]uint32
}

func (r *ranges) open(data Data) {
	raw, all := make([]byte, 8*r.Count), make([]uint32, 2*r.Count)
	data.Read(raw, r.Offset)
	for i := range all {
		all[i] = binary.LittleEndian.Uint32(raw[4*i:])
	}
	r.starts, r.numbers = all[:r.Count], all[r.Count:]
	for c := range r.ascii {
		r.ascii[c] = r.search(rune(c))
	}
}

// first returns the number and the size of the first character of a text that is not empty.
func (r *ranges) first(text string) (number uint32, size int) {
	if text[0] < utf8.RuneSelf {
		return r.ascii[text[0]], 1
	}
	c, size := utf8.DecodeRuneInString(text)
	return r.search(c), size
}

func (r *ranges) search(c rune) uint32 {
	after, _ := slices.BinarySearch(r.starts, uint32(c)+1)
	return r.numbers[after-1]
}

// texts is the offset of a list of texts: where each starts and the last ends, counted from that offset, and then their bytes.
type texts uint64

func (t texts) at(data Data, i uint32) string {
	var ends [8]byte
	data.Read(ends[:], uint64(t)+4*uint64(i))
	start, end := binary.LittleEndian.Uint32(ends[:]), binary.LittleEndian.Uint32(ends[4:])
	text := make([]byte, end-start)
	data.Read(text, uint64(t)+uint64(start))
	return string(text)
}

// pairs is a hash table from two numbers to two numbers. A key lies in the first free slot from its home on, and
// enough empty slots follow the last that a search never wraps.
type pairs struct {
	Offset uint64
	Homes  uint64

	slots [4 * slotBytes]byte
}

const slotBytes = 16

func (p *pairs) get(data Data, a, b uint32) (x, y uint32, found bool) {
	const golden = 0x9E3779B97F4A7C15
	key := uint64(b)<<32 | uint64(a)
	mixed := key * golden
	home := (mixed ^ mixed>>32) * golden >> 32 * p.Homes >> 32
	for at := p.Offset + home*slotBytes; ; at += uint64(len(p.slots)) {
		data.Read(p.slots[:], at)
		for slot := p.slots[:]; len(slot) > 0; slot = slot[slotBytes:] {
			switch binary.LittleEndian.Uint64(slot) {
			case key:
				return binary.LittleEndian.Uint32(slot[8:]), binary.LittleEndian.Uint32(slot[12:]), true
			case math.MaxUint64:
				return 0, 0, false
			}
		}
	}
}

// A vocabulary is a trie, whose root is node 0. A node and a character give the next node, and the token that ends there or none.
type vocabulary struct {
	pairs

	// reserved are the tokens that no word may become.
	reserved map[uint32]bool
}

func (v *vocabulary) next(data Data, node uint32, c rune) (next, token uint32, found bool) {
	if next, token, found = v.get(data, node, uint32(c)); v.reserved[token] {
		token = none
	}
	return next, token, found
}

// prefixes yields the size and the token of each beginning of text that leads from the node to a token, shortest first.
func (v *vocabulary) prefixes(data Data, node uint32, text string) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		for i, c := range text {
			next, token, found := v.next(data, node, c)
			if !found || token != none && !yield(i+utf8.RuneLen(c), token) {
				return
			}
			node = next
		}
	}
}

// longest returns the last of the prefixes, or a size of zero.
func (v *vocabulary) longest(data Data, node uint32, text string) (size int, token uint32) {
	for s, t := range v.prefixes(data, node, text) {
		size, token = s, t
	}
	return size, token
}
