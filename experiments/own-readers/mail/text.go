package mail

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jhillyerd/enmime/v2"
	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// textOf returns a part's words in UTF-8, with LF for each line break.
func (r *reading) textOf(p *part) (text []byte, unreadable string) {
	if p.fault != "" {
		return nil, p.fault
	}
	declared, name := declaredCharset(p)
	spellsInASCII := name == "replacement" || strings.HasSuffix(name, "utf-7") && bytes.ContainsRune(p.content, '+')
	if spellsInASCII || declared == nil && !namesNone.MatchString(name) && !utf8.Valid(p.content) {
		return nil, "in a charset that Capline does not read"
	}
	if text = r.toUTF8(p.content, declared); p.mediaType == "text/html" {
		text, _ = textOfHTML(text, false)
		return text, ""
	}
	return withLF(text), ""
}

func withLF(text []byte) []byte {
	if bytes.IndexByte(text, '\r') < 0 {
		return text
	}
	return bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n"))
}

// namesNone matches what mailers write when they do not know the charset.
var namesNone = regexp.MustCompile(`^$|ascii$|unknown|default`)

// codePages are Windows's numbers for charsets, which neither the web's list nor IANA's has.
var codePages = map[string]string{"cp932": "shift_jis", "cp936": "gbk", "cp949": "euc-kr", "cp950": "big5"}

// declaredCharset is nil if the part names none that is known.
func declaredCharset(p *part) (_ encoding.Encoding, name string) {
	label := p.charset
	if !namesNone.MatchString(label) {
		if declared, name := charset.Lookup(cmp.Or(codePages[label], label)); declared != nil {
			return declared, name
		}
		if declared, _ := ianaindex.IANA.Encoding(label); declared != nil { // Mail has more charsets than the web.
			return declared, label
		}
	}
	if p.mediaType == "text/html" {
		if declared, name, _ := charset.DetermineEncoding(p.content, ""); name != "windows-1252" { // That is its default.
			return declared, name
		}
	}
	return nil, label
}

// toUTF8 goes by a byte-order mark, and otherwise takes text that is UTF-8 as that, as any input is. A mail in a table's
// cell has been converted already, and still names the charset that it had.
func (r *reading) toUTF8(text []byte, declared encoding.Encoding) []byte {
	switch {
	case utf8.Valid(text) && (declared == nil || !maySpellOtherwise(text) || slices.ContainsFunc(text, func(b byte) bool { return b >= utf8.RuneSelf })):
		return bytes.TrimPrefix(text, []byte("\ufeff"))
	case declared == nil && r.fallback != nil:
		declared = r.fallback
	case declared == nil:
		declared = charmap.Windows1252
	}
	text, _, _ = transform.Bytes(unicode.BOMOverride(declared.NewDecoder()), text) // Decoders replace what they cannot read.
	return text
}

// maySpellOtherwise reports whether ASCII has the escapes of ISO 2022 or HZ, or the zeros of UTF-16.
func maySpellOtherwise(text []byte) bool {
	return bytes.IndexByte(text, '\x1b') >= 0 || bytes.IndexByte(text, 0) >= 0 || bytes.Contains(text, []byte("~{"))
}

// shownFields has Sent and Attachments for the texts in load files, which print a mail under its Message-ID.
var shownFields = []string{"From", "To", "Cc", "Bcc", "Date", "Sent", "Subject", "Attachments"}

// mostHeadBytes bounds the fields that stand before the body, to about a hundred tokens. Longer ones follow it, so
// that no list of recipients takes all that a model reads.
const mostHeadBytes = 300

// laidOut puts the fields that a person sees around the body.
func (r *reading) laidOut(p *part, body []byte) []byte {
	var head, tail [][]byte
	headBytes := -1
	for _, name := range shownFields {
		if line := r.shown(p, name); line != nil {
			head, headBytes = append(head, line), headBytes+len(line)+1
		}
	}
	for headBytes > mostHeadBytes {
		line := slices.MaxFunc(head, func(a, b []byte) int { return len(a) - len(b) })
		head, tail, headBytes = slices.DeleteFunc(head, func(other []byte) bool { return bytes.Equal(other, line) }), append(tail, line), headBytes-len(line)-1
	}
	lf := []byte("\n")
	blocks := slices.DeleteFunc([][]byte{bytes.Join(head, lf), body, bytes.Join(tail, lf)}, func(block []byte) bool { return len(block) == 0 })
	if len(blocks) == 0 {
		return lf
	}
	text := make([]byte, 0, len(body)+2*mostHeadBytes)
	for _, block := range blocks {
		text = append(append(text, block...), "\n\n"...)
	}
	return text[:len(text)-1]
}

// shown returns the line for all fields of some name, or nil if they have no words.
func (r *reading) shown(p *part, name string) []byte {
	var values [][]byte
	for _, f := range p.fields {
		if isCalled(f, name) {
			values = append(values, unfolded(f.value))
		}
	}
	if values == nil {
		return nil
	}
	value := enmime.DecodeRFC2047(string(r.toUTF8(bytes.Join(values, []byte(", ")), nil)))
	line := append(append(make([]byte, 0, len(name)+2+len(value)), name...), ':')
	for word := range strings.FieldsSeq(strings.ToValidUTF8(value, "\ufffd")) {
		line = append(append(line, ' '), word...)
	}
	if len(line) == len(name)+1 {
		return nil
	}
	return line
}

// FileText returns an attached file that names no charset as a part of text would be read.
func FileText(content []byte, fallback encoding.Encoding) []byte {
	return withLF((&reading{fallback: fallback}).toUTF8(content, nil))
}
