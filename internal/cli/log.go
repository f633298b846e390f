package cli

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"capline/internal/base/logqueue"
)

// lastLinesPatience is how long a command that is ending waits for a reader that takes nothing.
const lastLinesPatience = 2 * time.Second

// logger returns the log of a long-running command.
func (a *app) logger() *slog.Logger {
	a.outliveReaders()
	return a.logTo(a.stderr)
}

func (a *app) logTo(out io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: a.logLevel}
	if a.json {
		return slog.New(slog.NewJSONHandler(out, options))
	}
	return slog.New(slog.NewTextHandler(out, options))
}

// outliveReaders is for commands whose work is to keep running. From here on, no reader of their output can end them or hold them up.
func (a *app) outliveReaders() {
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

func (a *app) writeLastLines() {
	for _, q := range a.queues {
		q.Close(lastLinesPatience)
	}
}
