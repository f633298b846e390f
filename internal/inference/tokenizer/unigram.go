package tokenizer

import (
	"encoding/binary"
	"math"
	"slices"
	"unicode/utf8"
)

// unigram cuts a word into the tokens whose scores have the highest sum.
type unigram struct {
	Vocabulary vocabulary
	// Scores is where the data has a float64 for each token.
	Scores       uint64
	Unknown      uint32
	UnknownScore float64
	// Bytes, if there are any, stand for what is unknown.
	Bytes byteTokens

	best  []cut
	score [8]byte
}

// A cut is the best way so far to reach a place in the word, and its last token. It has no size until there is one.
type cut struct {
	sum   float64
	size  int32
	token uint32
}

func (c *cut) consider(other cut) {
	if c.size == 0 || other.sum > c.sum {
		*c = other
	}
}

func (u *unigram) appendWord(tokens []uint32, data Data, word string) []uint32 {
	u.findCuts(data, word)
	before := len(tokens)
	for end, start := len(word), 0; end > 0; end = start {
		start = end - int(u.best[end].size)
		token := u.best[end].token
		for token == u.Unknown && start > 0 && u.best[start].token == u.Unknown {
			start -= int(u.best[start].size)
		}
		if token == u.Unknown && len(u.Bytes) > 0 {
			tokens = u.Bytes.appendText(tokens, word[start:end])
			slices.Reverse(tokens[len(tokens)-(end-start):])
		} else {
			tokens = append(tokens, token)
		}
	}
	slices.Reverse(tokens[before:])
	return tokens
}

func (u *unigram) findCuts(data Data, word string) {
	u.best = append(u.best[:0], make([]cut, len(word)+1)...)
	for at, c := range word {
		sum, width, known := u.best[at].sum, utf8.RuneLen(c), false
		for size, token := range u.Vocabulary.prefixes(data, 0, word[at:]) {
			data.Read(u.score[:], u.Scores+8*uint64(token))
			score := math.Float64frombits(binary.LittleEndian.Uint64(u.score[:]))
			u.best[at+size].consider(cut{sum + score, int32(size), token})
			known = known || size == width
		}
		if !known {
			u.best[at+width].consider(cut{sum + u.UnknownScore, int32(width), u.Unknown})
		}
	}
}
