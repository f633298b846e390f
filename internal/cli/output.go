package cli

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"capline/internal/base/terminal"
)

// emit prints a command's result: value as one line of JSON with --json, and otherwise what text writes.
func (a *streams) emit(value any, text func(p *page)) error {
	if a.json {
		return terminal.WriteJSON(a.stdout, value)
	}
	var p page
	text(&p)
	_, err := a.stdout.Write(p.bytes())
	return err
}

// notef tells the person at the terminal something that is not the result. With --json it needs --progress.
// A note that cannot be shown is no reason to fail the command.
func (a *streams) notef(format string, args ...any) {
	text := terminal.PrintableLines(fmt.Sprintf(format, args...))
	if !a.json {
		_, _ = fmt.Fprintln(a.stderr, text)
	} else if a.progress {
		_ = terminal.WriteJSON(a.stderr, map[string]string{"note": text})
	}
}

// notePage is notef for a whole page.
func (a *streams) notePage(text func(p *page)) {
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
	p.text.WriteString(terminal.Printable(fmt.Sprintf(format, args...)) + "\n")
}

// row adds a line whose cells line up with those of the rows next to it.
func (p *page) row(cells ...any) {
	if p.table == nil {
		p.table = tabwriter.NewWriter(&p.text, 0, 0, 2, ' ', 0)
	}
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = terminal.Printable(fmt.Sprint(cell))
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

// terminalSafe passes on a stream of someone else's text, such as a module's standard error.
type terminalSafe struct{ out io.Writer }

func (t terminalSafe) Write(data []byte) (int, error) {
	if _, err := io.WriteString(t.out, terminal.PrintableLines(strings.ReplaceAll(string(data), "\t", "    "))); err != nil {
		return 0, err
	}
	return len(data), nil
}
