package mail

import (
	"bytes"
	"cmp"
	"net/textproto"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jhillyerd/enmime/v2"
	"github.com/jhillyerd/enmime/v2/mediatype"
	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// textOf returns a part's words in UTF-8, with LF for each line break.
func (r *reading) textOf(p *enmime.Part) (text []byte, unreadable string) {
	if fault := faultOf(p); fault != "" {
		return nil, fault
	}
	declared, name := declaredCharset(p)
	spellsInASCII := name == "replacement" || strings.HasSuffix(name, "utf-7") && bytes.ContainsRune(p.Content, '+')
	if spellsInASCII || declared == nil && !namesNone.MatchString(name) && !utf8.Valid(p.Content) {
		return nil, "in a charset that Capline does not read"
	}
	if text = r.toUTF8(p.Content, declared); p.ContentType == "text/html" {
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
func declaredCharset(p *enmime.Part) (_ encoding.Encoding, name string) {
	_, params, _, _ := mediatype.Parse(p.Header.Get("Content-Type")) // One that cannot be parsed names none.
	label := strings.ToLower(params["charset"])
	if !namesNone.MatchString(label) {
		if declared, name := charset.Lookup(cmp.Or(codePages[label], label)); declared != nil {
			return declared, name
		}
		if declared, _ := ianaindex.IANA.Encoding(label); declared != nil { // Mail has more charsets than the web.
			return declared, label
		}
	}
	if p.ContentType == "text/html" {
		if declared, name, _ := charset.DetermineEncoding(p.Content, ""); name != "windows-1252" { // That is its default.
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
func (r *reading) laidOut(header textproto.MIMEHeader, body string) []byte {
	var head, tail []string
	for _, name := range shownFields {
		value := enmime.DecodeRFC2047(string(r.toUTF8([]byte(strings.Join(header.Values(name), ", ")), nil)))
		if words := strings.Fields(strings.ToValidUTF8(value, "\ufffd")); len(words) > 0 {
			head = append(head, name+": "+strings.Join(words, " "))
		}
	}
	for len(strings.Join(head, "\n")) > mostHeadBytes {
		longest := slices.Index(head, slices.MaxFunc(head, func(a, b string) int { return len(a) - len(b) }))
		tail = append(tail, head[longest])
		head = slices.Delete(head, longest, longest+1)
	}
	blocks := slices.DeleteFunc([]string{strings.Join(head, "\n"), body, strings.Join(tail, "\n")}, func(block string) bool { return block == "" })
	return []byte(strings.Join(blocks, "\n\n") + "\n")
}

// FileText returns an attached file that names no charset as a part of text would be read.
func FileText(content []byte, fallback encoding.Encoding) []byte {
	return withLF((&reading{fallback: fallback}).toUTF8(content, nil))
}
