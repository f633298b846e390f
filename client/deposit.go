package client

import (
	"context"

	"capline/internal/customer/deposit"
	"capline/internal/proto/api"
)

// Errors of a login that lacks the key to the customer's deposited jobs. Their code is Refused.
var (
	// ErrNoDepositKey refuses [Client.Deposit] under a token that is not from [Client.SharedLogin].
	ErrNoDepositKey = deposit.ErrNoKey
	// ErrKeyReplaced refuses a login from before [Client.ReplaceKey], so that no new job is deposited under a key that has leaked.
	ErrKeyReplaced = deposit.ErrReplaced
)

// OpenJob opens the folder of a job under root. If the job is deposited, it first fetches what that lacks, with the module and its data.
// So a token from [Client.SharedLogin] and an empty folder are all that it needs.
func (c *Client) OpenJob(ctx context.Context, root string, id JobID) (*Job, error) {
	return asJob(c.engine.OpenJob(ctx, root, id))
}

// FindUnsubmitted is [FindUnsubmitted], but also finds a deposited job whose upload broke off on another machine.
func (c *Client) FindUnsubmitted(ctx context.Context, root string, in Input, options JobOptions) (*Job, error) {
	if err := c.engine.FetchUnfinished(ctx, root, in.Groups); err != nil {
		return nil, err
	}
	j, err := FindUnsubmitted(root, in, options)
	if j != nil && deposit.Has(j.folder()) {
		err = j.folder().Code().FetchFunction(ctx, c.caller, options)
	}
	return j, err
}

// DepositOptions say what else to deposit.
type DepositOptions struct {
	// KeptRows adds the rows of the documents that were kept from the cluster.
	KeptRows bool
}

// Deposit keeps the folder of an open job in the cluster, and those of the runs that it needs. It mends a deposit that is damaged.
// Submit, Rerun and Finish do that by themselves for a job that opens under a login with the key.
func (c *Client) Deposit(ctx context.Context, j *Job, options DepositOptions) error {
	return c.engine.Deposit(ctx, j.folder(), options.KeptRows)
}

// ReplaceKey replaces the key to the deposited jobs, and returns the new [Client.SharedLogin]. Earlier ones then open and submit none,
// though their token works until the operator reissues it. If it returns a login and an error, keep the login, and call it again.
func (c *Client) ReplaceKey(ctx context.Context, root string) (string, error) {
	token, _, err := c.engine.ReplaceKey(ctx, root, false)
	if token.DepositKey == (api.Secret{}) {
		return "", err
	}
	return token.Encode(), err
}

// WithKeysOf returns a token that the operator has reissued, with the keys of a shared login from before that.
func WithKeysOf(token, earlierLogin string) (string, error) {
	parsed, err := api.ParseToken(token)
	if err != nil {
		return "", err
	}
	earlier, err := api.ParseToken(earlierLogin)
	if err != nil {
		return "", err
	} else if earlier.Key == (api.Secret{}) || parsed.Role != api.Customer {
		return "", api.Errorf(Invalid, "keys go from a login that `capline login --share` printed to a customer's token")
	}
	parsed.Key, parsed.DepositKey = earlier.Key, earlier.DepositKey
	return parsed.Encode(), nil
}
