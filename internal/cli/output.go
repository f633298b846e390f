package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"
)

// emit prints a command's result: value as one line of JSON with --json, and otherwise what text writes.
func (a *app) emit(value any, text func(p *page)) error {
	if a.json {
		return writeJSON(a.stdout, value)
	}
	var p page
	text(&p)
	_, err := a.stdout.Write(p.bytes())
	return err
}

// notef tells the person at the terminal something that is not the result. With --json it is silent.
func (a *app) notef(format string, args ...any) {
	if !a.json {
		// A note that cannot be shown is no reason to fail the command.
		_, _ = fmt.Fprintln(a.stderr, printableLines(fmt.Sprintf(format, args...)))
	}
}

// notePage is notef for a whole page.
func (a *app) notePage(text func(p *page)) {
	var p page
	text(&p)
	a.notef("%s", bytes.TrimSuffix(p.bytes(), []byte("\n")))
}

// A page collects text for a person. Whatever is put on it is made safe for a terminal.
type page struct {
	text  bytes.Buffer
	table *tabwriter.Writer
}

// linef adds one line. Line breaks are escaped like any other control character, so text cannot forge a line.
func (p *page) linef(format string, args ...any) {
	p.endTable()
	p.text.WriteString(printable(fmt.Sprintf(format, args...)) + "\n")
}

// row adds a line whose cells line up with those of the rows next to it.
func (p *page) row(cells ...any) {
	if p.table == nil {
		p.table = tabwriter.NewWriter(&p.text, 0, 0, 2, ' ', 0)
	}
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = printable(fmt.Sprint(cell))
	}
	_, _ = io.WriteString(p.table, strings.Join(texts, "\t")+"\n") // a buffer takes everything
}

func (p *page) endTable() {
	if p.table != nil {
		_ = p.table.Flush() // a buffer takes everything
		p.table = nil
	}
}

func (p *page) bytes() []byte {
	p.endTable()
	return p.text.Bytes()
}

// steers reports whether a character can move the cursor, start an escape sequence or reorder a line.
func steers(r rune) bool {
	return unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// printable spells out the characters of s that would steer a terminal, and replaces bytes that are not UTF-8.
func printable(s string) string {
	var out strings.Builder
	for _, r := range s {
		if steers(r) {
			out.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		} else {
			out.WriteRune(r)
		}
	}
	return out.String()
}

// printableLines is printable for text whose line breaks are meant.
func printableLines(s string) string {
	lines := strings.Split(s, "\n")
	for i, line := range lines {
		lines[i] = printable(line)
	}
	return strings.Join(lines, "\n")
}

// writeJSON writes one line. It also escapes the steering characters that JSON allows bare, such as U+009B.
func writeJSON(w io.Writer, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	line := make([]byte, 0, len(data)+1)
	for len(data) > 0 {
		r, size := utf8.DecodeRune(data)
		if r >= unicode.MaxASCII && steers(r) {
			line = fmt.Appendf(line, `\u%04x`, r)
		} else {
			line = append(line, data[:size]...)
		}
		data = data[size:]
	}
	_, err = w.Write(append(line, '\n'))
	return err
}

// isTerminal reports whether a stream is a person's terminal.
func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// terminalSafe passes on a stream of someone else's text, such as a module's standard error.
type terminalSafe struct{ out io.Writer }

func (t terminalSafe) Write(data []byte) (int, error) {
	if _, err := io.WriteString(t.out, printableLines(strings.ReplaceAll(string(data), "\t", "    "))); err != nil {
		return 0, err
	}
	return len(data), nil
}
