package sent

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// prose is a text as the rule for changed copies sees it: letters and digits in one case, without accents, and where its words start.
// Lists keep hashes of it, so any change in how it is made needs a new version.
type prose struct {
	// letters has a byte for each, and two for a character that is a word by itself.
	letters []byte
	// starts has the place of each word and each number, and then the end.
	starts []int32
}

const (
	// runLetters is the width of a run, which is about four words of English.
	runLetters = 16
	// longestWord is where one is cut, in a text that has no spaces.
	longestWord = 24
)

// The classes of a character. A word ends where the class changes.
const (
	noWord = iota
	inWord
	inNumber
)

var classOf = func() (table [utf8.RuneSelf]byte) {
	for b, lower := range lowerCase {
		if isSmall(lower) {
			table[b] = inWord
		} else if isDigit(lower) {
			table[b] = inNumber
		}
	}
	return table
}()

// set writes over p. It takes a byte that is not UTF-8 for Latin-1, as Python's \xe9 means it, and of a binary document only the ASCII.
func (p *prose) set(text []byte) {
	if isBinary(text) {
		text = slices.DeleteFunc(slices.Clone(text), isBeyondASCII)
	} else if text = unescaped(text); !isASCII(text) {
		if !utf8.Valid(text) {
			text = withLatin1(text)
		}
		text = norm.NFKD.Bytes(text)
	}
	p.letters, p.starts = slices.Grow(p.letters[:0], len(text)+1), p.starts[:0]
	for last := byte(noWord); len(text) > 0; {
		if text, last = p.addPlain(text, last); len(text) > 0 {
			text, last = p.addOther(text, last)
		}
	}
	p.starts = append(p.starts, int32(len(p.letters)))
	p.cutLongWords()
}

// addPlain adds ASCII up to a backslash, or some of that. last is the class of the character before.
// Each letter and each start is written and then perhaps written over, since no branch could foresee a space.
func (p *prose) addPlain(text []byte, last byte) (rest []byte, _ byte) {
	const atOnce = 1 << 10
	letters, n, words := p.letters[:cap(p.letters)], len(p.letters), len(p.starts)
	starts, i := slices.Grow(p.starts, atOnce+1)[:words+atOnce+1], 0
	for ; i < min(len(text), atOnce) && text[i] < utf8.RuneSelf && text[i] != '\\'; i++ {
		class := classOf[text[i]]
		letters[n], starts[words] = lowerCase[text[i]], int32(n)
		counts := int(class|class>>1) & 1
		n, words, last = n+counts, words+counts&oneIf(class != last), class
	}
	p.letters, p.starts = letters[:n], starts[:words]
	return text[i:], last
}

// addOther adds the character that addPlain has stopped at, unless it could go on.
func (p *prose) addOther(text []byte, last byte) (rest []byte, _ byte) {
	r, size := utf8.DecodeRune(text)
	switch {
	case r == '\\': // It may spell white space.
		return text[1+oneIf(len(text) > 1 && strings.IndexByte("nrtbfvNRTBFV", text[1]) >= 0):], noWord
	case r < utf8.RuneSelf:
		return text, last
	case unicode.IsMark(r):
		return text[size:], last
	}
	n := len(p.letters)
	class, width := spell(p.letters[n:cap(p.letters)], r)
	if class != noWord && (class != last || isUnspaced(r)) {
		p.starts = append(p.starts, int32(n))
	}
	p.letters = p.letters[:n+width]
	return text[size:], class
}

func (p *prose) cutLongWords() {
	words := p.words()
	for i := range words {
		for at := p.starts[i] + longestWord; at < p.starts[i+1]; at += longestWord {
			p.starts = append(p.starts, at)
		}
	}
	// The cuts are merged in from the end.
	cuts := slices.Clone(p.starts[words+1:])
	for from, to := words, len(p.starts)-1; len(cuts) > 0; to-- {
		if last := len(cuts) - 1; cuts[last] > p.starts[from] {
			p.starts[to], cuts = cuts[last], cuts[:last]
		} else {
			p.starts[to], from = p.starts[from], from-1
		}
	}
}

// spell writes a character beyond ASCII in no more bytes than it has in UTF-8.
func spell(dst []byte, r rune) (class byte, width int) {
	switch r = unicode.ToLower(unicode.ToUpper(r)); {
	case !unicode.IsLetter(r) && !unicode.IsDigit(r):
		return noWord, 0
	case r < utf8.RuneSelf: // Such as the dotless i.
		dst[0] = byte(r)
	case r == 'ß':
		return inWord, copy(dst, "ss")
	case r >= firstIdeograph:
		return inWord, copy(dst, []byte{byte(r>>7) | utf8.RuneSelf, byte(r) | utf8.RuneSelf})
	default:
		dst[0] = byte(r^r>>7) | utf8.RuneSelf
	}
	return inWord, 1
}

// firstIdeograph is where Unicode's scripts of Chinese and Japanese begin.
const firstIdeograph = 0x2e80

// isUnspaced takes those, and the scripts from Thai to Burmese, and Khmer.
func isUnspaced(r rune) bool {
	return r >= firstIdeograph || 0xe00 <= r && r < 0x10a0 || 0x1780 <= r && r < 0x1800
}

func (p *prose) words() int { return len(p.starts) - 1 }

// wordAt returns the number of the word that has a letter.
func (p *prose) wordAt(letter int) int {
	word, isStart := slices.BinarySearch(p.starts, int32(letter))
	if !isStart {
		word--
	}
	return word
}

// splitsNumber reports whether a place is within one: "page 1" is not in "page 12".
func (p *prose) splitsNumber(at int) bool {
	return at < len(p.letters) && isDigit(p.letters[at]) && int(p.starts[p.wordAt(at)]) != at
}

// A seed keys the hashes of runs. A collision can only make a document known.
type seed [2]uint64

// run hashes the run that some letters start with.
func (s seed) run(letters []byte) uint32 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(letters)^s[0], binary.LittleEndian.Uint64(letters[8:runLetters])^s[1])
	return uint32((high ^ low) * 0x9e3779b97f4a7c15 >> 32)
}

// longRun hashes two runs in a row.
func (s seed) longRun(letters []byte) uint32 {
	return s.run(letters) + bits.RotateLeft32(s.run(letters[runLetters:]), 13)
}
