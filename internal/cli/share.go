package cli

import (
	"context"
	"path/filepath"

	"capline/client"
	"capline/internal/cli/profile"
	"capline/internal/proto/api"
)

// clientFor returns a client that keeps its record of sent documents in the profile.
func (a *app) clientFor(token api.Token) (*client.Client, error) {
	dir, _ := a.sentDir() // Commands that need a profile say so themselves.
	c, err := client.New(token.Encode(), client.Options{Patience: max(a.patience, 1), SentDir: dir, Tried: a.noteTrial})
	if err == nil {
		a.followPlacers(c.Caller())
	}
	return c, err
}

func (a *app) sentDir() (string, error) {
	home, err := a.profile()
	return filepath.Join(home.Dir, "sent"), err
}

func (a *app) handIn(ctx context.Context, c *client.Client, id client.JobID) error {
	root, err := a.jobsRoot()
	if err != nil {
		return err
	}
	return c.Engine().HandIn(ctx, root, id, func(problem error) {
		a.notef("The job kept documents on this machine, and only this profile may know which: %v", problem)
	})
}

// shareLogin prints the customer's token with the key that colleagues need in order to submit.
func (a *app) shareLogin(ctx context.Context) error {
	c, err := a.connect(profile.Customer)
	if err != nil {
		return err
	}
	root, err := a.jobsRoot()
	if err != nil {
		return err
	}
	login, err := c.SharedLogin(ctx, root)
	if err != nil {
		return err
	}
	a.notef("Colleagues give this to `capline login`, and programs use it as their token. Keep it from the operator: it opens the record of what you have sent.")
	return a.emit(map[string]string{"token": login}, func(p *page) { p.linef("%s", login) })
}

// keepKey saves the key that came with a customer's token, so that it outlasts the token.
func (a *app) keepKey(ctx context.Context, token api.Token) error {
	if token.Key == (api.Secret{}) {
		return nil
	}
	c, err := a.clientFor(token)
	if err != nil {
		return err
	}
	root, err := a.jobsRoot()
	if err == nil {
		_, err = c.SharedLogin(ctx, root)
	}
	return err
}
