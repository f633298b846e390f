package control

import (
	"context"
	"crypto/hmac"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// pass returns the account's present pass, which each new token changes. Only a reissued token needs it.
func (c *caller) pass() (pass ident.Hash, needed bool) {
	var account directory.Account
	c.directory.Inspect(func(state *directory.State) { account = state.Account(directory.Customer, c.id) })
	return ident.Hash(c.Vault.Derive("pass of " + account.Hash.String())), account.Reissued > 0
}

func (c *caller) sealPass(ctx context.Context, _ api.None) (api.SealedPass, error) {
	key, _, err := c.listKey(ctx)
	if err != nil {
		return api.SealedPass{}, err
	}
	pass, _ := c.pass()
	sealed, err := api.SealPass(key, pass)
	if err != nil {
		return api.SealedPass{}, api.Errorf(api.Refused, "the customer has no usable key: %v", err)
	}
	return api.SealedPass{Account: c.accountOf(c.directory, c.id), Sealed: sealed}, nil
}

// checkPass comes before any record of who was given which groups. An account that has no key, because all its jobs are
// from before there were keys, has nothing by which its customer could be told from an operator, and is let through.
func (c *caller) checkPass(ctx context.Context, shown ident.Hash) error {
	if pass, needed := c.pass(); !needed || hmac.Equal(pass[:], shown[:]) {
		return nil
	}
	if key, _, err := c.listKey(ctx); err != nil || key == (ident.Hash{}) {
		return err
	}
	return api.Errorf(api.NeedsPass, "this token was reissued, so the call needs the customer's key too: upgrade this program")
}
