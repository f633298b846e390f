package intake

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// Read as UTF-16 or UTF-32, an export in another encoding has no line's end. Joined to a line that has none either, it would
// all be part of the file's last cell. Two bytes of ASCII are also a letter of Chinese, so such a line has two readings.

const joinedToOpenLine = "the last line has no end, and its last letters could be an export in another encoding: pass each export by itself, or --joined no if the line is sound"

// mayHideAnExport takes a file that was converted from UTF-16 or UTF-32, and its separator. Any export has some separator.
func mayHideAnExport(file *os.File, separator []byte) (bool, error) {
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	tail := make([]byte, min(info.Size(), maxHeaderBytes))
	if _, err := file.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return false, err
	}
	line := string(tail[bytes.LastIndexByte(tail, '\n')+1:])
	last, _ := utf8.DecodeLastRuneInString(line)
	if line == "" || 0 < last && last < utf8.RuneSelf { // An export that follows would hide a closing quote, or any other ASCII.
		return false, nil
	}
	// No text has these, which are a line's end and a byte-order mark in the other order of bytes.
	const swapped = "\u0a00\ufffe"
	narrow := narrowEnd(line)
	hasSeparator := slices.ContainsFunc(append(slices.Clone(separators), string(separator)), func(s string) bool { return bytes.IndexByte(narrow, s[len(s)-1]) >= 0 })
	return last == utf8.RuneError || strings.ContainsAny(line, swapped) || hasSeparator, nil
}

// narrowEnd returns, in no order, the bytes of a line in UTF-16 that follow the last which no export has.
func narrowEnd(line string) (narrow []byte) {
	isRare := func(b byte) bool { return b < '\a' || b > '\r' && b < '\x1a' && b != '\x14' }
	for _, unit := range slices.Backward(utf16.Encode([]rune(line))) {
		high, low := byte(unit>>8), byte(unit)
		if isRare(high) || isRare(low) {
			break
		}
		narrow = append(narrow, high, low)
	}
	return narrow
}
