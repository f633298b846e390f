package sentv5

import (
	"bytes"
	"context"
	"iter"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"
)

// A sketch has some pieces of a document's letters. Under the document's ID, any text that has one of them is that document.
//
// The first piece is the core: all but what many documents of the input start or end with. It outlasts any prompt or stamp that is
// added, changed or taken away, however short the text. The others are the runs with the least hashes, which outlast edits.
// No run is common in the input, unless it isQuoted, since another matter may have the same boilerplate under the same ID.
// A text with too little of its own for two runs ends in a hint, which is any last piece narrower than a phrase.
type sketch [3]piece

// isOnlyPrompt reports whether all of the text is what many of its input start or end with. Such a sketch ends in its core again.
func (s sketch) isOnlyPrompt() bool { return s[0].width() >= shortestQuoted && s[2] == s[0] }

// A piece is 48 bits of a stretch's hash above 16 of its width, or zero for none.
type piece uint64

func (p piece) width() int { return int(p & widthMask) }

const (
	// runBytes are about nine words. Runs are counted in bytes, since many scripts have no spaces.
	runBytes = 48
	// phraseBytes is the least that is boilerplate if two documents have it.
	phraseBytes = runBytes / 2
	// leastCore is how many letters a core needs, besides digits. What is left of "memo 17" is no sign of a document.
	leastCore = 8
	// shortBytes is the most that another text may well have by chance, as it may "thank you".
	shortBytes = 15
	// mostSharers is how many documents of an input may have a run or a text that still tells them from another matter's.
	mostSharers = 2
	// leastChanged is how many changed texts it takes to tell what became of their whole export.
	leastChanged = 8
	// mostModels is how many texts show what an input's documents start and end with.
	mostModels = 8
	widthMask  = math.MaxUint16
)

// A roller is the odd base of a polynomial hash, which moves along a text at two multiplications a byte.
// A collision can only make a document known.
type roller uint64

// windows yields the place and the piece of each stretch of some width.
func (base roller) windows(text []byte, width int) iter.Seq2[int, piece] {
	return func(yield func(int, piece) bool) {
		if width == 0 || width > len(text) {
			return
		}
		hash, power := uint64(0), uint64(base)
		for _, b := range text[:width] {
			hash, power = (hash+uint64(b))*uint64(base), power*uint64(base)
		}
		for at := 0; yield(at, piece(hash&^widthMask|uint64(width))) && at+width < len(text); at++ {
			hash = hash*uint64(base) + (uint64(text[at+width])*uint64(base) - uint64(text[at])*power)
		}
	}
}

func (base roller) pieceOf(text []byte) piece {
	for _, p := range base.windows(text, min(len(text), widthMask)) {
		return p
	}
	return 0
}

// A sign is what a text has of a sketch.
type sign uint8

const (
	noSign sign = iota
	hintSign
	shortSign // A core of at most shortBytes.
	sureSign
)

// finds returns the best sign.
func (base roller) finds(s sketch, in *letters) (found sign) {
	width := s[0].width()
	for at, p := range base.windows(in.text, width) {
		if p != s[0] || in.cuts(stretch{at, at + width}) {
			continue
		} else if width <= shortBytes {
			return shortSign
		}
		return sureSign
	}
	if s.isOnlyPrompt() {
		s[2] = 0
	}
	for _, p := range s[1:] {
		if p.isQuoted() || !base.has(in.text, p) && (in.isASCII || !base.has(appendASCII(nil, in.text), p)) {
			continue
		} else if p.width() >= phraseBytes {
			return sureSign
		}
		found = hintSign
	}
	return found
}

func (base roller) has(text []byte, sought piece) bool {
	for _, p := range base.windows(text, sought.width()) {
		if p == sought {
			return true
		}
	}
	return false
}

// boilerplate is what a sample shows an input's documents to share. Whatever the sample misses makes more documents known, not fewer.
type boilerplate struct {
	base roller
	// models are a few different texts, against which a core is trimmed.
	models [][]byte
	// The digits of phrases count as zeros, since boilerplate often has the document's number in it.
	phrases    map[piece]bool
	quotations map[piece]sharing
	// rowDigits is how many it takes to count the input's rows.
	rowDigits int
}

