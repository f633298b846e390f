package client

import (
	"context"

	"capline/internal/base/sleep"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// Types of the operator's calls.
type (
	// A Role is what a token lets its holder do.
	Role = api.Role
	// An Invitation is a new account and its token, of which no other copy exists.
	Invitation = api.Invitation
	// An Account is the holder of one token.
	Account = api.Account
	// A Machine is one enrolled agent, and a MachineID is its number.
	Machine   = api.Machine
	MachineID = ident.Machine
	// A StandingRequest suspends, reinstates or revokes accounts or machines.
	StandingRequest = api.StandingRequest
	// A QuotaRequest changes a quota, and a Usage is how much of one is taken.
	QuotaRequest = api.QuotaRequest
	Usage        = api.Usage
	// A MergeReply describes the owner that a merge makes, and a MergeRecord is a merge as it was given.
	MergeReply  = api.MergeReply
	MergeRecord = api.MergeRecord
	// A Hint is a reason to look into whether enrollments are one owner.
	Hint = api.Hint
	// A FleetSummary counts the fleet.
	FleetSummary = api.FleetSummary
)

// The roles.
const (
	Owner    = api.Owner
	Customer = api.Customer
	Operator = api.Operator
)

// The standings that an operator can set. Revoked is final.
const (
	Active    = api.Active
	Suspended = api.Suspended
	Revoked   = api.Revoked
)

// Invite makes an account for each name. With an error it returns those that were made, and as Unconfirmed those that may have been.
func (c *Client) Invite(ctx context.Context, role Role, names ...string) ([]Invitation, error) {
	return c.caller.Invite(ctx, role, names...)
}

// Reissue returns a new token for a customer or an operator, which keeps its jobs, or for an owner with no machine yet.
// The old token stops working.
// With the error Unavailable it returns the token as well, because that may have replaced the old one.
func (c *Client) Reissue(ctx context.Context, role Role, name string) (token string, err error) {
	made, err := c.caller.Reissue(ctx, role, name)
	if made.Role == "" {
		return "", err
	}
	return made.Encode(), err
}

// Accounts lists the accounts of one role.
func (c *Client) Accounts(ctx context.Context, role Role) ([]Account, error) {
	return api.AllPages(func(after uint32) ([]Account, uint32, error) {
		page, err := api.Accounts.Call(ctx, c.caller, api.AccountsRequest{Role: role, After: after})
		return page.Accounts, page.Next, err
	})
}

// Machines lists one enrollment's machines, or all if owner is empty.
func (c *Client) Machines(ctx context.Context, owner string) ([]Machine, error) {
	return api.AllPages(func(after MachineID) ([]Machine, MachineID, error) {
		page, err := api.Machines.Call(ctx, c.caller, api.MachinesRequest{Owner: owner, After: after})
		return page.Machines, page.Next, err
	})
}

// SetStanding returns once every shard obeys the change, and a restore would keep it.
func (c *Client) SetStanding(ctx context.Context, request StandingRequest) error {
	_, err := c.caller.SetStanding(ctx, request)
	return err
}

// Vouch gives the operator's word that no ledger and no blob store was put back from a copy. It ends the waits for
// machines to show that, after a cold start or a restore. If the word is false, an owner can pass the cap.
func (c *Client) Vouch(ctx context.Context) error {
	_, err := api.Vouch.Call(ctx, c.caller, api.None{})
	return err
}

// SetQuota changes a customer's quota, or the default. It returns once a restore would keep the change.
func (c *Client) SetQuota(ctx context.Context, request QuotaRequest) error {
	_, err := api.SetQuota.Call(ctx, c.caller, request)
	return err
}

// Merge declares enrollments to be one owner, for good, and returns once every shard has applied that
// and a restore would keep it. If ctx ends first, the reply says what it still waits for.
func (c *Client) Merge(ctx context.Context, names ...string) (MergeReply, error) {
	var pending MergeReply
	for {
		reply, err := api.Merge.Call(ctx, c.caller, api.MergeRequest{Names: names})
		if err != nil {
			return pending, err
		}
		if reply.Acknowledged {
			return reply, nil
		}
		pending = reply
		if !sleep.For(ctx, followEvery) {
			return pending, ctx.Err()
		}
	}
}

// PreviewMerge says what Merge would do to each job, and changes nothing.
func (c *Client) PreviewMerge(ctx context.Context, names ...string) (MergeReply, error) {
	return c.caller.PreviewMerge(ctx, names)
}

// Merges lists every merge, oldest first.
func (c *Client) Merges(ctx context.Context) ([]MergeRecord, error) {
	list, err := api.Merges.Call(ctx, c.caller, api.None{})
	return list.Merges, err
}

// Hints lists signs that enrollments may be one owner.
func (c *Client) Hints(ctx context.Context) ([]Hint, error) {
	list, err := api.Hints.Call(ctx, c.caller, api.None{})
	return list.Hints, err
}

// Fleet counts owners and machines.
func (c *Client) Fleet(ctx context.Context) (FleetSummary, error) {
	return api.Fleet.Call(ctx, c.caller, api.None{})
}
