package cli

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"capline/client"
	"capline/internal/cli/profile"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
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

// localBook returns the profile's own copy of the record, with all that a job's folder can add to it.
func (a *app) localBook(ctx context.Context, id client.JobID) (*sent.Book, error) {
	dir, err := a.sentDir()
	if err != nil {
		return nil, err
	}
	book, err := sent.OpenLocal(dir)
	if local, unread := a.openJob(id); err == nil && unread == nil {
		err = local.EnterIn(ctx, book)
	}
	return book, err
}

// handIn gives the cluster the list of an earlier release's job. While the job exists, the lack of its list stops
// every colleague's submit. Once it is deleted nothing would, and no folder would tell what it kept.
func (a *app) handIn(ctx context.Context, c *client.Client, id client.JobID) error {
	book, err := a.localBook(ctx, id)
	if err != nil {
		return err
	}
	list, found, _ := book.Find(id) // A damaged list must not keep a job from being deleted.
	if !found || !list.IsEarlier() && list.KnowsKept() {
		return nil
	}
	root, err := a.jobsRoot()
	if err == nil {
		err = jobdir.ListKept(ctx, root, book)
	}
	kept, _ := book.Kept() // As above.
	if err != nil || !list.IsEarlier() && !slices.ContainsFunc(kept, func(l sent.List) bool { return l.Job == id }) {
		return err
	}
	switch _, err = c.SharedLogin(ctx, root); {
	case err == nil || errors.Is(err, client.ErrNoKey): // Adding a list takes none.
	case list.IsEarlier() || ctx.Err() != nil:
		return err
	default: // Nor must a store that is full, where no budget is at stake.
		a.notef("The job kept documents on this machine, and only this profile may know which: %v", err)
	}
	return nil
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