func sampleBoilerplate(ctx context.Context, s Source, k kind) (*boilerplate, error) {
	const mostDocuments, mostBytes, endBytes = 1024, 1 << 20, 128 << 10
	base, l := k.roller(), k.letters()
	b, read, seen := &boilerplate{base: base, rowDigits: len(strconv.Itoa(s.Rows))}, s.Reader(ctx), map[piece]bool{}
	var all []piece
	var lengths []int
	// Rows rise, so each takes a stride that spreads what is left of the sample over what is left of the input.
	for row, taken := 0, 1; row < s.Rows; taken++ {
		doc, err := read(uint32(row))
		if err != nil {
			return nil, err
		}
		if len(doc.Text) > 2*endBytes {
			doc.Text = slices.Concat(doc.Text[:endBytes], doc.Text[len(doc.Text)-endBytes:])
		}
		l.setBare(doc.Text)
		if whole := base.pieceOf(l.text); whole != 0 && doc.ID != noID && !seen[whole] {
			seen[whole], b.models, lengths = true, append(b.models, bytes.Clone(l.text)), append(lengths, len(l.text))
			for _, phrase := range base.windows(zeroDigits(l.text), phraseBytes) {
				all = append(all, phrase&^widthMask|piece(len(seen)))
			}
		}
		room := min(mostDocuments-taken, (mostBytes-len(all))/(len(all)/taken+1))
		row += max(1, (s.Rows-row)/max(1, room, mostModels-taken))
	}
	slices.Sort(all)
	all = slices.Compact(all)
	b.phrases, b.quotations = map[piece]bool{}, quotationsIn(all, lengths)
	for _, phrase := range sharedBy(2, all) {
		b.phrases[phrase|phraseBytes] = true
	}
	if n := len(b.models); n > mostModels {
		for i := range mostModels {
			b.models[i] = b.models[i*n/mostModels]
		}
		b.models = slices.Clone(b.models[:mostModels])
	}
	return b, nil
}

// sharedBy takes different hashes in order, which have a document's tag in place of a width, and returns those that have so many tags.
func sharedBy(documents int, tagged []piece) (shared []piece) {
	for i := documents - 1; i < len(tagged); i++ {
		if hash := tagged[i] &^ widthMask; hash == tagged[i-documents+1]&^widthMask && (len(shared) == 0 || shared[len(shared)-1] != hash) {
			shared = append(shared, hash)
		}
	}
	return shared
}

// zeroDigits writes over text.
func zeroDigits(text []byte) []byte {
	for i, b := range text {
		if isDigit(b) {
			text[i] = '0'
		}
	}
	return text
}

// unshared is a text without the start and the end that it shares with three of the models, of which it may be one.
func (b *boilerplate) unshared(text []byte, sharedEnds func(a, b []byte) (head, tail int)) stretch {
	const sharers = 3
	if len(b.models) < 2 {
		return stretch{0, len(text)}
	}
	heads, tails := make([]int, 0, 8), make([]int, 0, 8)
	for _, model := range b.models {
		head, tail := sharedEnds(text, model)
		heads, tails = append(heads, head), append(tails, tail)
	}
	slices.Sort(heads)
	slices.Sort(tails)
	rank := max(0, len(heads)-sharers)
	return stretch{heads[rank], len(text) - tails[rank]}
}

// core returns what is unshared of a text. own is just that. The core has whole words, and is the whole text if they would be too few.
func (b *boilerplate) core(l *letters) (core stretch, own []byte) {
	text := l.text
	if core = b.unshared(text, sharedEnds); core.width() <= 0 {
		return stretch{0, len(text)}, nil
	}
	own = core.of(text)
	for core.start > 0 && (l.splits(core.start, len(own)) || !utf8.RuneStart(text[core.start])) {
		core.start--
	}
	for core.end < len(text) && (l.splits(core.end, len(own)) || !utf8.RuneStart(text[core.end])) {
		core.end++
	}
	if core.width()-countDigits(core.of(text)) < leastCore {
		return stretch{0, len(text)}, own
	}
	return core, own
}

// sharedEnds counts the bytes with which two texts start alike, and those with which they end alike.
func sharedEnds(a, b []byte) (head, tail int) {
	most := min(len(a), len(b))
	for head < most && a[head] == b[head] {
		head++
	}
	for tail < most && a[len(a)-1-tail] == b[len(b)-1-tail] {
		tail++
	}
	return head, tail
}

func countDigits(text []byte) (count int) {
	for _, b := range text {
		if isDigit(b) {
			count++
		}
	}
	return count
}

// startsCommon reports whether a text starts with a common phrase.
func (b *boilerplate) startsCommon(text []byte) bool {
	if len(text) < phraseBytes || len(b.phrases) == 0 {
		return false
	}
	phrase := [phraseBytes]byte(text)
	return b.phrases[b.base.pieceOf(zeroDigits(phrase[:]))]
}

// A sketched is a row's sketch under its keyed ID.
type sketched struct {
	id, row uint32
	sketch  sketch
	// Lists of casedVersion lack these. A heart that tells nothing has only its width.
	heart  piece
	anchor anchor
}
