package api

import (
	"cmp"
	"context"

	"capline/internal/base/words"
	"capline/internal/proto/ident"
)

var (
	// Invite makes all of the accounts or none. Use Caller.Invite. It is dated because a restore may forget a revocation.
	Invite = Method[InviteRequest, InviteReply]{Name: "invite", Roles: operators, Dated: true}
	// CheckInvite changes nothing. It fails as Invite would, and otherwise returns the names that have no account yet.
	CheckInvite = Method[InviteRequest, []string]{Name: "check-invite", Roles: operators}
)

// An InviteRequest names new accounts of one role. A name is never used twice in a role.
type InviteRequest struct {
	Role     Role      `json:"role"`
	Invitees []Invitee `json:"invitees"`
	// Tags are those that owners are made with.
	Tags []string `json:"tags,omitempty"`
}

// An Invitee is a name and the hash of its token's secret.
type Invitee struct {
	Name string     `json:"name"`
	Hash ident.Hash `json:"hash"`
}

// An InviteReply numbers the accounts, in the order asked. An owner's number is its enrollment.
type InviteReply struct {
	IDs []uint32 `json:"ids"`
}

// An Invitation is a new account and its token, of which no other copy exists.
type Invitation struct {
	Name string
	// Enrollment is set for owners, unless it is Unconfirmed.
	Enrollment ident.Enrollment
	Token      Token
	// Unconfirmed tells that its call failed, and may have taken effect even so.
	Unconfirmed bool
}

// An InviteOrder is a list of accounts to make, of any length.
type InviteOrder struct {
	Role        Role
	Names, Tags []string
	// Earlier has, by name, the hashes of the tokens that an unfinished try at this order returned.
	// An account that was made with one is confirmed, keeps that token, and gives no Invitation.
	Earlier map[string]ident.Hash
}

// CheckDistinct refuses names that would pass for one another.
func CheckDistinct(names []string) error {
	seen := make(map[string]string, len(names))
	for _, name := range names {
		folded := words.Fold(name)
		if other, found := seen[folded]; found {
			return Errorf(Invalid, "%q and %q are one name given twice, and would give one person two caps: remove one, or tell them apart", other, name)
		}
		seen[folded] = name
	}
	return nil
}

// tookNoEffect reports whether an error is the directory's refusal of a change. Any other may follow an attempt that
// was carried out and never answered, even one that turns the caller's token away.
func tookNoEffect(err error) bool {
	code := CodeOf(err)
	return code == Invalid || code == Forbidden || code == NotFound || code == Conflict
}

// Invite is InviteAll, for accounts with no tags.
func (c *Caller) Invite(ctx context.Context, role Role, names ...string) ([]Invitation, error) {
	return c.InviteAll(ctx, InviteOrder{Role: role, Names: names})
}

// InviteAll makes accounts, whose tokens have the caller's own addresses. A long list takes several calls, and is checked whole
// before the first. With an error it returns, in order, those that were made and those that may have been.
func (c *Caller) InviteAll(ctx context.Context, order InviteOrder) (made []Invitation, _ error) {
	requests, secrets, err := c.prepareInvite(ctx, order)
	if err != nil {
		return nil, err
	}
	for _, request := range requests {
		if err := ctx.Err(); err != nil {
			return made, err
		}
		reply, err := Invite.Call(ctx, c, request)
		if tookNoEffect(err) {
			return made, err
		}
		addrs := c.ListedPlacers() // The call has brought any news of them.
		for i, invitee := range request.Invitees {
			if secret, fresh := secrets[invitee.Name]; fresh {
				one := Invitation{Name: invitee.Name, Token: Token{Role: order.Role, Secret: secret, Cluster: c.token.Cluster, Addrs: addrs}, Unconfirmed: err != nil}
				if order.Role == Owner && err == nil {
					one.Enrollment = ident.Enrollment(reply.IDs[i])
				}
				made = append(made, one)
			}
		}
		if err != nil {
			return made, err
		}
	}
	return made, nil
}

// prepareInvite returns an order's calls, and the secret of each account that is yet to be made.
func (c *Caller) prepareInvite(ctx context.Context, order InviteOrder) (requests []InviteRequest, secrets map[string]Secret, _ error) {
	if err := CheckDistinct(order.Names); err != nil {
		return nil, nil, err
	}
	if _, err := WhoAmI.Call(ctx, c, None{}); err != nil || len(order.Names) == 0 {
		return nil, nil, err // so that a cluster which is out of reach leaves no token in doubt
	}
	secrets, batches := make(map[string]Secret, len(order.Names)), batchesOf(order.Names)
	for _, batch := range batches {
		request, drawn := InviteRequest{Role: order.Role, Tags: order.Tags}, map[string]Secret{}
		for _, name := range batch {
			drawn[name] = NewSecret()
			request.Invitees = append(request.Invitees, Invitee{name, cmp.Or(order.Earlier[name], drawn[name].Hash())})
		}
		if len(batches) == 1 && len(order.Earlier) == 0 { // One call is its own check.
			return []InviteRequest{request}, drawn, nil
		}
		unmade, err := CheckInvite.Call(ctx, c, request)
		if err != nil {
			return nil, nil, err
		}
		for _, name := range unmade {
			secrets[name] = drawn[name]
		}
		for i, name := range batch {
			if secret, fresh := secrets[name]; fresh {
				request.Invitees[i].Hash = secret.Hash()
			}
		}
		requests = append(requests, request)
	}
	return requests, secrets, nil
}
