package tokenizer

import (
	"container/heap"
	"slices"
	"unicode/utf8"
)

// bpe begins with a token for each character, and merges neighbours: the pair of lowest rank first, and the leftmost of equals.
type bpe struct {
	Vocabulary vocabulary
	// Merges gives two tokens their rank, and the token that they become.
	Merges pairs
	// WholeWords takes a word that is in the vocabulary as it is.
	WholeWords bool
	// A character that has no token becomes its Bytes' tokens if there are those, or else Unknown, unless that is none.
	Bytes        byteTokens
	Unknown      uint32
	FusesUnknown bool

	symbols []symbol
	queue   mergeQueue
}

// byteTokens has a token for each byte, or is empty.
type byteTokens []uint32

func (b byteTokens) appendText(tokens []uint32, text string) []uint32 {
	for i := range len(text) {
		tokens = append(tokens, b[text[i]])
	}
	return tokens
}

// A symbol is a token in a linked list. It is none once it has been merged into the one before.
type symbol struct {
	token          uint32
	previous, next int32
}

// A merge is of the symbol at left with the next, provided that they are still these two tokens.
type merge struct {
	rank, result  uint32
	left          int32
	first, second uint32
}

func (b *bpe) appendWord(tokens []uint32, data Data, word string) []uint32 {
	if b.WholeWords {
		if size, token := b.Vocabulary.longest(data, 0, word); size == len(word) {
			return append(tokens, token)
		}
	}
	before := len(tokens)
	tokens = b.appendCharacters(tokens, data, word)
	b.symbols, b.queue = slices.Grow(b.symbols[:0], len(tokens)-before), slices.Grow(b.queue, len(tokens)-before)
	for i, token := range tokens[before:] {
		b.symbols = append(b.symbols, symbol{token, int32(i - 1), int32(i + 1)})
	}
	b.mergeAll(data)
	tokens = tokens[:before]
	for _, s := range b.symbols {
		if s.token != none {
			tokens = append(tokens, s.token)
		}
	}
	return tokens
}

func (b *bpe) appendCharacters(tokens []uint32, data Data, word string) []uint32 {
	afterUnknown := false
	for at, c := range word {
		_, token, found := b.Vocabulary.next(data, 0, c)
		known := found && token != none
		switch {
		case known:
			tokens = append(tokens, token)
		case len(b.Bytes) > 0:
			tokens = b.Bytes.appendText(tokens, word[at:][:utf8.RuneLen(c)])
		case b.Unknown != none && (!afterUnknown || !b.FusesUnknown):
			tokens = append(tokens, b.Unknown)
		}
		afterUnknown = !known
	}
	return tokens
}

func (b *bpe) mergeAll(data Data) {
	end := int32(len(b.symbols))
	for i := range end {
		b.offer(data, i)
	}
	for len(b.queue) > 0 {
		m := b.queue[0]
		heap.Pop(&b.queue)
		left := &b.symbols[m.left]
		if left.token != m.first || left.next == end || b.symbols[left.next].token != m.second {
			continue
		}
		right := &b.symbols[left.next]
		left.token, left.next, right.token = m.result, right.next, none
		if left.next < end {
			b.symbols[left.next].previous = m.left
		}
		b.offer(data, left.previous)
		b.offer(data, m.left)
	}
}

// offer queues the merge of a symbol with the next, if there are both and they can merge.
func (b *bpe) offer(data Data, left int32) {
	if left < 0 || int(b.symbols[left].next) == len(b.symbols) {
		return
	}
	first, second := b.symbols[left].token, b.symbols[b.symbols[left].next].token
	if rank, result, found := b.Merges.get(data, first, second); found && !b.Vocabulary.reserved[result] {
		b.queue = append(b.queue, merge{rank, result, left, first, second})
		heap.Fix(&b.queue, len(b.queue)-1)
	}
}

// A mergeQueue is a heap. Its user appends to it and reads its top, since a merge would be allocated to pass as any.
type mergeQueue []merge

func (q *mergeQueue) Len() int      { return len(*q) }
func (q *mergeQueue) Swap(i, j int) { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *mergeQueue) Push(m any)    { *q = append(*q, m.(merge)) }

func (q *mergeQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}

func (q *mergeQueue) Less(i, j int) bool {
	a, b := &(*q)[i], &(*q)[j]
	return a.rank < b.rank || a.rank == b.rank && a.left < b.left
}
