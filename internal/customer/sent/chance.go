package sent

import (
	"math"

	"github.com/zeebo/xxh3"
)

// A vocabulary counts the sampled texts that have each word. Words with equal hashes share a count, and so seem a little commoner.
type vocabulary struct {
	texts [1 << 16]uint16
	// last has the number of the text that was last counted there.
	last  [1 << 16]uint16
	total int
}

func (p *prose) wordHash(i int) uint16 {
	return uint16(xxh3.Hash(p.letters[p.starts[i]:p.starts[i+1]]))
}

// add takes texts by rising numbers, from one on.
func (v *vocabulary) add(p *prose, text uint16) {
	for i := range p.words() {
		if word := p.wordHash(i); v.last[word] != text {
			v.texts[word], v.last[word], v.total = v.texts[word]+1, text, v.total+1
		}
	}
}

// surprise returns, in bits, how unlikely it is that the input's next word is this one.
func (v *vocabulary) surprise(word uint16) float64 {
	const unseen = 256 // A few short texts cannot show that a vocabulary is small.
	return math.Log2(float64(v.total+unseen) / float64(max(1, v.texts[word])))
}

// couldRecur reports whether some row of such an input could well have the words in these stretches of some listed text by chance.
// That is so of a dozen words where all texts are made of a dozen, and of hardly any in a language. The stretches rise.
func (r *rowSearch) couldRecur(shared ...stretch) bool {
	const margin = 12 // bits, for the many ways in which a row could have them
	needed, next := margin+math.Log2(float64(r.source.Rows)*float64(max(1, r.expected/ownMarks))), 0
	for _, s := range shared {
		for next = max(next, r.wordAt(s.start)); next < r.words() && int(r.starts[next]) < s.end; next++ {
			needed -= r.common.words.surprise(r.wordHash(next))
			if needed <= 0 {
				return false
			}
		}
	}
	return true
}
