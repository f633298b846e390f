package sentv5

import (
	"bytes"
	"html"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

// escapeAt matches what JSON, Python or HTML writes for a character, however often it has been escaped again, and in either case.
var escapeAt = regexp.MustCompile(`^(?i:\\+u(d[89ab][\da-f]{2})\\+u(d[c-f][\da-f]{2})|\\+(?-i:U)(00(?:0[\da-f]|10)[\da-f]{4})|\\+u([\da-f]{4})|\\+x([\da-f]{2})|&(?:amp;)*(#?[\da-z]{2,8};))`)

func mayHaveEscapes(text []byte) bool {
	return bytes.IndexByte(text, '\\') >= 0 || bytes.IndexByte(text, '&') >= 0
}

// unescaped has those characters in their place. It returns text itself if there is none.
func unescaped(text []byte) []byte { return unescapedIn(nil, text) }

// unescapedIn takes each escaped byte for a character of a charset, or else for UTF-8.
func unescapedIn(charset *charmap.Charmap, text []byte) []byte {
	const longest = 64
	if !mayHaveEscapes(text) {
		return text
	}
	var out []byte
	taken := 0
	for at := 0; at+2 < len(text); at++ {
		if text[at] != '\\' && text[at] != '&' {
			continue
		}
		start := at
		for text[at] == '\\' && at+2 < len(text) && text[at+1] == '\\' {
			at++
		}
		rest := text[at:min(len(text), at+longest)]
		if text[at] == '&' && bytes.IndexByte(rest, ';') < 0 || text[at] == '\\' && !bytes.ContainsAny(rest[1:2], "uUxX") { // Most are spared the search.
			continue
		}
		if parts := escapeAt.FindSubmatch(rest); parts != nil {
			out = slices.Grow(out, len(text)-taken) // Growing by steps would double a huge text's memory.
			out = appendUnescaped(append(out, text[taken:start]...), parts, charset)
			taken = at + len(parts[0])
			at = taken - 1
		}
	}
	if taken == 0 {
		return text
	}
	return append(out, text[taken:]...)
}

func appendUnescaped(dst []byte, parts [][]byte, charset *charmap.Charmap) []byte {
	number := func(part int) rune {
		n, _ := strconv.ParseInt(string(parts[part]), 16, 32) // It has matched.
		return rune(n)
	}
	switch {
	case parts[1] != nil:
		return utf8.AppendRune(dst, utf16.DecodeRune(number(1), number(2)))
	case parts[3] != nil:
		return utf8.AppendRune(dst, number(3))
	case parts[4] != nil:
		return utf8.AppendRune(dst, number(4))
	case parts[5] != nil && charset != nil:
		return utf8.AppendRune(dst, charset.DecodeByte(byte(number(5))))
	case parts[5] != nil:
		// Python writes so both a byte of UTF-8 and a character that does not print. Such a byte follows an unfinished character.
		if last, size := utf8.DecodeLastRune(dst); number(5) <= '\u00ad' && (last != utf8.RuneError || size != 1) {
			return utf8.AppendRune(dst, number(5))
		}
		return append(dst, byte(number(5)))
	}
	return append(dst, html.UnescapeString("&"+string(bytes.ToLower(parts[6])))...)
}

// withLatin1 reads each byte that is not UTF-8 as the character of that number.
func withLatin1(text []byte) []byte {
	out := make([]byte, 0, len(text))
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		if size == 1 {
			r = rune(text[0])
		}
		out, text = utf8.AppendRune(out, r), text[size:]
	}
	return out
}
