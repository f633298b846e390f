package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
)

// Reissue replaces an account's token. Use Caller.Reissue.
var Reissue = Method[ReissueRequest, ReissueReply]{Name: "reissue", Roles: operators, Dated: true}

// A ReissueRequest names an account, and the hash of its new token's secret.
type ReissueRequest struct {
	Role Role `json:"role"`
	Invitee
}

// A ReissueReply says what the new token can do.
type ReissueReply struct {
	// Keyless tells that the customer has jobs, and no key that would keep their transcripts from whoever has the token.
	Keyless bool `json:"keyless,omitempty"`
}

// Reissued returns t with a fresh secret, once send has made that the named account's.
// If the error's code is Unavailable the token is returned as well, because it may have replaced the old one.
func (t Token) Reissued(name string, send func(Token, ReissueRequest) error) (Token, error) {
	t.Secret = NewSecret()
	err := send(t, ReissueRequest{t.Role, Invitee{name, t.Secret.Hash()}})
	if err != nil && CodeOf(err) != Unavailable {
		return Token{}, err
	}
	return t, err
}

// Reissue replaces the token of a customer or an operator, which keeps all that it has. It returns what Reissued does.
func (c *Caller) Reissue(ctx context.Context, role Role, name string) (Token, error) {
	token, _, err := c.ReissueWithReply(ctx, role, name)
	return token, err
}

// ReissueWithReply is Reissue, and also returns the cluster's reply.
func (c *Caller) ReissueWithReply(ctx context.Context, role Role, name string) (_ Token, reply ReissueReply, _ error) {
	reissued, err := Token{Role: role, Cluster: c.token.Cluster}.Reissued(name, func(token Token, request ReissueRequest) (err error) {
		reply, err = c.sendReissue(ctx, request)
		if CodeOf(err) == Unauthorized && role == Operator {
			// An attempt that went unanswered may have replaced the caller's own token.
			reply, err = c.As(token).sendReissue(ctx, request)
		}
		return err
	})
	if reissued.Role != "" {
		reissued.Addrs = c.ListedPlacers() // The call has brought any news of them.
	}
	return reissued, reply, err
}

// sendReissue looks again after a Conflict. The change that came between may be an earlier command's, which gave up waiting for it.
func (c *Caller) sendReissue(ctx context.Context, request ReissueRequest) (ReissueReply, error) {
	reply, err := Reissue.Call(ctx, c, request)
	if CodeOf(err) == Conflict {
		return Reissue.Call(ctx, c, request)
	}
	return reply, err
}

// reissuesAtOnce lets many reissues share each entry of the directory's log.
const reissuesAtOnce = 32

// ReissueOwners replaces owners' unused invitations, each by itself. It passes over those that are refused, and stops at any other
// failure. Whatever happens, it returns in order every token that has replaced an old one, or may have.
func (c *Caller) ReissueOwners(ctx context.Context, names []string) (made []Invitation, refused, failed error) {
	if _, err := Fleet.Call(ctx, c, None{}); err != nil {
		return nil, nil, err // so that a cluster which is out of reach, or a token that is no operator's, leaves none in doubt
	}
	made, refusals, failures := make([]Invitation, len(names)), make([]error, len(names)), make([]error, len(names))
	var next atomic.Int64
	var stopped atomic.Bool
	var callers sync.WaitGroup
	for range reissuesAtOnce {
		callers.Go(func() {
			for !stopped.Load() && ctx.Err() == nil {
				i := int(next.Add(1)) - 1
				if i >= len(names) {
					return
				}
				token := Token{Role: Owner, Secret: NewSecret(), Cluster: c.token.Cluster}
				_, err := c.sendReissue(ctx, ReissueRequest{Owner, Invitee{names[i], token.Secret.Hash()}})
				if tookNoEffect(err) {
					refusals[i] = err
					continue
				}
				token.Addrs = c.ListedPlacers()
				if made[i], failures[i] = (Invitation{Name: names[i], Token: token, Unconfirmed: err != nil}), err; err != nil {
					stopped.Store(true)
				}
			}
		})
	}
	callers.Wait()
	if failed = cmp.Or(failures...); failed == nil && int(next.Load()) < len(names) {
		failed = ctx.Err()
	}
	return slices.DeleteFunc(made, func(one Invitation) bool { return one.Name == "" }), errors.Join(refusals...), failed
}
