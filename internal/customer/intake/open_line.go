package intake

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding"
)

// Read as UTF-16, an export in another encoding has no line's end. Joined to a line that has none either, it would all be
// part of the file's last cell. Two bytes of ASCII are also a letter of Chinese, so only the bytes of rows count against it.

var errJoinedToOpenLine = errors.New("the last line has no end, and seems to run into an export in another encoding: pass each export by itself. If the line is sound, end it with a line break")

// checkOpenLine refuses a file in UTF-16 or UTF-32 whose last line holds another export.
func checkOpenLine(file io.ReaderAt, charset encoding.Encoding, options Options) error {
	if charset == encoding.Nop {
		return nil
	}
	line, wide, err := lastWideLine(file, charset)
	if err != nil || len(line) == 0 {
		return err
	}
	// An export that follows would hide a closing quote, or any other ASCII at the end.
	unit := len(spelled(wide, "\n"))
	if last := unspelled(wide, line[max(0, len(line)-unit):]); len(line)%unit == 0 && isASCII(last) && last[0] != 0 {
		return nil
	}
	// The first is a line's end in another width or order of bytes.
	if bytes.Contains(line, []byte("\x00\n\x00")) || !options.NoHeader && hasNarrowHeader(line, options) || hasNarrowRows(line, wide, unit) {
		return errJoinedToOpenLine
	}
	return nil
}

func spelled(wide encoding.Encoding, text string) []byte {
	saved, _ := wide.NewEncoder().Bytes([]byte(text)) // It has every character.
	return saved
}

func unspelled(wide encoding.Encoding, saved []byte) []byte {
	text, _ := wide.NewDecoder().Bytes(saved) // It replaces what it cannot read.
	return text
}

// wideCharsetOf returns the one of wideCharsets that a file is read in, or nil.
func wideCharsetOf(head []byte, charset encoding.Encoding) encoding.Encoding {
	for _, wide := range slices.Backward(wideCharsets) { // UTF-32's mark starts with UTF-16's.
		if bytes.HasPrefix(head, spelled(wide, "\ufeff")) {
			return wide
		}
	}
	if i := slices.IndexFunc(wideCharsets, func(wide encoding.Encoding) bool { return isUTF16(wide) && nameOf(wide) == nameOf(charset) }); i >= 0 {
		return wideCharsets[i]
	}
	return nil
}

// lastWideLine returns the bytes after the last line's end, up to those of the longest row, and none in a narrow charset.
func lastWideLine(file io.ReaderAt, charset encoding.Encoding) (line []byte, wide encoding.Encoding, err error) {
	unpacked, _, err := unpack(file)
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, unpacked.Close()) }()
	var block bytes.Buffer
	var end []byte
	for start, at := int64(0), int64(0); ; at += int64(block.Len()) {
		block.Reset()
		if _, err := io.CopyN(&block, unpacked, 1<<16); err != nil && !errors.Is(err, io.EOF) {
			return nil, nil, err
		}
		if at == 0 {
			if wide = wideCharsetOf(block.Bytes(), charset); wide == nil {
				return nil, nil, nil
			}
			end = spelled(wide, "\n")
		}
		if block.Len() == 0 {
			line, err = unpackedPart(file, start, min(at-start, maxRecordBytes))
			return line, wide, err
		}
		for i := block.Len() / len(end) * len(end); i > 0; i -= len(end) {
			if bytes.HasSuffix(block.Bytes()[:i], end) {
				start = at + int64(i)
				break
			}
		}
	}
}

func unpackedPart(file io.ReaderAt, start, size int64) ([]byte, error) {
	if size == 0 {
		return nil, nil
	}
	unpacked, _, err := unpack(file)
	if err != nil {
		return nil, err
	}
	part := make([]byte, size)
	if _, err = io.CopyN(io.Discard, unpacked, start); err == nil {
		_, err = io.ReadFull(unpacked, part)
	}
	return part, errors.Join(err, unpacked.Close())
}

// isNarrowSeparator takes a byte that is not UTF-8 for one, as Concordance's ¶ and þ are in Windows-1252.
func isNarrowSeparator(r rune) bool {
	return r == utf8.RuneError || r == 'þ' || slices.Contains(separators, string(r))
}

// hasNarrowHeader reports whether the bytes have a line that names an ID and a text.
func hasNarrowHeader(saved []byte, options Options) bool {
	const shortestName = 3 // Any text spells a shorter one by chance.
	isID := func(name []byte) bool { return isIDName(name, options) }
	isContent := func(name []byte) bool {
		plain := plainName(string(name))
		return textNames.has(plain) || pathNames.has(plain) || loosePathNames.has(plain) ||
			len(plain) >= shortestName && (plain == plainName(options.TextColumn) || plain == plainName(options.PathColumn))
	}
	endsName := func(r rune) bool { return r == ':' || isNarrowSeparator(r) } // as after a key in JSON
	var hasID, hasContent bool
	for line := range bytes.Lines(saved) {
		// A heading in quotes may have a line break.
		hadID, hadContent := hasID, hasContent
		hasID, hasContent = false, false
		for field := range bytes.FieldsFuncSeq(line[bytes.LastIndexByte(line, 0)+1:], endsName) {
			// Nothing parts the first heading from the last cell's own letters.
			for name := field[max(0, len(field)-maxNameBytes):]; len(name) > 1; name = name[1:] {
				hasID, hasContent = hasID || isID(name), hasContent || isContent(name)
			}
		}
		if (hasID || hadID) && (hasContent || hadContent) {
			return true
		}
	}
	return false
}

// pairsOfASCII are the signs that two bytes of narrow text often spell, and texts hardly ever have.
var pairsOfASCII = regexp.MustCompile(`[\x{2060}-\x{207f}\x{2c20}-\x{2e7f}\x{3400}-\x{4dff}\x{e000}-\x{f8ff}\x{fffd}]`)

// hasNarrowRows needs no names: it looks for a stretch of UTF-8 with a separator and a line's end, which is no text as wide.
func hasNarrowRows(saved []byte, wide encoding.Encoding, unit int) bool {
	const shortest, fewestSigns = 12, 2
	ends := func(r rune) bool {
		return r == utf8.RuneError || unicode.IsControl(r) && !strings.ContainsRune("\t\n\r\x14", r)
	}
	for start := 0; start < len(saved); {
		size := bytes.IndexFunc(saved[start:], ends)
		if size < 0 {
			size = len(saved) - start
		}
		if stretch := saved[start : start+size]; size >= shortest && bytes.Contains(stretch, []byte("\n")) && bytes.ContainsFunc(stretch, isNarrowSeparator) {
			whole := saved[(start+unit-1)/unit*unit : (start+size)/unit*unit]
			if len(pairsOfASCII.FindAll(unspelled(wide, whole), fewestSigns)) == fewestSigns {
				return true
			}
		}
		start += size + 1
	}
	return false
}
