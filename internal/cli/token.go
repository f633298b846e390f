package cli

import (
	"cmp"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"capline/internal/cli/profile"
	"capline/internal/proto/api"
)

// defaultPatience outlasts an election or a server's restart, and does not keep a person waiting for a dead cluster.
const defaultPatience = 20 * time.Second

// addTokenFlag gives a command that calls the cluster, and its subcommands, the flags for doing so.
func (a *session) addTokenFlag(cmd *cobra.Command) {
	flags := cmd.PersistentFlags()
	flags.StringVar(&a.token, "token", "", "the `token` to use (default $CAPLINE_TOKEN, or the one saved by capline login)")
	flags.DurationVar(&a.patience, "patience", defaultPatience, "how long to keep trying a cluster that does not answer")
}

// findToken returns a token for one of the roles. One that the user names is never passed over for a saved one,
// which could belong to another cluster.
func (a *session) findToken(roles ...profile.Role) (api.Token, error) {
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
	return token, nil
}

func (a *session) savedToken(roles []profile.Role) (string, error) {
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
func (a *session) caller(roles ...profile.Role) (*api.Caller, error) {
	token, err := a.findToken(roles...)
	if err != nil {
		return nil, err
	}
	return a.callerFor(token), nil
}

func (a *session) callerFor(token api.Token) *api.Caller {
	caller := api.NewCaller(token)
	caller.Patience = a.patience
	a.followPlacers(caller)
	return caller
}

// maxSecretBytes is more than a token with the most addresses takes.
const maxSecretBytes = 128 << 10

// article writes "an operator" or "a customer".
func article(noun string) string {
	if strings.ContainsAny(noun[:1], "aeiou") {
		return "an " + noun
	}
	return "a " + noun
}
