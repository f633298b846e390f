// Package terminal keeps other people's text from steering a terminal.
package terminal

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"
)

// Steers reports whether a character can move the cursor, start an escape sequence or reorder a line.
func Steers(r rune) bool {
	return unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// Printable spells out the characters of s that would steer a terminal, and replaces bytes that are not UTF-8.
func Printable(s string) string {
	var out strings.Builder
	for _, r := range s {
		if Steers(r) {
			out.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		} else {
			out.WriteRune(r)
		}
	}
	return out.String()
}

// PrintableLines is printable for text whose line breaks are meant.
func PrintableLines(s string) string {
	lines := strings.Split(s, "\n")
	for i, line := range lines {
		lines[i] = Printable(line)
	}
	return strings.Join(lines, "\n")
}

// WriteJSON writes one line. It also escapes the steering characters that JSON allows bare, such as U+009B.
func WriteJSON(w io.Writer, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	_, err = w.Write(append(AppendJSON(nil, data), '\n'))
	return err
}

// AppendJSON appends compact JSON, escaped as WriteJSON would.
func AppendJSON(line, compact []byte) []byte {
	var escaped bytes.Buffer
	json.HTMLEscape(&escaped, compact)
	data := escaped.Bytes()
	copied := 0
	for at, r := range string(data) {
		if r >= unicode.MaxASCII && Steers(r) {
			line, copied = fmt.Appendf(append(line, data[copied:at]...), `\u%04x`, r), at+utf8.RuneLen(r)
		}
	}
	return append(line, data[copied:]...)
}

// Is reports whether a stream is a person's terminal.
func Is(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
