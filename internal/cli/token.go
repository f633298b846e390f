package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"capline/internal/base/terminal"
	"capline/internal/cli/profile"
	"capline/internal/proto/api"
)

// defaultPatience outlasts an election or a server's restart, and does not keep a person waiting for a dead cluster.
const defaultPatience = 20 * time.Second

// addTokenFlag gives a command that calls the cluster, and its subcommands, the flags for doing so.
func (a *app) addTokenFlag(cmd *cobra.Command) {
	flags := cmd.PersistentFlags()
	flags.StringVar(&a.token, "token", "", "the `token` to use (default $CAPLINE_TOKEN, or the one saved by capline login)")
	flags.DurationVar(&a.patience, "patience", defaultPatience, "how long to keep trying a cluster that does not answer")
}

// findToken returns a token for one of the roles. One that the user names is never passed over for a saved one,
// which could belong to another cluster.
func (a *app) findToken(roles ...profile.Role) (api.Token, error) {
	text, err := cmp.Or(a.token, os.Getenv("CAPLINE_TOKEN")), error(nil)
	if text == "" {
		if text, err = a.savedToken(roles); err != nil {
			return api.Token{}, err
		}
	}
	token, err := api.ParseToken(text)
	if err != nil {
		return token, exitError{exitDenied, err}
	}
	if !slices.Contains(roles, profile.Role(token.Role)) {
		return token, exitErrorf(exitDenied, "this command needs the token of %s, and was given that of %s: check --token and CAPLINE_TOKEN",
			article(string(roles[0])), article(string(token.Role)))
	}
	return token, a.checkProfileIsFor(token)
}

// checkProfileIsFor keeps a rehearsal and its real cluster out of each other's profiles, where the same jobs would get two histories.
// Only those two have the same attestation keys under different authorities.
func (a *app) checkProfileIsFor(token api.Token) error {
	for _, role := range []profile.Role{profile.Operator, profile.Customer} {
		text, _ := a.savedToken([]profile.Role{role}) // A profile with no login is nobody's.
		if saved, err := api.ParseToken(text); err == nil && saved.Cluster.Attest == token.Cluster.Attest && saved.Cluster.CA != token.Cluster.CA {
			return exitErrorf(exitDenied, "a rehearsal needs a profile of its own, and either this token or this profile's login is one's: choose another folder with --home")
		}
	}
	return nil
}

func (a *app) savedToken(roles []profile.Role) (string, error) {
	p, err := a.profile()
	if err != nil {
		return "", err
	}
	for _, role := range roles {
		if text, err := p.Token(role); text != "" || err != nil {
			return text, err
		}
	}
	return "", exitErrorf(exitDenied, "there is no %s token in %s: save one with `capline login`, or start a cluster of your own with `capline up`", roles[0], p.Dir)
}

// caller connects to the cluster in the first of the roles that has a token.
func (a *app) caller(roles ...profile.Role) (*api.Caller, error) {
	token, err := a.findToken(roles...)
	if err != nil {
		return nil, err
	}
	return a.callerFor(token), nil
}

func (a *app) callerFor(token api.Token) *api.Caller {
	caller := api.NewCaller(token)
	caller.Patience = a.patience
	a.followPlacers(caller)
	return caller
}

// maxSecretBytes is more than a token with the most addresses takes.
const maxSecretBytes = 128 << 10

// readSecret takes a token from standard input, which keeps it out of the shell's history and the process list.
func (a *app) readSecret(what string) (string, error) {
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

// article writes "an operator" or "a customer".
func article(noun string) string {
	if strings.ContainsAny(noun[:1], "aeiou") {
		return "an " + noun
	}
	return "a " + noun
}
