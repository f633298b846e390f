package intake

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
	"golang.org/x/text/transform"
)

var errNotUTF8 = errors.New("is not UTF-8: save the file as UTF-8, or name its encoding, as in --encoding windows-1252 for Excel's plain CSV or Notepad's ANSI")

// oneByteThorn is Concordance's quote in Windows-1252. No UTF-8 has that byte.
const oneByteThorn = "\xfe"

// asText unpacks a file of records and converts it to UTF-8. changed tells whether either was needed.
func asText(file io.ReaderAt, encodingName string) (text io.ReadCloser, changed bool, err error) {
	unpacked, changed, err := unpack(file)
	if err != nil {
		return nil, false, err
	}
	buffered := bufio.NewReader(unpacked)
	head, _ := buffered.Peek(buffered.Size())
	charset, err := encodingOf(head, encodingName)
	if err == nil && charset != encoding.Nop && markedCharset(head) == nil && !isUTF16(charset) {
		charset, err = confirm(charset, file)
	}
	if err != nil {
		return nil, false, errors.Join(err, unpacked.Close())
	}
	return struct {
		io.Reader
		io.Closer
	}{transform.NewReader(buffered, charset.NewDecoder()), unpacked}, changed || charset != encoding.Nop, nil
}

// markedCharset returns the UTF-16 or UTF-32 that a byte-order mark declares, or nil.
func markedCharset(head []byte) encoding.Encoding {
	switch {
	case hasMagic("\xff\xfe\x00\x00", "\x00\x00\xfe\xff")("", head): // The first starts with one of UTF-16's.
		return utf32.UTF32(utf32.LittleEndian, utf32.ExpectBOM)
	case hasMagic("\xfe\xff", "\xff\xfe")("", head):
		return unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM)
	}
	return nil
}

// encodingOf goes only by what the file or the user declares, and never guesses.
func encodingOf(head []byte, name string) (encoding.Encoding, error) {
	switch {
	case markedCharset(head) != nil:
		return markedCharset(head), nil
	case bytes.HasPrefix(head, byteOrderMark), name == RawEncoding:
		return encoding.Nop, nil
	case name != "":
		charset, err := htmlindex.Get(name)
		if err != nil {
			return nil, fmt.Errorf("unknown --encoding %q: try windows-1252, utf-16le or shift_jis", name)
		}
		// Any row in UTF-16 has a zero byte. Without one, the name is meant for the files that the rows point to.
		if charset == unicode.UTF8 || isUTF16(charset) && len(head) > 0 && bytes.IndexByte(head, 0) < 0 {
			return encoding.Nop, nil
		}
		return charset, nil
	case hasOneByteThorns(head):
		return charmap.Windows1252, nil
	}
	return encoding.Nop, nil
}

// hasOneByteThorns reports whether Concordance's quote stands on both sides of a separator.
func hasOneByteThorns(head []byte) bool {
	return slices.ContainsFunc(separators, func(separator string) bool {
		narrow, _ := charmap.Windows1252.NewEncoder().String(separator) // It has them all.
		return bytes.Contains(head, []byte(oneByteThorn+narrow+oneByteThorn))
	})
}

func nameOf(charset encoding.Encoding) string {
	name, _ := htmlindex.Name(charset) // Any other has none.
	return name
}

func isUTF16(charset encoding.Encoding) bool { return strings.HasPrefix(nameOf(charset), "utf-16") }

func isASCII(text []byte) bool {
	return !slices.ContainsFunc(text, func(b byte) bool { return b >= utf8.RuneSelf })
}

// confirm returns the charset of a file that is said to be in a legacy one. One flag serves a whole export, whose files
// often differ, so one that is valid UTF-8 is never converted. One that is partly in each has no right reading.
func confirm(charset encoding.Encoding, file io.ReaderAt) (_ encoding.Encoding, err error) {
	unpacked, _, err := unpack(file)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, unpacked.Close()) }()
	lines, legacy, modern, onlyASCII := &lineReader{buffer: bufio.NewReader(unpacked)}, 0, 0, true
	for number := 1; legacy == 0 || modern == 0; number++ {
		line, err := lines.next()
		switch {
		case errors.Is(err, io.EOF) && (legacy > 0 || onlyASCII && charset == japanese.ISO2022JP): // That one is written in ASCII.
			return charset, nil
		case errors.Is(err, io.EOF):
			return encoding.Nop, nil
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", number, err)
		case isASCII(line):
			continue
		}
		if onlyASCII = false; legacy == 0 && !utf8.Valid(line) {
			legacy = number
		}
		for field := range bytes.SplitSeq(line, []byte(oneByteThorn)) {
			if modern == 0 && isSurelyUTF8(field, charset) {
				modern = number
			}
		}
	}
	return nil, fmt.Errorf("line %d has text in UTF-8, and line %d has text that is not, so either would be garbled as %s: pass each export by itself, or save the file as UTF-8",
		modern, legacy, nameOf(charset))
}

// isSurelyUTF8 leaves out what a legacy charset spells by chance. "Spaß…" in Windows-1252 is valid UTF-8, for a letter that it lacks.
func isSurelyUTF8(text []byte, charset encoding.Encoding) bool {
	const beyondChance = 12 // further bytes, which take at least four characters. A charset of one byte has far fewer chances.
	if !utf8.Valid(text) || isASCII(text) {
		return false
	}
	further := len(text) - utf8.RuneCount(text)
	if bytes.HasPrefix(text, byteOrderMark) || further >= beyondChance {
		return true
	}
	_, isNarrow := charset.(*charmap.Charmap)
	_, err := charset.NewEncoder().Bytes(text)
	return isNarrow && (err == nil || further >= beyondChance/4)
}
