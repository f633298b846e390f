package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/cli/profile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// accountCommands manage accounts, with their tags, quotas and usage.
type accountCommands struct{ *session }

func (a *accountCommands) ownersCommand() *cobra.Command {
	cmd := a.accountsCommand(api.Owner, "alice", "List, suspend, revoke, tag and merge the owners of volunteer machines")
	cmd.AddCommand(a.mergeCommand(), a.mergesCommand(), a.hintsCommand(), a.reissueOwnersCommand())
	cmd.AddCommand(a.tagCommands()...)
	return cmd
}

func (a *accountCommands) customersCommand() *cobra.Command {
	cmd := a.accountsCommand(api.Customer, "smith-llp", "List, suspend and revoke customers, reissue their tokens and set their quotas")
	cmd.AddCommand(a.reissueCommand(api.Customer, "smith-llp"), a.quotaCommand())
	return cmd
}

func (a *accountCommands) operatorsCommand() *cobra.Command {
	cmd := a.accountsCommand(api.Operator, "night-shift", "List, suspend and revoke operators, and reissue their tokens")
	cmd.AddCommand(a.reissueCommand(api.Operator, "admin"))
	return cmd
}

func (a *accountCommands) placersCommand() *cobra.Command {
	cmd := a.accountsCommand(api.Placer, "placer-2", "List, suspend and revoke placers, and reissue their tokens")
	cmd.AddCommand(a.reissueCommand(api.Placer, "placer-2"))
	return cmd
}

func (a *accountCommands) accountsCommand(role api.Role, example, short string) *cobra.Command {
	plural := string(role) + "s"
	cmd := &cobra.Command{
		Use: plural, Short: short,
		Example: fmt.Sprintf("  capline %s list\n  capline %[1]s suspend %s", plural, example),
	}
	cmd.AddCommand(&cobra.Command{
		Use: "list", Short: "List " + plural, Example: "  capline " + plural + " list --json", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return a.listAccounts(cmd.Context(), role) },
	})
	cmd.AddCommand(a.standingCommands(plural, "NAME", example, func(names []string) (api.StandingRequest, error) {
		return api.StandingRequest{Role: role, Names: names}, nil
	})...)
	a.addTokenFlag(cmd)
	return cmd
}

func (a *accountCommands) listAccounts(ctx context.Context, role api.Role) error {
	c, err := a.connect(profile.Operator)
	if err != nil {
		return err
	}
	accounts, err := c.Accounts(ctx, role)
	if err != nil {
		return err
	}
	defer a.noteUnclaimed(accounts)
	return a.emit(map[string]any{string(role) + "s": accounts}, func(p *page) {
		switch {
		case len(accounts) == 0:
			p.linef("There are no %ss yet. Add one with `capline invite --role %[1]s NAME`.", role)
		case role == api.Owner:
			p.row("NUMBER", "NAME", "STANDING", "MACHINES", "RESULTS", "OUTVOTED", "PRESENCE", "MERGED INTO", "TAGS")
			for _, o := range accounts {
				p.row(o.ID, o.Name, o.Standing, o.Machines, words.Number(o.Results), words.Number(o.Outvoted), o.Presence, o.MergedInto, jobtext.Tags(o))
			}
		case role == api.Customer:
			p.row("NAME", "STANDING", "LEDGER MEMORY", "STORED", "SHARE")
			for _, customer := range accounts {
				p.row(customer.Name, customer.Standing, describeUsage(customer.Memory), describeUsage(customer.Stored), customer.Share)
			}
		default:
			p.row("NAME", "STANDING")
			for _, account := range accounts {
				p.row(account.Name, account.Standing)
			}
		}
	})
}

func (a *accountCommands) noteUnclaimed(accounts []api.Account) {
	var names []string
	for _, account := range accounts {
		if account.Unclaimed {
			names = append(names, strconv.Quote(account.Name))
		}
	}
	if len(names) > 0 {
		a.notef("These customers lost their tokens in a restore: %s. Give each a new one with `capline customers reissue NAME`. "+
			"Under a token for another name, its documents would get a second budget.", strings.Join(names, ", "))
	}
}

func (a *accountCommands) machinesCommand() *cobra.Command {
	var owner string
	cmd := &cobra.Command{
		Use: "machines", Short: "List, suspend and revoke volunteer machines",
		Example: "  capline machines list --owner alice\n  capline machines suspend 17",
	}
	list := &cobra.Command{
		Use: "list", Short: "List machines", Example: "  capline machines list --owner alice", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return a.listMachines(cmd.Context(), owner) },
	}
	list.Flags().StringVar(&owner, "owner", "", "only those that joined with the invitation of this `name`")
	cmd.AddCommand(list)
	cmd.AddCommand(a.standingCommands("machines", "NUMBER", "17", parseMachines)...)
	a.addTokenFlag(cmd)
	return cmd
}

