package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/spf13/cobra"

	"capline/internal/base/words"
	"capline/internal/cli/profile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An invitation is a new account, as invite prints it.
type invitation struct {
	Name       string           `json:"name"`
	Role       api.Role         `json:"role"`
	Enrollment ident.Enrollment `json:"enrollment,omitempty"`
	Token      string           `json:"token"`
}

func (a *accountCommands) inviteCommand() *cobra.Command {
	var (
		role        string
		names       nameFlags
		addrs, tags []string
	)
	cmd := &cobra.Command{
		Use:   "invite NAME...",
		Short: "Make an invitation for an owner, or a token for a customer, operator or placer",
		Long: `Make an account for each name, and print its token. The cluster keeps only a hash, so a token is shown once.

The cap binds owners as you know them. Give each person or organisation one invitation, however many machines
they have. If two invitations turn out to be one owner, use "capline owners merge".`,
		Example: `  capline invite alice
  capline invite --role customer smith-llp
  capline invite --names-from owners.txt --json > invitations.json
  capline invite --names-from signups.csv --names-column Email`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if !api.Role(role).Valid() {
				return usageErrorf("--role must be owner, customer, operator or placer, not %q", role)
			}
			if _, err := job.TagsOf(tags...); err != nil {
				return usageErrorf("%w", err)
			} else if len(tags) > 0 && api.Role(role) != api.Owner {
				return usageErrorf("--tag is only for owners")
			}
			all, err := names.read(args)
			if err != nil {
				return err
			}
			return a.invite(cmd.Context(), api.Role(role), all, addrs, tags)
		},
	}
	cmd.Flags().StringVar(&role, "role", string(api.Owner), "owner, customer, operator or placer")
	cmd.Flags().StringSliceVar(&addrs, "addr", nil, "a placer's `host:port` to put in the token, if not those in your own (repeatable)")
	cmd.Flags().StringArrayVar(&tags, "tag", nil, "give the owners this `tag`, which jobs can require (repeatable)")
	names.addTo(cmd)
	a.addTokenFlag(cmd)
	return cmd
}

func (a *accountCommands) invite(ctx context.Context, role api.Role, names, addrs, tags []string) error {
	c, err := a.connect(profile.Operator)
	if err != nil {
		return err
	}
	if err := errors.Join(checkAddrs(addrs), checkDistinct(names)); err != nil {
		return err
	}
	if role == api.Customer {
		customers, err := c.Accounts(ctx, role)
		if err != nil {
			return err
		}
		defer a.noteUnclaimed(slices.DeleteFunc(customers, func(customer api.Account) bool {
			return !customer.Unclaimed || slices.ContainsFunc(names, func(name string) bool { return words.Fold(name) == words.Fold(customer.Name) })
		}))
	}
	// Accounts made before an error are printed too, since their tokens exist nowhere else.
	made, err := c.Invite(ctx, role, names...)
	if code := api.CodeOf(err); err != nil && len(made) > 0 && (code == "" || code == api.Unavailable) {
		a.notef("These accounts may have been made. Keep the tokens, and see with `capline %ss list` which were.", role)
	}
	if err = errors.Join(err, a.showInvitations(role, made, len(names), addrs)); err != nil || len(tags) == 0 {
		return err
	}
	if _, err := c.SetTags(ctx, api.TagsRequest{Names: names, Give: tags}); err != nil {
		return fmt.Errorf("the owners are invited, and may lack their tags, which `capline owners tag` gives: %w", err)
	}
	return nil
}

func (a *accountCommands) showInvitations(role api.Role, made []api.Invitation, asked int, addrs []string) error {
	if len(made) == 0 {
		return nil
	}
	invitations := make([]invitation, len(made))
	for i, m := range made {
		if len(addrs) > 0 {
			m.Token.Addrs = addrs
		}
		invitations[i] = invitation{m.Name, role, m.Enrollment, m.Token.Encode()}
	}
	err := a.emit(map[string]any{"invitations": invitations}, func(p *page) {
		for _, in := range invitations {
			if asked == 1 {
				p.linef("%s", in.Token)
			} else {
				p.row(in.Name, in.Token)
			}
		}
	})
	if err != nil {
		names := "each name"
		if role == api.Owner {
			names = "the same names, or the same --names-from,"
		}
		return fmt.Errorf("the tokens of %s were made, and could not be written: %w. `capline %ss reissue` with %s replaces them", words.Count(len(made), string(role)), err, role, names)
	}
	a.notef("A token is a secret and cannot be shown again. %s", useOfToken(role))
	return nil
}

func useOfToken(role api.Role) string {
	switch role {
	case api.Owner:
		return "Its holder gives it to `capline worker`."
	case api.Placer:
		return `Put it under "token" in the placer's config, and start the placer.`
	default:
		return "Its holder gives it to `capline login`."
	}
}

func checkAddrs(addrs []string) error {
	for _, addr := range addrs {
		if host, port, err := net.SplitHostPort(addr); err != nil || host == "" || port == "" || len(addr) > 255 {
			return usageErrorf("--addr %q is not a host:port", addr)
		}
	}
	if len(addrs) > api.MaxAddrs {
		return usageErrorf("a token holds at most %d addresses", api.MaxAddrs)
	}
	return nil
}
