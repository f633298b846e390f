package pdf

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"
	xunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/unicode/norm"
)

// A glyph is what one code of a font shows.
type glyph struct {
	// letters is empty if the font does not say what they are.
	letters string
	// width is in ems.
	width float64
}

// A font works out each glyph when it is first shown.
type font struct {
	// lengths has that of a code by its first byte.
	lengths    [256]uint8
	short      [256]*glyph
	long       map[uint32]*glyph
	describe   func(code []byte) glyph
	isVertical bool
	// em is the size of the letters at a size of one, which a font of type 3 sets for itself.
	em float64
}

// next takes the first code from a string.
func (t *font) next(text []byte) (_ *glyph, length int) {
	if length = min(int(t.lengths[text[0]]), len(text)); length == 1 {
		if t.short[text[0]] == nil {
			t.short[text[0]] = new(t.describe(text[:1]))
		}
		return t.short[text[0]], 1
	}
	code := codeOf(text[:length])
	found := t.long[code]
	if found == nil {
		found = new(t.describe(text[:length]))
		t.long[code] = found
	}
	return found, length
}

// newFont takes a missing font for a standard one, as viewers do.
func (f *file) newFont(d dict) *font {
	const fontSteps, glyphSteps, fontBytes = 256 * objectSteps, 16 * objectSteps, 4 << 10
	f.work.Spend(fontSteps)
	f.work.Hold(fontBytes)
	t := &font{long: map[uint32]*glyph{}, em: 1}
	var own func(code []byte) glyph
	if as[name](f, d["Subtype"]) == "Type0" {
		own = f.compositeGlyphs(t, d)
	} else {
		own = f.simpleGlyphs(t, d)
	}
	stated := f.cmapOf(d["ToUnicode"])
	t.describe = func(code []byte) glyph {
		f.work.Spend(glyphSteps)
		g := own(code)
		if letters, _ := stated.lettersOf(codeOf(code)); plainLetters(letters) != "" {
			g.letters = letters
		}
		g.letters = plainLetters(g.letters)
		f.work.Spend(objectSteps * len(g.letters))
		f.work.Hold(objectBytes + len(g.letters))
		return g
	}
	return t
}

// plainLetters spells out ligatures, and drops what is no letter of any script.
// Letters that are read from the right are put in the order in which they stand, as the rest of their line is.
func plainLetters(letters string) string {
	if len(letters) == 1 && letters[0] >= ' ' && letters[0] <= '~' {
		return letters
	}
	var plain []rune
	for _, r := range letters {
		switch {
		case unicode.IsSpace(r):
			plain = append(plain, ' ')
		case r == '\u00ad':
			plain = append(plain, '-')
		case r >= '\ufb00' && r <= '\ufdff', r >= '\ufe70' && r <= '\ufefc', r >= '\u2f00' && r <= '\u2fdf':
			plain = append(plain, []rune(norm.NFKC.String(string(r)))...)
		case !unicode.IsControl(r) && r != '\ufeff' && r < utf8.RuneError || r > '\uffff':
			plain = append(plain, r)
		}
	}
	if slices.ContainsFunc(plain, isFromRight) {
		slices.Reverse(plain)
	}
	return string(plain)
}

func (f *file) simpleGlyphs(t *font, d dict) func(code []byte) glyph {
	copy(t.lengths[:], bytes.Repeat([]byte{1}, len(t.lengths)))
	descriptor, face := as[dict](f, d["FontDescriptor"]), string(as[name](f, d["BaseFont"]))
	widths, first, unit := f.list(d["Widths"]), f.int(d["FirstChar"]), 0.001
	if m := f.numbers(d["FontMatrix"], 6); m != nil && len(widths) > 0 {
		unit = m[0]
		widest := slices.MaxFunc(widths, func(a, b object) int { return cmp.Compare(as[float64](f, a), as[float64](f, b)) })
		t.em = cmp.Or(as[float64](f, widest)*max(unit, -unit), 1)
	}
	lettersOf := f.encodingOf(d, descriptor, face)
	return func(code []byte) glyph {
		g := glyph{lettersOf(code[0]), as[float64](f, descriptor["MissingWidth"]) * unit}
		if i := int(code[0]) - first; i >= 0 && i < len(widths) {
			g.width = as[float64](f, widths[i]) * unit
		} else if len(widths) == 0 {
			g.width = standardWidth(face, g.letters)
		}
		return g
	}
}