func parseMachines(args []string) (request api.StandingRequest, err error) {
	request.Checks = map[ident.Machine]string{}
	for _, arg := range args {
		n, ok := api.ParseNumber(arg)
		if !ok {
			return request, usageErrorf("%q is not a machine's number, which `capline machines list` shows", arg)
		}
		request.Machines = append(request.Machines, ident.Machine(n.Value))
		if n.Check != "" {
			request.Checks[ident.Machine(n.Value)] = n.Check
		}
	}
	return request, nil
}

func (a *accountCommands) listMachines(ctx context.Context, owner string) error {
	c, err := a.connect(profile.Operator)
	if err != nil {
		return err
	}
	machines, err := c.Machines(ctx, owner)
	if err != nil {
		return err
	}
	return a.emit(map[string]any{"machines": machines}, func(p *page) {
		if len(machines) == 0 {
			p.linef("No machine has joined. An owner joins with `capline worker INVITATION`.")
			return
		}
		header := []any{"NUMBER", "OWNER", "STANDING", "ONLINE", "VERSION"}
		if slices.ContainsFunc(machines, func(m api.Machine) bool { return m.GPU != "" }) {
			header = append(header, "GPU")
		}
		p.row(header...)
		for _, m := range machines {
			cells := []any{api.Number{Value: uint32(m.ID), Check: m.Check}, m.Owner, m.Standing, onlineText(m), versionText(m), cmp.Or(m.GPU, "-")}
			p.row(cells[:len(header)]...)
		}
	})
}

func onlineText(m api.Machine) string {
	switch {
	case m.Online:
		return "yes"
	case m.Unheard:
		return "unknown"
	}
	return "no"
}

func versionText(m api.Machine) string {
	if m.Outdated {
		return "outdated, and turned away"
	}
	return cmp.Or(m.Version, "-")
}

// standingCommands makes suspend, unsuspend and revoke for one kind of thing.
func (a *accountCommands) standingCommands(plural, argument, example string, parse func([]string) (api.StandingRequest, error)) []*cobra.Command {
	var commands []*cobra.Command
	help := ". The command returns once every shard obeys and the blob store has the change."
	if plural == "owners" {
		help += "\nA name stands for all that are merged with it."
	}
	for _, change := range []struct {
		verb, short string
		to          api.Standing
	}{
		{"suspend", "Shut %s out until they are unsuspended", api.Suspended},
		{"unsuspend", "Let suspended %s back in", api.Active},
		{"revoke", "Shut %s out for good", api.Revoked},
	} {
		commands = append(commands, &cobra.Command{
			Use:     change.verb + " " + argument + "...",
			Short:   fmt.Sprintf(change.short, plural),
			Long:    fmt.Sprintf(change.short, plural) + help,
			Example: fmt.Sprintf("  capline %s %s %s", plural, change.verb, example),
			Args:    cobra.MinimumNArgs(1),
			RunE: func(cmd *cobra.Command, args []string) error {
				request, err := parse(args)
				if err != nil {
					return err
				}
				request.Standing = change.to
				return a.setStanding(cmd.Context(), request)
			},
		})
	}
	return commands
}

func (a *accountCommands) setStanding(ctx context.Context, request api.StandingRequest) error {
	c, err := a.connect(profile.Operator)
	if err != nil {
		return err
	}
	reply, err := c.Caller().SetStanding(ctx, request)
	if err != nil {
		return err
	}
	return a.emit(struct {
		api.StandingRequest
		api.StandingReply
	}{request, reply}, func(p *page) {
		names := slices.Clone(request.Names)
		for _, machine := range request.Machines {
			names = append(names, fmt.Sprint(machine))
		}
		if names = slices.DeleteFunc(names, func(name string) bool { return reply.Unmoved[name] != "" }); len(names) > 0 {
			p.linef("Now %s: %s. Every shard has acknowledged it.", request.Standing, strings.Join(names, ", "))
		}
		for _, name := range slices.Sorted(maps.Keys(reply.Unmoved)) {
			p.linef("Still %s, which is final: %s.", reply.Unmoved[name], name)
		}
		if len(reply.Merged) > 0 {
			p.linef("Also %s, as the same owner since a merge: %s.", request.Standing, strings.Join(reply.Merged, ", "))
		}
		if request.Standing == api.Revoked && request.Role == api.Placer {
			p.linef("Also replace its credentials for the blob store, and point its address at another placer.")
		}
		if request.Standing == api.Revoked && len(request.Machines) > 0 {
			p.linef("The owner's invitation can still add machines. To stop that, use `capline owners revoke`.")
		}
	})
}
