package sent

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/unicode/norm"
)

// letters are a text in NFKC, without what formats add and take away: white space, quotes, and backslashes with what they spell.
// Lists keep their digests, so any change in how they are made needs a new version.
type letters struct {
	// keepsCase also leaves escapes as they are. Otherwise all is in lower case, and unescaped.
	keepsCase bool
	text      []byte
	isASCII   bool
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
	if !l.keepsCase {
		plain = unescaped(content)
	}
	l.setAsSpelled(plain)
	l.hadEscapes = len(plain) != len(content)
}

// setAsSpelled takes an escape for the letters that it is written with.
func (l *letters) setAsSpelled(content []byte) {
	l.isASCII, l.isFolded = isASCII(content), false
	if !l.isASCII && !isBinary(content) {
		folded := norm.NFKC.Bytes(content)
		content, l.isFolded = folded, !bytes.Equal(folded, content)
	}
	if !l.keepsCase {
		l.text = appendCaseless(l.text[:0], content)
		content = l.text // What follows never writes ahead of where it reads.
	}
	text, n := slices.Grow(l.text[:0], len(content))[:len(content)], 0
	for i := 0; i < len(content); {
		if b := content[i]; b < utf8.RuneSelf { // A space is written and then written over, since no branch could foresee it.
			text[n] = b
			n, i = n+int(isLetter[b]), i+1
			// The letter goes after any number of backslashes, so that C:\new is the same escaped, unescaped or as it is.
			if b == '\\' && i < len(content) && strings.IndexByte("nrtbfv", content[i]) >= 0 {
				i++
			}
			continue
		}
		r, size := utf8.DecodeRune(content[i:])
		if isLeftOut(r) {
			i, l.isFolded = i+size, true
			continue
		}
		n, i = n+copy(text[n:], content[i:i+size]), i+size
	}
	l.text = text[:n]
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

func isDigit(b byte) bool       { return '0' <= b && b <= '9' }
func isSmall(b byte) bool       { return 'a' <= b && b <= 'z' }
func isBeyondASCII(b byte) bool { return b >= utf8.RuneSelf }

func isASCII(text []byte) bool {
	for ; len(text) >= 8 && binary.LittleEndian.Uint64(text)&0x8080808080808080 == 0; text = text[8:] {
	}
	return !slices.ContainsFunc(text, isBeyondASCII)
}

func (l *letters) numberOf(text []byte) uint64 {
	l.set(text)
	if len(l.text) == 0 {
		return 0
	}
	return xxh3.Hash(l.text)
}
