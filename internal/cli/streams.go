package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"

	"golang.org/x/term"

	"capline/internal/base/logqueue"
	"capline/internal/base/terminal"
)

// streams are how a command asks, answers and logs.
type streams struct {
	stdin          io.Reader
	stdout, stderr io.Writer
	// queues stand in for those two once the command outlives its readers.
	queues []*logqueue.Queue

	json     bool
	progress bool
	logLevel slog.Level
}

// confirm asks the person at the terminal. A script must pass --yes.
func (a *streams) confirm(ctx context.Context, question string) error {
	if !terminal.Is(a.stdin) {
		return usageErrorf("this cannot be undone: add --yes to go ahead")
	}
	if _, err := fmt.Fprintf(a.stderr, "%s [y/N] ", question); err != nil {
		return err
	}
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(a.stdin).ReadString('\n') // No answer is a no.
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case answer := <-answers:
		if answer != "y" && answer != "yes" {
			return exitErrorf(exitFailed, "nothing was changed")
		}
		return nil
	}
}

// readSecret takes a token from standard input, which keeps it out of the shell's history and the process list.
func (a *streams) readSecret(what string) (string, error) {
	if !terminal.Is(a.stdin) {
		data, err := io.ReadAll(io.LimitReader(a.stdin, maxSecretBytes))
		return strings.TrimSpace(string(data)), err
	}
	fd := int(a.stdin.(*os.File).Fd())
	before, err := term.MakeRaw(fd)
	if err != nil {
		return "", err
	}
	defer func() { _ = term.Restore(fd, before) }() // There is no other way to mend the terminal.
	text, err := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{a.stdin, a.stderr}, "").ReadPassword(fmt.Sprintf("Paste the %s, then press Enter: ", what))
	if errors.Is(err, io.EOF) {
		return "", exitErrorf(exitInterrupted, "interrupted")
	}
	return text, err
}
