package pdf

import (
	"bytes"
	"encoding/hex"
	"html"
	"strconv"
	"strings"
	"sync"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"
)

// encodingOf returns what gives the letters of a font whose codes have one byte.
func (f *file) encodingOf(d, descriptor dict, face string) func(code byte) string {
	names, base := map[int]name{}, as[name](f, d["Encoding"])
	amended := as[dict](f, d["Encoding"])
	if amended != nil {
		base = as[name](f, amended["BaseEncoding"])
	}
	if program := as[*stream](f, descriptor["FontFile"]); base == "" && program != nil {
		noteOwnEncoding(names, f.unpack(nil, program))
	}
	f.work.Hold(objectBytes * 256)
	code := 0
	for _, item := range f.list(amended["Differences"]) {
		if called, isName := f.resolve(item).(name); isName {
			names[code&0xff], code = called, code+1
		} else {
			code = f.int(item)
		}
	}
	kind := as[name](f, d["Subtype"])
	family := face[strings.IndexByte(face, '+')+1:]
	return func(code byte) string {
		if letters := lettersOfName(string(names[int(code)]), code); letters != "" || names[int(code)] != "" && code != ' ' {
			return letters
		}
		switch {
		case strings.Contains(face, "Dingbats"), strings.Contains(face, "Wingdings"), strings.Contains(face, "Webdings"):
			return map[bool]string{true: " ", false: "•"}[code == ' ']
		case strings.HasPrefix(family, "Symbol") && code >= ' ':
			return string([]rune(symbolFrom32)[code-' '])
		case base == "MacRomanEncoding":
			return string(charmap.Macintosh.DecodeByte(code))
		case base != "WinAnsiEncoding" && kind != "TrueType" && code >= 160:
			return string([]rune(standardFrom160)[code-160])
		}
		return string(charmap.Windows1252.DecodeByte(code))
	}
}

const longestName = 127

// noteOwnEncoding finds each "dup 65 /A put" in the plain start of a font of type 1.
func noteOwnEncoding(names map[int]name, program []byte) {
	program, _, _ = bytes.Cut(program, []byte("eexec"))
	_, program, _ = bytes.Cut(program, []byte("/Encoding"))
	for l := (lexer{data: program}); l.at < len(program); {
		if l.nextIs("dup") && l.next() == numberToken && l.next() == nameToken && l.number >= 0 && l.number < 256 {
			names[int(l.number)] = name(l.text[:min(len(l.text), longestName)])
		}
	}
}

var glyphsByName = sync.OnceValue(func() map[string]string {
	all := map[string]string{"space": " ", "nbspace": " ", "sfthyphen": "-"}
	for pair := range strings.FieldsSeq(namedGlyphs) {
		called, letters, _ := strings.Cut(pair, "=")
		all[called] = letters
	}
	return all
})

var accents = [][2]string{
	{"acute", "\u0301"}, {"grave", "\u0300"}, {"circumflex", "\u0302"}, {"dieresis", "\u0308"}, {"tilde", "\u0303"}, {"ring", "\u030a"}, {"cedilla", "\u0327"},
	{"caron", "\u030c"}, {"breve", "\u0306"}, {"macron", "\u0304"}, {"ogonek", "\u0328"}, {"dotaccent", "\u0307"}, {"hungarumlaut", "\u030b"}, {"commaaccent", "\u0326"},
}

// lettersOfName takes a glyph's name, such as "eacute", "f_i.alt" or "uni20AC", and its code.
func lettersOfName(called string, code byte) (letters string) {
	called, _, _ = strings.Cut(called[:min(len(called), longestName)], ".")
	for part := range strings.SplitSeq(called, "_") {
		letters += lettersOfPart(part, code)
	}
	return letters
}

func lettersOfPart(called string, code byte) string {
	if len(called) <= 1 {
		return called
	} else if letters, found := glyphsByName()[called]; found {
		return letters
	}
	for _, accent := range accents {
		if called[1:] == accent[0] {
			return norm.NFC.String(called[:1] + accent[1])
		}
	}
	if units, err := hex.DecodeString(strings.TrimPrefix(called, "uni")); err == nil && strings.HasPrefix(called, "uni") {
		return string(utf16.Decode(unitsOf(units)))
	} else if r, err := strconv.ParseUint(called[1:], 16, 21); err == nil && called[0] == 'u' {
		return string(rune(r))
	} else if number, err := strconv.Atoi(strings.TrimPrefix(called, "afii")); err == nil && strings.HasPrefix(called, "afii") {
		return cyrillic(number)
	} else if letters := html.UnescapeString("&" + called + ";"); utf8.RuneCountInString(letters) == 1 { // The web names Greek alike.
		return letters
	}
	// Printers' drivers name a glyph for its code, as "a65", "C65" or "G41".
	if strings.HasSuffix(called, strconv.Itoa(int(code))) || strings.EqualFold(called[1:], hex.EncodeToString([]byte{code})) {
		return string(charmap.Windows1252.DecodeByte(code))
	}
	return ""
}

func cyrillic(number int) string {
	const firstCapital, firstSmall = 10017, 10065
	alphabet := []rune("АБВГДЕЁЖЗИЙКЛМНОПРСТУФХЦЧШЩЪЫЬЭЮЯ")
	if i := number - firstCapital; i >= 0 && i < len(alphabet) {
		return string(alphabet[i])
	} else if i := number - firstSmall; i >= 0 && i < len(alphabet) {
		return strings.ToLower(string(alphabet[i]))
	}
	return ""
}

// standardWidth is for a font that states none. Only the gaps between words depend on it, so bold counts as plain.
func standardWidth(face, letters string) float64 {
	switch {
	case strings.Contains(face, "Courier"):
		return 0.6
	case len(letters) != 1 || letters[0] < ' ' || letters[0] > '~':
		return 0.55
	case strings.Contains(face, "Times"):
		return float64(timesWidths[letters[0]-' ']) / 1000
	}
	return float64(helveticaWidths[letters[0]-' ']) / 1000
}

// textOf reads a string that is no part of a page, such as a comment.
func textOf(text []byte) string {
	if units, isWide := bytes.CutPrefix(text, []byte("\xfe\xff")); isWide {
		return string(utf16.Decode(unitsOf(units)))
	} else if rest, isUTF8 := bytes.CutPrefix(text, []byte("\ufeff")); isUTF8 {
		return strings.ToValidUTF8(string(rest), "")
	}
	letters, own := make([]rune, len(text)), []rune(documentFrom128)
	for i, b := range text {
		if letters[i] = rune(b); b >= 128 && int(b-128) < len(own) {
			letters[i] = own[b-128]
		}
	}
	return string(letters)
}
