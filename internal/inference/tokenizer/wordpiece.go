package tokenizer

import "unicode/utf8"

// wordPiece takes the longest token that it can, again and again. A word that cannot be finished so is unknown as a whole.
type wordPiece struct {
	Vocabulary vocabulary
	// Continuing is the node from which tokens in the middle of a word start.
	Continuing  uint32
	Unknown     uint32
	LongestWord int
}

func (w *wordPiece) appendWord(tokens []uint32, data Data, word string) []uint32 {
	if len(word) > w.LongestWord && utf8.RuneCountInString(word) > w.LongestWord {
		return append(tokens, w.Unknown)
	}
	before := len(tokens)
	for node := uint32(0); word != ""; node = w.Continuing {
		size, token := w.Vocabulary.longest(data, node, word)
		if size == 0 {
			return append(tokens[:before], w.Unknown)
		}
		tokens, word = append(tokens, token), word[size:]
	}
	return tokens
}
