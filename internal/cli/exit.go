package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"capline/internal/base/terminal"
	"capline/internal/proto/api"
)

// Exit codes. Scripts depend on them, so they never change meaning.
const (
	exitOK          = 0
	exitFailed      = 1
	exitUsage       = 2
	exitDenied      = 3
	exitNotFound    = 4
	exitUnreachable = 5
	exitHeld        = 6
	exitIncomplete  = 7
	exitOverCap     = 8
	exitTimeLimit   = 9
	exitInterrupted = 130
)

const exitCodeHelp = `Exit codes:
  0    done
  1    failed, or a check did not pass
  2    bad flags or bad input; nothing changed
  3    no token, or the token may not do this
  4    no such job, owner, machine, customer or worker
  5    the cluster did not answer; it is safe to try again
  6    the job is refused or held, or the fleet is too small for it
  7    some documents have no result, or one that is in doubt
  8    a merge has shown that an owner read more than the cap
  9    the time limit on waiting passed; the job goes on
  130  interrupted`

// An exitError is an error that chooses the exit code.
type exitError struct {
	code int
	error
}

func (e exitError) Unwrap() error { return e.error }

func exitErrorf(code int, format string, args ...any) error {
	return exitError{code, fmt.Errorf(format, args...)}
}

// usageErrorf reports bad flags or bad input.
func usageErrorf(format string, args ...any) error { return exitErrorf(exitUsage, format, args...) }

// interrupted rewords an error that an interrupt caused, unless the command has already explained it.
func interrupted(err error) error {
	if exitCode(err) != exitInterrupted && errors.Is(err, context.Canceled) {
		return exitErrorf(exitInterrupted, "interrupted")
	}
	return err
}

func exitCode(err error) int {
	if e, ok := errors.AsType[exitError](err); ok {
		return e.code
	}
	switch api.CodeOf(err) {
	case api.Invalid:
		return exitUsage
	case api.Unauthorized, api.Forbidden, api.Barred:
		return exitDenied
	case api.NotFound:
		return exitNotFound
	case api.Unavailable:
		return exitUnreachable
	case api.Refused:
		return exitHeld
	}
	return exitFailed
}

// report prints an error and returns its exit code. Errors quote arguments, and a token may be given in the place of any.
func (a *streams) report(err error) int {
	code, text := exitCode(err), terminal.PrintableLines(api.HideTokens(err.Error()))
	if a.json {
		// Nothing is left to do if standard error is closed.
		_ = json.NewEncoder(a.stderr).Encode(map[string]any{"error": text, "exit_code": code})
	} else {
		_, _ = fmt.Fprintln(a.stderr, "capline:", text)
	}
	return code
}

// A tokenHider takes what Cobra prints itself, which may quote arguments too. No command's result goes through it.
type tokenHider struct{ to io.Writer }

func (h tokenHider) Write(text []byte) (int, error) {
	if _, err := io.WriteString(h.to, api.HideTokens(string(text))); err != nil {
		return 0, err
	}
	return len(text), nil
}
