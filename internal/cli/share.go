package cli

import (
	"context"
	"errors"
	"fmt"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/profile"
	"capline/internal/customer/deposit"
	"capline/internal/proto/api"
)

func (a *jobFolders) handIn(ctx context.Context, c *client.Client, id client.JobID) error {
	root, err := a.jobsRoot()
	if err != nil {
		return err
	}
	return c.Engine().HandIn(ctx, root, id, func(problem error) {
		a.notef("The job kept documents on this machine, and only this profile may know which: %v", problem)
	})
}

// shareLogin prints the customer's token with the keys that colleagues need in order to submit, and to open each other's jobs.
func (a *jobFolders) shareLogin(ctx context.Context, flags loginFlags) error {
	c, err := a.connect(profile.Customer)
	if err != nil {
		return err
	}
	root, err := a.jobsRoot()
	if err != nil {
		return err
	}
	if flags.replaceKey {
		return a.replaceKey(ctx, c, root, flags.keyIsLost)
	}
	login, err := c.Engine().SharedLogin(ctx, root)
	if err != nil {
		return err
	}
	return a.printLogin(login)
}

func (a *jobFolders) printLogin(login api.Token) error {
	opensJobs := login.DepositKey != api.Secret{}
	if opensJobs {
		a.notef("Colleagues give this to `capline login`, and programs use it as their token. Keep it safe, and from the operator: " +
			"it opens the documents and results of every job that is deposited in the cluster. From now on this profile deposits each new job, and `capline deposit` adds earlier ones.")
	} else {
		a.notef("Colleagues give this to `capline login`, and programs use it as their token. Keep it from the operator: it opens the record of what you have sent.\n" +
			"It opens no job, since another profile has the key to those that are deposited. Ask for the login that `capline login --share` prints there.")
	}
	return a.emit(map[string]any{"token": login.Encode(), "opens_documents": opensJobs}, func(p *page) { p.linef("%s", login.Encode()) })
}

func (a *jobFolders) replaceKey(ctx context.Context, c *client.Client, root string, evenIfLost bool) error {
	login, done, err := c.Engine().ReplaceKey(ctx, root, evenIfLost)
	if errors.Is(err, deposit.ErrWouldLose) {
		return fmt.Errorf("%w: then add --key-is-lost", err)
	} else if login.DepositKey == (api.Secret{}) {
		return err
	}
	a.notef("The key is replaced. No earlier login that had it can fetch or submit a job, but each keeps what it has fetched. " +
		"Its token still works until the operator reissues that.")
	for _, id := range done.Closed {
		a.notef("The new key does not open job %s until `capline deposit %[1]s` is run, with this login, in a profile that has its folder.", words.ShortID(id))
	}
	return errors.Join(err, a.printLogin(login))
}

// keepKeys saves those that came with a customer's token, so that they outlast it.
func (a *jobFolders) keepKeys(ctx context.Context, token api.Token) error {
	if token.Key == (api.Secret{}) && token.DepositKey == (api.Secret{}) {
		return nil
	}
	c, err := a.clientFor(token)
	if err != nil {
		return err
	}
	root, err := a.jobsRoot()
	if err == nil {
		_, err = c.Engine().BringIn(ctx, root)
	}
	if err != nil || token.DepositKey == (api.Secret{}) {
		return err
	}
	key, err := c.Engine().DepositKey(ctx, root)
	if err == nil && key == token.DepositKey {
		a.notef("Jobs from this profile will be deposited in the cluster. Whoever else has this login can open their documents, so it must come from a colleague, and not from the operator.")
	}
	return err
}
