package intake

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
)

var errNative = errors.New("is a native file or an image, and not its text: name the column of texts with --path-column or --text-column. To label these bytes, name this one")

// charsetOf tells how to convert a document in a file of its own, so that its label does not depend on how it was saved.
// It goes by what the file or the user declares, and refuses text whose bytes say otherwise.
func (s *source) charsetOf(r record, content []byte) (encoding.Encoding, error) {
	switch {
	case s.options.Encoding == RawEncoding:
		return encoding.Nop, nil
	case bytes.HasPrefix(content, byteOrderMark):
		return unicode.UTF8BOM, nil
	case markedCharset(content) != nil:
		return markedCharset(content), nil
	}
	isText := isTextFileName(r.path)
	if name := unmarkedUTF16(content); name != "" {
		if declared, _ := htmlindex.Name(s.documentCharset); declared != name {
			return nil, fmt.Errorf("looks like UTF-16 with no byte-order mark: pass --encoding %s, or --encoding %s to take its bytes as they are", name, RawEncoding)
		}
		return s.documentCharset, nil
	}
	switch isNative := !isText && isNative(content); {
	case isNative && !r.isListed && s.options.PathColumn == "":
		return nil, errNative
	case isNative, isPlainUTF8(content): // One export often has a load file in one encoding, and texts in another.
		return encoding.Nop, nil
	}
	// Mail and web pages name their own encodings, and a text file cannot.
	if s.documentCharset == encoding.Nop && isText && !utf8.Valid(content) {
		return nil, fmt.Errorf("%w (--encoding %s takes its bytes as they are)", errNotUTF8, RawEncoding)
	}
	return s.documentCharset, nil
}

func isTextFileName(name []byte) bool {
	extension := path.Ext(string(name))
	return strings.EqualFold(extension, ".txt") || strings.EqualFold(extension, ".text")
}

// isControl matches the characters that no text has. Those of other encodings often look like them.
func isControl(r rune) bool { return r < '\t' || r > '\r' && r < ' ' && r != '\x1a' }

func isPlainUTF8(content []byte) bool {
	for _, b := range content[:min(len(content), readAhead)] {
		if isControl(rune(b)) {
			return false
		}
	}
	return utf8.Valid(content)
}

func isNative(content []byte) bool {
	return hasMagic("%PDF-", "PK\x03\x04", "\xd0\xcf\x11\xe0", "\xff\xd8\xff", "\x89PNG", "GIF8", "II*\x00", "MM\x00*")("", content) ||
		bytes.IndexByte(content[:min(len(content), readAhead)], 0) >= 0 && !utf8.Valid(content)
}

// unmarkedUTF16 names the form of UTF-16 in which content is text with some ASCII in it, if any.
func unmarkedUTF16(content []byte) (name string) {
	if len(content)%2 != 0 || bytes.IndexByte(content[:min(len(content), readAhead)], 0) < 0 {
		return ""
	}
	most := 1
	for _, form := range []struct {
		name  string
		order binary.ByteOrder
	}{{"utf-16le", binary.LittleEndian}, {"utf-16be", binary.BigEndian}} {
		ascii := 0
		for i := 0; i < min(len(content), readAhead) && ascii >= 0; i += 2 {
			switch r := rune(form.order.Uint16(content[i:])); {
			case utf16.IsSurrogate(r) && i+4 <= len(content) && utf16.DecodeRune(r, rune(form.order.Uint16(content[i+2:]))) != utf8.RuneError:
				i += 2
			case utf16.IsSurrogate(r), isControl(r):
				ascii = -1
			case r < utf8.RuneSelf:
				ascii++
			}
		}
		if ascii > most {
			most, name = ascii, form.name
		}
	}
	return name
}