func (f *file) compositeGlyphs(t *font, d dict) func(code []byte) glyph {
	var inner dict
	if all := f.list(d["DescendantFonts"]); len(all) > 0 {
		inner = as[dict](f, all[0])
	}
	own, called := f.cmapOf(d["Encoding"]), string(as[name](f, d["Encoding"]))
	charset, lengthOf := charsetOf(called)
	hasOwnWidths := charset == nil && !strings.HasSuffix(called, "-V")
	if strings.HasPrefix(string(as[name](f, d["ToUnicode"])), "Identity") && charset == nil { // Its codes are the letters.
		charset, _ = charsetOf("UCS2")
	}
	for b := range t.lengths {
		t.lengths[b] = cmp.Or(own.lengths[b], lengthOf(byte(b)))
	}
	t.isVertical = strings.HasSuffix(called, "-V")
	widths, usual := f.widthsOf(f.list(inner["W"])), cmp.Or(as[float64](f, inner["DW"]), 1000)
	return func(code []byte) glyph {
		g, number := glyph{width: usual / 1000}, codeOf(code)
		if first, offset, found := own.glyphs.find(number); found {
			number = first + offset
		}
		if charset != nil {
			letters, _ := charset.NewDecoder().Bytes(code) // It replaces what it cannot read.
			if g.letters = string(letters); len(letters) == 1 {
				g.width /= 2
			}
		}
		if width, _, found := widths.find(number); found && hasOwnWidths {
			g.width = width / 1000
		}
		return g
	}
}

// widthsOf reads a list of "first [width ...]" and "first last width".
func (f *file) widthsOf(list array) (widths spans[float64]) {
	for len(list) >= 2 {
		f.work.Hold(objectBytes / 2)
		first := uint32(f.int(list[0]))
		if _, isList := f.resolve(list[1]).(array); isList || len(list) == 2 {
			for i, width := range f.list(list[1]) {
				f.work.Hold(objectBytes / 2)
				widths = append(widths, span[float64]{first + uint32(i), first + uint32(i), as[float64](f, width)})
			}
			list = list[2:]
		} else {
			widths, list = append(widths, span[float64]{first, uint32(f.int(list[1])), as[float64](f, list[2])}), list[3:]
		}
	}
	widths.sort()
	return widths
}

// charsetOf takes the name of a standard map for Chinese, Japanese or Korean. It is nil for any other, whose codes have two bytes.
func charsetOf(called string) (_ encoding.Encoding, lengthOf func(first byte) uint8) {
	has := func(parts ...string) bool {
		return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(called, part) })
	}
	twoIf := func(isLong func(byte) bool, otherwise uint8) func(byte) uint8 {
		return func(first byte) uint8 {
			if isLong(first) {
				return 2
			}
			return otherwise
		}
	}
	pastASCII := twoIf(func(b byte) bool { return b > 0x80 }, 1)
	switch {
	case has("UCS2", "UTF16"):
		return xunicode.UTF16(xunicode.BigEndian, xunicode.IgnoreBOM), twoIf(func(b byte) bool { return b < 0xd8 || b > 0xdb }, 4)
	case has("RKSJ"):
		return japanese.ShiftJIS, twoIf(func(b byte) bool { return b > 0x80 && b < 0xa0 || b >= 0xe0 }, 1)
	case strings.HasPrefix(called, "GB"):
		return simplifiedchinese.GBK, pastASCII
	case has("B5"):
		return traditionalchinese.Big5, pastASCII
	case strings.HasPrefix(called, "KSC"):
		return korean.EUCKR, pastASCII
	case strings.HasPrefix(called, "EUC"):
		return japanese.EUCJP, pastASCII
	}
	return nil, func(byte) uint8 { return 2 }
}
