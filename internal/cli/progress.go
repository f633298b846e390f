package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"capline/internal/base/terminal"
	"capline/internal/base/words"
)

// A progressLine shows how far a long step has come, on standard error: redrawn in place on a terminal, as a
// line every few seconds elsewhere, and with --json only as --progress asks. It is safe for concurrent use.
type progressLine struct {
	out      io.Writer
	terminal bool
	json     bool

	mu    sync.Mutex
	next  time.Time
	drawn int // columns in use on the terminal
}

const (
	redrawEvery  = 100 * time.Millisecond
	logLineEvery = 5 * time.Second
	barWidth     = 24
)

func (a *streams) progressLine() *progressLine {
	switch {
	case a.json && a.progress:
		return &progressLine{out: a.stderr, json: true}
	case a.json:
		return &progressLine{out: io.Discard}
	case terminal.Is(a.stderr):
		return &progressLine{out: a.stderr, terminal: true}
	}
	return &progressLine{out: a.stderr, next: time.Now().Add(logLineEvery)}
}

// showf replaces the line, unless it was drawn a moment ago.
func (l *progressLine) showf(format string, args ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if now.Before(l.next) {
		return
	}
	text := terminal.Printable(fmt.Sprintf(format, args...))
	switch {
	case l.json:
		l.next = now.Add(redrawEvery)
		_ = terminal.WriteJSON(l.out, map[string]string{"progress": text}) // As below.
	case l.terminal:
		l.next = now.Add(redrawEvery)
		l.draw([]rune(text))
	default:
		l.next = now.Add(logLineEvery)
		_, _ = fmt.Fprintln(l.out, text) // Progress that cannot be shown is no reason to stop.
	}
}

// clear takes the line off a terminal, so that other text can follow.
func (l *progressLine) clear() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.drawn > 0 {
		l.draw(nil)
		l.next = time.Time{}
	}
}

// draw uses only spaces and carriage returns, which old Windows consoles understand too.
func (l *progressLine) draw(text []rune) {
	if width, _, err := term.GetSize(int(l.out.(*os.File).Fd())); err == nil && width > 0 && len(text) >= width {
		text = text[:width-1]
	}
	_, _ = fmt.Fprintf(l.out, "\r%-*s\r", l.drawn, string(text))
	l.drawn = len(text)
}

// bar draws "[======      ] 50%".
func bar[N words.Integer](part, whole N) string {
	hundredths := min(100, int(uint64(part)*100/max(1, uint64(whole))))
	return fmt.Sprintf("[%-*s] %3d%%", barWidth, strings.Repeat("=", hundredths*barWidth/100), hundredths)
}
