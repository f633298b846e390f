package cli

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"capline/internal/base/crashlog"
	"capline/internal/base/logqueue"
)

// lastLinesPatience is how long a command that is ending waits for a reader that takes nothing.
const lastLinesPatience = 2 * time.Second

// logger returns the log of a long-running command.
func (a *streams) logger() *slog.Logger {
	a.outliveReaders()
	return a.logTo(a.stderr)
}

func (a *streams) logTo(out io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: a.logLevel, ReplaceAttr: scrubStacks}
	if a.json {
		return slog.New(slog.NewJSONHandler(out, options))
	}
	return slog.New(slog.NewTextHandler(out, options))
}

// scrubStacks is for Go's HTTP server, which recovers from a handler's panic and logs its stack.
func scrubStacks(_ []string, attr slog.Attr) slog.Attr {
	if attr.Value.Kind() == slog.KindString && strings.Contains(attr.Value.String(), "\ngoroutine ") {
		attr.Value = slog.StringValue(crashlog.Scrub(attr.Value.String()))
	}
	return attr
}

// outliveReaders is for commands whose work is to keep running. From here on, no reader of their output can end them or hold them up.
func (a *streams) outliveReaders() {
	if a.queues != nil {
		return
	}
	outlive(syscall.SIGPIPE)
	stdout := logqueue.New(a.stdout, func(uint64) []byte { return nil })
	stderr := logqueue.New(a.stderr, func(lost uint64) []byte {
		var line bytes.Buffer
		a.logTo(&line).Error("log lines were lost, since nothing took them", "lines", lost)
		return line.Bytes()
	})
	a.stdout, a.stderr, a.queues = stdout, stderr, []*logqueue.Queue{stdout, stderr}
}

// outlive takes a signal and does nothing about it. An ignored one would be ignored by child processes too.
func outlive(s os.Signal) { signal.Notify(make(chan os.Signal, 1), s) }

func (a *streams) writeLastLines() {
	for _, q := range a.queues {
		q.Close(lastLinesPatience)
	}
}
