package cli

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"capline/internal/cli/profile"
	"capline/internal/proto/api"
)

// reissuesAtOnce lets many reissues share each write of the register.
const reissuesAtOnce = 32

func (a *accountCommands) reissueOwnersCommand() *cobra.Command {
	var names nameFlags
	var addrs []string
	cmd := &cobra.Command{
		Use:   "reissue NAME...",
		Short: "Replace invitations that were lost before they were used",
		Long: `Print a new invitation for each owner. The old one stops working at once.

Machines go on using the invitation that they joined with, so one that has been used is not replaced.
For such an owner, invite a new name and merge the two.`,
		Example: "  capline owners reissue alice\n  capline owners reissue --names-from owners.txt --json > invitations.json",
		RunE: func(cmd *cobra.Command, args []string) error {
			all, err := names.read(args)
			if err = errors.Join(err, checkDistinct(all), checkAddrs(addrs)); err != nil {
				return err
			}
			caller, err := a.caller(profile.Operator)
			if err != nil {
				return err
			}
			made, failures := make([]api.Invitation, len(all)), make([]error, len(all))
			calls, ctx := errgroup.WithContext(cmd.Context())
			calls.SetLimit(reissuesAtOnce)
			for i, name := range all {
				calls.Go(func() error {
					token, err := caller.Reissue(ctx, api.Owner, name)
					if code := api.CodeOf(err); code == api.NotFound || code == api.Conflict { // The others are still of use.
						failures[i] = err
						return nil
					} else if err == nil {
						made[i] = api.Invitation{Name: name, Token: token}
					}
					return err
				})
			}
			err = errors.Join(calls.Wait(), errors.Join(failures...))
			made = slices.DeleteFunc(made, func(m api.Invitation) bool { return m.Name == "" })
			return errors.Join(err, a.showInvitations(api.Owner, made, len(all), addrs))
		},
	}
	cmd.Flags().StringSliceVar(&addrs, "addr", nil, "a placer's `host:port` to put in the invitations, if not those in your own token and the added ones (repeatable)")
	names.addTo(cmd)
	return cmd
}
