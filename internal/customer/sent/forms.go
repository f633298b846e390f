package sent

import (
	"bytes"
	"iter"
	"slices"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// A file may be read under a wrong encoding, and saved in another since. Nobody names the right one, so a text beyond ASCII
// has further forms, and is known by any of them:
//
//   - Its pattern has each letter beyond ASCII numbered by its first use. One charset of single bytes in place of
//     another only renames those letters, so the pattern stays.
//   - Its readings are what other charsets make of its bytes. If it is misread, one of them is the true text.

var (
	multiByte = []encoding.Encoding{unicode.UTF8, japanese.ShiftJIS, japanese.EUCJP, japanese.ISO2022JP, simplifiedchinese.GB18030, traditionalchinese.Big5, korean.EUCKR}
	wide      = []encoding.Encoding{unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM)}
	// singleByte are for a text whose pattern many others have too, such as one word.
	singleByte = []encoding.Encoding{
		charmap.Windows1250, charmap.Windows1251, charmap.Windows1252, charmap.Windows1253, charmap.Windows1254, charmap.Windows1255,
		charmap.Windows1256, charmap.Windows1257, charmap.Windows1258, charmap.Windows874, charmap.KOI8U, charmap.CodePage866,
		charmap.ISO8859_2, charmap.ISO8859_5, charmap.ISO8859_7, charmap.ISO8859_15, charmap.Macintosh,
	}
	replacement = []byte(string(utf8.RuneError))
)

// datBreak is a DAT file's line break, and in some charsets also a part of letters.
const datBreak = 0xae

// A former makes forms for one goroutine.
type former struct {
	forms                   []uint64
	saved, pattern, decoded []byte
	reading                 letters
	// numbers and used are for pattern. No charset of single bytes has a letter beyond numbers.
	numbers [0x2700]byte
	used    []rune
}

// of returns the digests of a document's forms, which last until the next call. own has its letters.
func (f *former) of(doc Document, own *letters) []uint64 {
	f.forms = f.forms[:0]
	if !own.isASCII {
		f.addPattern(own.text, utf8.DecodeRune)
	}
	if own.isFolded && !isBinary(doc.Text) { // Another charset reads those characters as plain letters.
		f.addPattern(norm.NFC.Bytes(doc.Text), utf8.DecodeRune)
	}
	saved := f.savedBytes(doc, own.isASCII)
	if len(saved) < 2 { // Some charset makes any sign of any other.
		return f.forms
	}
	if !isBinary(saved) {
		if !f.addPattern(saved, func(text []byte) (rune, int) { return rune(text[0]), 1 }) && !own.isASCII {
			f.eachReading(saved, singleByte, f.addReading)
		}
		f.eachReading(saved, multiByte, f.addReading)
	}
	if bytes.IndexByte(saved, 0) >= 0 || saved[0] >= 0xfe {
		f.eachReading(saved, wide, f.addReading)
	}
	slices.Sort(f.forms)
	text := xxh3.Hash(own.text)
	return slices.DeleteFunc(slices.Compact(f.forms), func(form uint64) bool { return form == text })
}

// savedBytes returns the bytes that a document may have been misread from, or nil.
func (f *former) savedBytes(doc Document, isASCII bool) []byte {
	switch {
	case doc.Saved != nil:
		return doc.Saved
	case bytes.IndexByte(doc.Text, 0) >= 0, bytes.IndexByte(doc.Text, '\x1b') >= 0, !isASCII && !utf8.Valid(doc.Text): // It was not converted.
		return doc.Text
	case isASCII:
		return nil
	}
	// A spreadsheet reads a file as Windows-1252, and saves what it saw as UTF-8. Western words have no three such bytes in a row.
	stretch, longest := 0, 0
	f.saved = f.saved[:0]
	for _, r := range string(doc.Text) {
		b, fits := byte(r), true
		if r > 0xff {
			b, fits = charmap.Windows1252.EncodeRune(r)
		}
		stretch++
		if !fits {
			return nil
		} else if !isBeyondASCII(b) {
			stretch = 0
		}
		f.saved, longest = append(f.saved, b), max(longest, stretch)
	}
	if longest < 3 && !utf8.Valid(f.saved) {
		return nil
	}
	return f.saved
}

