package sentv5

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// letters are a text in NFKC, without what formats add and take away: white space, quotes, and backslashes with what they spell.
// Lists keep their digests, so any change in how they are made needs a new version.
type letters struct {
	// isCaseless is set for lists of version 5, which have all in lower case, and unescaped.
	isCaseless bool
	text       []byte
	// follows is 1 at each place of text that comes straight after the one before, and 0 after white space.
	follows []byte
	isASCII bool
	// isFolded tells that some character beyond ASCII was left out or replaced.
	isFolded bool
	// hadEscapes tells that some were read as their characters.
	hadEscapes bool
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
	plain := content
	if l.isCaseless {
		plain = unescaped(content)
	}
	l.setAsSpelled(plain)
	l.hadEscapes = len(plain) != len(content)
}

// setAsSpelled takes an escape for the letters that it is written with.
func (l *letters) setAsSpelled(content []byte) {
	l.isASCII, l.isFolded = isASCII(content), false
	if !l.isASCII {
		folded := norm.NFKC.Bytes(content)
		content, l.isFolded = folded, !bytes.Equal(folded, content)
	}
	if l.isCaseless {
		l.text = appendCaseless(l.text[:0], content)
		content = l.text // What follows never writes ahead of where it reads.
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

// appendCaseless gives one form to all that a change of case can make of a text, in any language. Unicode's folding
// would not do, since it keeps a dotless i apart from the I that it turns into.
func appendCaseless(dst, text []byte) []byte {
	dst = slices.Grow(dst, len(text))
	for i := 0; i < len(text); {
		if b := text[i]; b < utf8.RuneSelf {
			dst, i = append(dst, lowerCase[b]), i+1
			continue
		}
		r, size := utf8.DecodeRune(text[i:])
		switch r = unicode.ToLower(unicode.ToUpper(r)); {
		case r == utf8.RuneError:
			dst = append(dst, text[i:i+size]...)
		case r == 'ß':
			dst = append(dst, "ss"...)
		case r != '\u0307' || !bytes.HasSuffix(dst, []byte("i")): // That is the dot that İ leaves.
			dst = utf8.AppendRune(dst, r)
		}
		i += size
	}
	return dst
}

var lowerCase = func() (table [utf8.RuneSelf]byte) {
	for b := range table {
		table[b] = byte(unicode.ToLower(rune(b)))
	}
	return table
}()

// inCase returns some letters as l would have them.
func (l *letters) inCase(text []byte) []byte {
	if l.isCaseless {
		return appendCaseless(nil, text)
	}
	return text
}

// setBare is set, for sketches.
func (l *letters) setBare(content []byte) {
	l.set(content)
	l.dropSigns()
}

// dropSigns takes the punctuation out of caseless letters, but for that within a number.
func (l *letters) dropSigns() {
	if !l.isCaseless {
		return
	}
	text, follows, n, joined := l.text, l.follows, 0, byte(1)
	for i := 0; i < len(text); i++ {
		b := text[i]
		if !isSmall(b) && !isDigit(b) && utf8.RuneStart(b) {
			r, size := utf8.DecodeRune(text[i:])
			inNumber := n > 0 && joined == 1 && isDigit(text[n-1]) && i+size < len(text) && isDigit(text[i+size]) && follows[i]&follows[i+size] == 1
			if (r < utf8.RuneSelf || unicode.IsPunct(r)) && !inNumber {
				i, joined = i+size-1, 0
				continue
			}
		}
		text[n], follows[n] = b, follows[i]&joined
		n, joined = n+1, 1
	}
	l.text, l.follows = text[:n], follows[:n]
}

// A stretch is a part of a text's letters.
type stretch struct{ start, end int }

func (s stretch) width() int            { return s.end - s.start }
func (s stretch) of(text []byte) []byte { return text[s.start:s.end] }

// cuts reports whether a core that is found splits something at either end. One that is as wide as a piece can be goes on.
func (l *letters) cuts(s stretch) bool {
	return l.splits(s.start, s.width()) || s.width() < widthMask && l.splits(s.end, s.width())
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

func isASCII(text []byte) bool {
	for ; len(text) >= 8 && binary.LittleEndian.Uint64(text)&0x8080808080808080 == 0; text = text[8:] {
	}
	return !slices.ContainsFunc(text, isBeyondASCII)
}

// appendASCII appends the bytes of a text that every legacy charset reads alike.
func appendASCII(dst, text []byte) []byte {
	for _, b := range text {
		if !isBeyondASCII(b) {
			dst = append(dst, b)
		}
	}
	return dst
}
