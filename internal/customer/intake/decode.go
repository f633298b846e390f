package intake

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
	"golang.org/x/text/transform"
)

var errNotUTF8 = errors.New("is not UTF-8: save the file as UTF-8, or name its encoding, as in --encoding windows-1252 for Excel's plain CSV or Notepad's ANSI")

// asText unpacks a file of records and converts it to UTF-8. changed tells whether either was needed.
func asText(file io.Reader, encodingName string) (text io.ReadCloser, changed bool, err error) {
	packed := bufio.NewReader(file)
	magic, _ := packed.Peek(10) // A read error recurs below.
	unpacked, changed := io.NopCloser(packed), true
	switch {
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		unpacked, err = gzip.NewReader(packed)
	case bytes.HasPrefix(magic, []byte("BZh")) && bytes.HasSuffix(magic, []byte("1AY&SY")):
		unpacked = io.NopCloser(bzip2.NewReader(packed))
	case bytes.HasPrefix(magic, []byte("\x28\xb5\x2f\xfd")):
		var decoder *zstd.Decoder
		if decoder, err = zstd.NewReader(packed); err == nil {
			unpacked = decoder.IOReadCloser()
		}
	default:
		changed = false
	}
	if err != nil {
		return nil, false, err
	}
	buffered := bufio.NewReader(unpacked)
	head, _ := buffered.Peek(buffered.Size())
	charset, err := encodingOf(head, encodingName)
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
		isUTF16 := strings.HasPrefix(strings.ToLower(name), "utf-16")
		if charset == unicode.UTF8 || isUTF16 && len(head) > 0 && bytes.IndexByte(head, 0) < 0 {
			return encoding.Nop, nil
		}
		return charset, nil
	case bytes.Contains(head, []byte("\xfe\x14\xfe")): // Concordance's þ, in one byte
		return charmap.Windows1252, nil
	}
	return encoding.Nop, nil
}