// addPattern adds a text's pattern, if that tells it from other texts, and reports whether it does.
// It does if many letters recur, or if they are only accents in words of ASCII.
func (f *former) addPattern(text []byte, next func([]byte) (rune, int)) bool {
	const leastRecurring, leastASCII = 8, 16
	for _, r := range f.used {
		f.numbers[r] = 0
	}
	f.pattern, f.used = f.pattern[:0], f.used[:0]
	var uses [utf8.RuneSelf]int
	recurring, ascii, inARow := 0, 0, false
	for len(text) > 0 {
		if b := text[0]; !isBeyondASCII(b) {
			f.pattern = append(f.pattern, b)[:len(f.pattern)+int(isLetter[b])]
			text, ascii = text[1:], ascii+int(isLetter[b])
			continue
		}
		r, size := next(text)
		if int(r) >= len(f.numbers) || f.numbers[r] == 0 && len(f.used) == len(uses) {
			return false
		} else if f.numbers[r] == 0 {
			f.numbers[r], f.used = byte(utf8.RuneSelf+len(f.used)), append(f.used, r)
		}
		uses[f.numbers[r]-utf8.RuneSelf]++
		if uses[f.numbers[r]-utf8.RuneSelf] == 2 {
			recurring++
		}
		inARow = inARow || len(f.pattern) > 0 && isBeyondASCII(f.pattern[len(f.pattern)-1])
		f.pattern, text = append(f.pattern, f.numbers[r]), text[size:]
	}
	isTelling := recurring >= leastRecurring || !inARow && ascii >= leastASCII
	if isTelling {
		f.forms = append(f.forms, xxh3.Hash(f.pattern))
	}
	return isTelling
}

// eachReading passes over those in which the bytes are not valid.
func (f *former) eachReading(saved []byte, charsets []encoding.Encoding, visit func([]byte)) {
	show := func() {
		if !bytes.Contains(f.decoded, replacement) {
			visit(f.decoded)
		}
	}
	for _, charset := range charsets {
		decoder := charset.NewDecoder()
		f.decoded = appendDecoded(f.decoded[:0], decoder, saved)
		show()
		if bytes.IndexByte(saved, datBreak) < 0 {
			continue
		}
		// The mark is a line break unless it ends a letter that has begun.
		f.decoded = f.decoded[:0]
		for part := range bytes.SplitAfterSeq(saved, []byte{datBreak}) {
			start := len(f.decoded)
			f.decoded = appendDecoded(f.decoded, decoder, bytes.TrimSuffix(part, []byte{datBreak}))
			if bytes.HasSuffix(f.decoded, replacement) {
				f.decoded = appendDecoded(f.decoded[:start], decoder, part)
			} else if bytes.HasSuffix(part, []byte{datBreak}) {
				f.decoded = append(f.decoded, '\n')
			}
		}
		show()
	}
}

func (f *former) addReading(text []byte) {
	f.reading.set(text)
	if len(f.reading.text) > 0 {
		f.forms = append(f.forms, xxh3.Hash(f.reading.text))
	}
}

func appendDecoded(dst []byte, decoder *encoding.Decoder, saved []byte) []byte {
	dst, _, _ = transform.Append(decoder, dst, saved) // It replaces what it cannot read.
	return dst
}

// notLatin are the charsets whose texts Windows-1252 leaves nothing of.
var notLatin = slices.Concat(multiByte, []encoding.Encoding{
	charmap.Windows1251, charmap.Windows1253, charmap.Windows1255, charmap.Windows1256, charmap.Windows874,
	charmap.KOI8U, charmap.CodePage866, charmap.ISO8859_5, charmap.ISO8859_7,
})

// formsOf yields all that the rule for changed copies goes by: a document's text, what that may be if it looks misread, and its Others.
// Each lasts until the next.
func (r *reading) formsOf(doc Document) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		goesOn := true
		show := func(text []byte) { goesOn = goesOn && yield(text) }
		eachPiece(doc.Text, func(piece []byte) {
			show(piece)
			r.former.eachTrueReading(piece, show)
		})
		for _, other := range doc.Others {
			eachPiece(other, show)
		}
	}
}

// eachPiece shows a text whole, unless it is so large that its words would take too much memory. Pieces overlap, so that no passage is cut.
func eachPiece(text []byte, visit func([]byte)) {
	const pieceBytes, overlap = 4 << 20, 64 << 10
	characterAt := func(at int) int {
		for least := at - utf8.UTFMax; at > least && !utf8.RuneStart(text[at]); {
			at--
		}
		return at
	}
	for len(text) > pieceBytes {
		visit(text[:characterAt(pieceBytes)])
		text = text[characterAt(pieceBytes-overlap):]
	}
	visit(text)
}

// eachTrueReading shows none unless a text looks as if another charset had been read as Windows-1252, or as none.
func (f *former) eachTrueReading(text []byte, visit func([]byte)) {
	saved, beyond := f.savedBytes(Document{Text: text}, isASCII(text)), 0
	for _, b := range saved {
		beyond += oneIf(isBeyondASCII(b))
	}
	if beyond > 0 && utf8.Valid(saved) {
		visit(saved)
	} else if 4*beyond > len(saved) && !isBinary(saved) {
		f.eachReading(saved, notLatin, visit)
	}
}

// isBinary reports whether some bytes are not UTF-8, and over one in fifty is a control character. Of all charsets only UTF-16 has so many,
// so no time goes into trying the others, or into Unicode's forms.
func isBinary(content []byte) bool {
	if utf8.Valid(content) {
		return false
	}
	controls := 0
	for _, b := range content {
		controls += oneIf(b < ' ' && b != '\x1b' && (b < '\t' || b > '\r'))
	}
	return controls > max(3, len(content)/50)
}
