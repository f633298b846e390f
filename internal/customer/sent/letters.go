package sent

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// letters are a text in NFKC, without what formats add and take away: white space, quotes, and backslashes with what they spell.
// Lists keep their digests, so any change in how they are made needs a new version.
type letters struct {
	text []byte
	// follows is 1 at each place of text that comes straight after the one before, and 0 after white space.
	follows []byte
	isASCII bool
	// isFolded tells that some character beyond ASCII was left out or replaced.
	isFolded bool
}

// isLetter is 1 for the bytes of ASCII that count.
var isLetter = func() (table [utf8.RuneSelf]byte) {
	for b := range table {
		if !unicode.IsSpace(rune(b)) && !strings.ContainsRune("\"'\\\b", rune(b)) {
			table[b] = 1
		}
	}
	return table
}()

// isLeftOut also takes a byte-order mark, a space with no width, a DAT file's mark for a line break, and curly quotes.
func isLeftOut(r rune) bool {
	return unicode.IsSpace(r) || r == '\ufeff' || r == '\u200b' || r == '®' || '‘' <= r && r <= '‟'
}

// set writes over l. Bytes that are not UTF-8 stay as they are.
func (l *letters) set(content []byte) {
	l.isASCII, l.isFolded = isASCII(content), false
	if !l.isASCII {
		folded := norm.NFKC.Bytes(content)
		content, l.isFolded = folded, !bytes.Equal(folded, content)
	}
	text, follows := slices.Grow(l.text[:0], len(content))[:len(content)], slices.Grow(l.follows[:0], len(content))[:len(content)]
	n, last := 0, byte(0)
	for i := 0; i < len(content); {
		if b := content[i]; b < utf8.RuneSelf { // A space is written and then written over, since no branch could foresee it.
			text[n], follows[n] = b, last
			last = isLetter[b]
			n, i = n+int(last), i+1
			// The letter goes after any number of backslashes, so that C:\new is the same escaped, unescaped or as it is.
			if b == '\\' && i < len(content) && strings.IndexByte("nrtbfv", content[i]) >= 0 {
				i++
			}
			continue
		}
		r, size := utf8.DecodeRune(content[i:])
		if isLeftOut(r) {
			last, i, l.isFolded = 0, i+size, true
			continue
		}
		for range size {
			text[n], follows[n] = content[i], last
			last, n, i = 1, n+1, i+1
		}
	}
	l.text, l.follows = text[:n], follows[:n]
}

// splits reports whether a stretch of some width would begin or end in the middle of something at this place.
// "page 1" is not in "page 12", nor "no" in "note". A long stretch is no chance, wherever in a word it ends.
func (l *letters) splits(at, width int) bool {
	if at == 0 || at == len(l.text) || l.follows[at] == 0 {
		return false
	}
	a, b := l.text[at-1], l.text[at]
	return isDigit(a) && isDigit(b) || width <= shortBytes && isSmall(a) && isSmall(b)
}

func isDigit(b byte) bool       { return '0' <= b && b <= '9' }
func isSmall(b byte) bool       { return 'a' <= b && b <= 'z' }
func isBeyondASCII(b byte) bool { return b >= utf8.RuneSelf }
func isASCII(text []byte) bool  { return !slices.ContainsFunc(text, isBeyondASCII) }

// appendASCII appends the bytes of a text that every legacy charset reads alike.
func appendASCII(dst, text []byte) []byte {
	for _, b := range text {
		if !isBeyondASCII(b) {
			dst = append(dst, b)
		}
	}
	return dst
}
