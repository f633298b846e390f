package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"capline/internal/base/words"
	"capline/internal/cli/profile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An invitation is a new account, as invite prints it.
type invitation struct {
	Name        string           `json:"name"`
	Role        api.Role         `json:"role"`
	Enrollment  ident.Enrollment `json:"enrollment,omitempty"`
	Token       string           `json:"token"`
	Unconfirmed bool             `json:"unconfirmed,omitempty"`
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
they have. If two invitations turn out to be one owner, use "capline owners merge".

If it stops part way, it prints every token that may have been made. Keep those, and run it again for the rest.`,
		Example: `  capline invite alice
  capline invite --role customer smith-llp
  capline invite --names-from owners.txt --json > invitations.json
  capline invite --names-from signups.csv --names-column Email`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if !api.Role(role).Valid() {
				return usageErrorf("--role must be owner, customer, operator or placer, not %q", role)
			}
			if given, err := job.TagsOf(tags...); err != nil {
				return usageErrorf("%w", err)
			} else if n := len(given.List()); n > job.MaxTags {
				return usageErrorf("--tag gives %d tags, and an enrollment has at most %d", n, job.MaxTags)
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
	if err := errors.Join(checkAddrs(addrs), api.CheckDistinct(names)); err != nil {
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
	order := api.InviteOrder{Role: role, Names: names, Tags: tags, Earlier: map[string]ident.Hash{}}
	note := a.unfinished(c.Caller().Token().Cluster.CA, slices.Concat([]string{"invite", string(role), strings.Join(tags, " ")}, names)...)
	note.read(&order.Earlier)
	made, err := c.Caller().InviteAll(ctx, order)
	if err == nil {
		return note.end(a.showInvitations(role, made, without(names, made), len(names), addrs))
	} else if len(made) == 0 {
		return err
	}
	// Accounts made before an error are printed too, since their tokens exist nowhere else.
	if unwritten := a.showInvitations(role, made, nil, len(names), addrs); unwritten != nil {
		return stoppedPartWay(ctx, err, unwritten.Error())
	}
	next := "Keep the tokens that were printed, which cannot be shown again. The same command, from this profile, then finishes the work and prints any further ones."
	for _, one := range made {
		order.Earlier[one.Name] = one.Token.Secret.Hash()
	}
	if err := note.write(order.Earlier); err != nil {
		next = fmt.Sprintf("Keep the tokens that were printed, and invite the names that `capline %ss list` lacks. A repeat would be refused, since the profile cannot be written: %v", role, err)
	}
	return stoppedPartWay(ctx, err, invitedSoFar(names, made)+" "+next)
}

// without returns the names that have none of some invitations.
func without(names []string, made []api.Invitation) []string {
	has := map[string]bool{}
	for _, one := range made {
		has[one.Name] = true
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return has[name] })
}

func unconfirmedOf(made []api.Invitation) (names []string) {
	for _, one := range made {
		if one.Unconfirmed {
			names = append(names, one.Name)
		}
	}
	return names
}

// invitedSoFar relies on accounts being made in the order of their names.
func invitedSoFar(names []string, made []api.Invitation) string {
	reached := 1 + slices.Index(names, made[len(made)-1].Name)
	sure := reached
	if unconfirmed := unconfirmedOf(made); len(unconfirmed) > 0 {
		sure = slices.Index(names, unconfirmed[0])
	}
	var sentences []string
	for _, span := range []struct {
		fate  string
		names []string
	}{{"Invited", names[:sure]}, {"Perhaps invited", names[sure:reached]}, {"Not invited by this run", names[reached:]}} {
		if n := len(span.names); n == 1 {
			sentences = append(sentences, fmt.Sprintf("%s: %q.", span.fate, span.names[0]))
		} else if n > 1 {
			sentences = append(sentences, fmt.Sprintf("%s: the %s names from %q to %q.", span.fate, words.Number(n), span.names[0], span.names[n-1]))
		}
	}
	return strings.Join(sentences, " ")
}

// stoppedPartWay is the error of a command that has done some of its work, and so must not say that nothing changed.
// Its account is part of the error, which a script sees too.
func stoppedPartWay(ctx context.Context, cause error, account string) error {
	code := exitCode(cause)
	if ctx.Err() != nil {
		code, cause = exitInterrupted, errors.New("interrupted")
	} else if code == exitUsage {
		code = exitFailed
	}
	return exitErrorf(code, "%w\n%s", cause, account)
}

// showInvitations also names those that an earlier run of the command has printed.
func (a *accountCommands) showInvitations(role api.Role, made []api.Invitation, earlier []string, asked int, addrs []string) error {
	if len(made)+len(earlier) == 0 {
		return nil
	}
	invitations := make([]invitation, len(made))
	for i, m := range made {
		if len(addrs) > 0 {
			m.Token.Addrs = addrs
		}
		invitations[i] = invitation{m.Name, role, m.Enrollment, m.Token.Encode(), m.Unconfirmed}
	}
	err := a.emit(struct {
		Invitations []invitation `json:"invitations"`
		Earlier     []string     `json:"invited_earlier,omitempty"`
	}{invitations, earlier}, func(p *page) {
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
	if len(earlier) > 0 {
		a.notef("The earlier run of this command printed the tokens of %s, which stand. If they are lost, `capline %ss reissue` replaces them.", words.Count(len(earlier), string(role)), role)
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
