package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"capline/internal/base/words"
	"capline/internal/cli/profile"
	"capline/internal/proto/api"
)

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
			if err = errors.Join(err, api.CheckDistinct(all), checkAddrs(addrs)); err != nil {
				return err
			}
			caller, err := a.caller(profile.Operator)
			if err != nil {
				return err
			}
			made, refused, failed := caller.ReissueOwners(cmd.Context(), all)
			unwritten := a.showInvitations(api.Owner, made, nil, len(all), addrs)
			if err = errors.Join(failed, refused); err != nil && len(made) > 0 && unwritten == nil {
				return stoppedPartWay(cmd.Context(), err, reissuedSoFar(made, len(all), failed != nil))
			} else if err != nil && len(made) > 0 {
				return stoppedPartWay(cmd.Context(), err, unwritten.Error())
			}
			return errors.Join(err, unwritten)
		},
	}
	cmd.Flags().StringSliceVar(&addrs, "addr", nil, "a placer's `host:port` to put in the invitations, if not those in your own token and the added ones (repeatable)")
	names.addTo(cmd)
	return cmd
}

func reissuedSoFar(made []api.Invitation, asked int, stopped bool) string {
	unconfirmed := unconfirmedOf(made)
	text := fmt.Sprintf("Printed the new invitations of %s of %s. The others keep their old ones.", words.Number(len(made)), words.Count(asked, "owner"))
	if len(unconfirmed) > 0 {
		text += fmt.Sprintf(" Of those printed, these may not have replaced the old ones: %s.", strings.Join(unconfirmed, ", "))
	}
	if stopped {
		text += " Run this again to replace them all, and pass on what that prints."
	}
	return text
}
