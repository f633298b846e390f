// Package tokenizer turns text into the tokens that Hugging Face's tokenizers give.
//
// It knows no model, and next to nothing of Unicode. The converter in python/ asks the original what it makes of every
// code point, and writes the answers as tables into the model's file, where they are read in place. A Tokenizer is the
// part of that file's header which names the tables and the order of the steps.
package tokenizer

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// A Tokenizer is decoded from JSON, and then opened.
type Tokenizer struct {
	// Added are found in the text as it came, and AddedLater once it is normalized.
	Added, AddedLater addedTokens
	Normalizers       []step
	Splitters         []step
	// Just one of these three is set.
	WordPiece *wordPiece
	BPE       *bpe
	Unigram   *unigram
	// Spellings has each token's bytes, for a model that writes.
	Spellings texts

	data Data
}

// Open reads the few tables that are kept in memory.
func (t *Tokenizer) Open(data Data) {
	t.data = data
	t.Added.open()
	t.AddedLater.open()
	for _, steps := range [][]step{t.Normalizers, t.Splitters} {
		for i := range steps {
			steps[i].open(data)
		}
	}
}

// ReserveSpecial keeps words from becoming special tokens, which a vocabulary may list beside the others.
// It spares single characters, such as a "!" that pads, since they have no other spelling. The converter refuses such a mark.
func (t *Tokenizer) ReserveSpecial() {
	reserved := map[uint32]bool{}
	for _, token := range t.Added.Tokens {
		if token.Special && utf8.RuneCountInString(strings.TrimSpace(token.Text)) > 1 {
			reserved[token.ID] = true
		}
	}
	switch {
	case t.WordPiece != nil:
		t.WordPiece.Vocabulary.reserved = reserved
	case t.BPE != nil:
		t.BPE.Vocabulary.reserved = reserved
	default:
		t.Unigram.Vocabulary.reserved = reserved
	}
}

// OrdinaryAdded returns the text of an added token that is not special, and nothing for any other token.
func (t *Tokenizer) OrdinaryAdded(id uint32) string {
	for _, set := range [][]addedToken{t.Added.Tokens, t.AddedLater.Tokens} {
		if i := slices.IndexFunc(set, func(a addedToken) bool { return a.ID == id && !a.Special }); i >= 0 {
			return set[i].Text
		}
	}
	return ""
}

// WithoutSpecial puts a space in the place of each special token.
func (t *Tokenizer) WithoutSpecial(text string) string {
	for _, token := range t.Added.Tokens {
		if token.Special {
			text = strings.ReplaceAll(text, token.Text, " ")
		}
	}
	return text
}

// Spell returns the bytes of a token, which may be part of a character.
func (t *Tokenizer) Spell(token uint32) string { return t.Spellings.at(t.data, token) }

// A Span is the bytes of a text from Start up to End.
type Span struct{ Start, End int }

const (
	// usualBytes is more than a token has on average.
	usualBytes = 6
	// A beginning of a text has the tokens of the whole, but for its last few. So it must give margin more than are wanted.
	margin = 16
	// mergesReach is far more bytes than one merge can act across, through the chain of others that it prevents.
	mergesReach = 64 << 10
)

// Encode returns the first tokens of a valid UTF-8 text, at most limit of them, and whether it has more. In the span
// plain, what looks like a special token is ordinary text. The work depends on the limit, and not on the text's length.
func (t *Tokenizer) Encode(text string, plain Span, limit int) (tokens []uint32, more bool) {
	for size := usualBytes * (limit + margin); ; size *= 4 {
		part := t.beginning(text, size)
		e := encoding{Tokenizer: t, wanted: limit + margin, tokens: make([]uint32, 0, min(limit, len(text))+2*margin)}
		if e.addText(part, plain); e.isFull() || len(part) == len(text) {
			return slices.Clip(e.tokens[:min(limit, len(e.tokens))]), len(e.tokens) > limit
		}
	}
}

// beginning returns size bytes of text and the rest of the last word, whose end may change even its first token.
// Merges join only neighbours, so for them it cuts a very long word, which would take a hundred times its size.
func (t *Tokenizer) beginning(text string, size int) string {
	if end := size + mergesReach; t.BPE != nil && end < len(text) {
		for !utf8.RuneStart(text[end]) {
			end--
		}
		text = text[:end]
	}
	if gap := strings.IndexAny(text[min(size, len(text)):], " \n"); gap >= 0 {
		return text[:size+gap]
	}
	return text
}

// An encoding is one text on its way. In its methods, first tells that the piece begins the whole text.
type encoding struct {
	*Tokenizer
	wanted int
	tokens []uint32
}

func (e *encoding) isFull() bool { return len(e.tokens) >= e.wanted }

func (e *encoding) addText(text string, plain Span) {
	e.addAround(&e.Added, text, plain, true, func(piece string, first bool) {
		for i := range e.Normalizers {
			piece = e.Normalizers[i].rewrite(e.data, piece, first)
		}
		e.addAround(&e.AddedLater, piece, Span{}, first, func(piece string, first bool) { e.addPiece(e.Splitters, piece, first) })
	})
}

// addAround adds the tokens of the set that are in text, and has between add what lies between them.
func (e *encoding) addAround(set *addedTokens, text string, plain Span, first bool, between func(piece string, first bool)) {
	for at := 0; at < len(text) && !e.isFull(); {
		token, span := set.find(text, at, plain)
		if span.Start > at {
			between(text[at:span.Start], first && at == 0)
		}
		if at = span.End; token != nil && !e.isFull() {
			e.tokens = append(e.tokens, token.ID)
		}
	}
}

// addPiece takes a piece of normalized text through the remaining steps, after which it is a word.
func (e *encoding) addPiece(steps []step, piece string, first bool) {
	switch {
	case piece == "" || e.isFull():
	case len(steps) == 0:
		e.addWord(piece)
	case steps[0].Split == nil:
		e.addPiece(steps[1:], steps[0].rewrite(e.data, piece, first), first)
	default:
		for at := 0; at < len(piece) && !e.isFull(); {
			match := steps[0].Split.find(piece, at)
			if steps[0].KeepsGaps {
				e.addPiece(steps[1:], piece[at:match.Start], first && at == 0)
			}
			e.addPiece(steps[1:], piece[match.Start:match.End], first && match.Start == 0)
			at = match.End
		}
	}
}

func (e *encoding) addWord(word string) {
	switch {
	case e.WordPiece != nil:
		e.tokens = e.WordPiece.appendWord(e.tokens, e.data, word)
	case e.BPE != nil:
		e.tokens = e.BPE.appendWord(e.tokens, e.data, word)
	default:
		e.tokens = e.Unigram.appendWord(e.tokens, e.data, word)
	}
}
