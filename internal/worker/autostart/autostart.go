// Package autostart has a user's own service manager start a worker with the machine. It needs no administrator's rights.
package autostart

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"capline/internal/base/safefile"
)

// A Worker is what is to be started.
type Worker struct {
	// Name tells it from a user's other workers, and is fit for a file's name.
	Name string
	// Program and Dir are the absolute paths of capline and of the worker's folder.
	Program, Dir string
	// Env has the variables that it must keep, each as NAME=VALUE.
	Env []string
}

// A User is whose worker it is.
type User struct {
	// Name is as the system knows it, and ID the number that it has on macOS.
	Name, ID string
	// Home and Config are as os.UserHomeDir and os.UserConfigDir give them.
	Home, Config string
}

// A Service is one file, and the commands that make a service manager take it up or drop it.
type Service struct {
	Path    string
	content []byte
	// enable follows the file's writing, and disable comes before its removal.
	enable, disable []step
	// Starts says when the worker then starts, and Log where it logs.
	Starts, Log string
}

type step struct {
	command []string
	// mayFail is for one that undoes what may never have been done. Where it has a caveat, a failure leaves the service of less use.
	mayFail bool
	caveat  string
}

func run(command ...string) step { return step{command: command} }
func try(command ...string) step { return step{command: command, mayFail: true} }

// For returns a worker's service on an operating system, as runtime.GOOS names it.
func For(system string, w Worker, u User) (Service, error) {
	if slices.ContainsFunc(append([]string{w.Program, w.Dir}, w.Env...), func(s string) bool { return strings.ContainsFunc(s, unicode.IsControl) }) {
		return Service{}, errors.New("the program's path, the worker's folder or a proxy's address has a control character, which no service manager takes")
	}
	switch system {
	case "linux":
		return systemd(w, u), nil
	case "darwin":
		return launchd(w, u), nil
	case "windows":
		return scheduledTask(w, u)
	}
	return Service{}, fmt.Errorf("no service manager is known on %s: have yours run `capline worker`", system)
}

// Install may be repeated. It returns what is lacking of a service that works all the same. If it fails, it leaves no new file.
func (s Service) Install(ctx context.Context) (caveats []string, err error) {
	_, absent := os.Stat(s.Path)
	if err := safefile.MkdirAll(filepath.Dir(s.Path)); err != nil {
		return nil, err
	}
	if err := safefile.Write(s.Path, s.content); err != nil { // Only the user can read it, since a proxy's address may have a password.
		return nil, err
	}
	caveats, err = perform(ctx, s.enable)
	if err != nil && absent != nil {
		return nil, errors.Join(err, os.Remove(s.Path))
	}
	return caveats, err
}

// ErrNotInstalled is Uninstall's word for a worker that has no service.
var ErrNotInstalled = errors.New("this worker was not installed")

// Uninstall also stops the worker, if the service manager started it.
func (s Service) Uninstall(ctx context.Context) error {
	if _, err := os.Stat(s.Path); errors.Is(err, fs.ErrNotExist) {
		return ErrNotInstalled
	}
	if _, err := perform(ctx, s.disable); err != nil {
		return err
	}
	return os.Remove(s.Path)
}

func perform(ctx context.Context, steps []step) (caveats []string, _ error) {
	for _, s := range steps {
		said, err := exec.CommandContext(ctx, s.command[0], s.command[1:]...).CombinedOutput()
		if err == nil || s.mayFail {
			continue
		}
		err = fmt.Errorf("`%s` failed: %w", strings.Join(s.command, " "), err)
		if said = bytes.TrimSpace(said); len(said) > 0 {
			err = fmt.Errorf("%w: %s", err, said)
		}
		if s.caveat == "" {
			return caveats, err
		}
		caveats = append(caveats, fmt.Sprintf("%s, since %v", s.caveat, err))
	}
	return caveats, nil
}
