package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"capline/internal/cli/profile"
	"capline/internal/ledger/control"
	"capline/internal/proto/api"
)

func (a *accountCommands) reissueCommand(role api.Role, example string) *cobra.Command {
	var path string
	var addrs []string
	cmd := &cobra.Command{
		Use:   "reissue NAME",
		Short: fmt.Sprintf("Replace %s's lost or leaked token", article(string(role))),
		Long: `Print a new token for the account, which keeps its name, standing and jobs. The old token stops working at once.

An operator may reissue their own. If no operator's token is left, give any ledger's config, and the placers' addresses.`,
		Example: fmt.Sprintf("  capline %ss reissue %s\n  capline %[1]ss reissue %[2]s --config /var/lib/capline-ledger --addr a.example.com:443", role, example),
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := checkAddrs(addrs); err != nil {
				return err
			}
			if path != "" && len(addrs) == 0 && role != api.Placer {
				return usageErrorf("a ledger's config does not name the placers: give their addresses for the token with --addr")
			}
			token, reply, err := a.reissue(cmd.Context(), role, args[0], path)
			if token.Role == "" {
				return err
			}
			if len(addrs) > 0 {
				token.Addrs = addrs
			}
			if err == nil {
				a.notef("The old token no longer works. This one cannot be shown again. %s", useOfToken(role))
			} else {
				a.notef("This token may have replaced the old one. Keep it until this command has been repeated with success. " +
					"If it is your own, and the old one is refused, give it to `capline login`.")
			}
			if reply.Keyless {
				a.notef("This account has no key, since its jobs are all from release 59ac79b or earlier. So whoever has this token can read their transcripts, " +
					"which say who was given which groups. Keep no copy, and have the customer run `capline login --share` with it, which gives the account a key.")
			}
			return errors.Join(err, a.emit(invitation{Name: args[0], Role: role, Token: token.Encode(), Unconfirmed: err != nil}, func(p *page) { p.linef("%s", token.Encode()) }))
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "act with any ledger's config `file` or folder, in place of an operator's token")
	cmd.Flags().StringSliceVar(&addrs, "addr", nil, "a placer's `host:port` to put in the token, if not those in your own and the added ones (repeatable)")
	return cmd
}

// reissue returns the token if it has replaced the old one, and with an error if it may have.
func (a *accountCommands) reissue(ctx context.Context, role api.Role, name, configPath string) (api.Token, api.ReissueReply, error) {
	if configPath == "" {
		caller, err := a.caller(profile.Operator)
		if err != nil {
			return api.Token{}, api.ReissueReply{}, err
		}
		return caller.ReissueWithReply(ctx, role, name)
	}
	config, err := a.ledgerConfig(configPath)
	if err != nil {
		return api.Token{}, api.ReissueReply{}, err
	}
	ledgers, err := config.Reach(ctx)
	if err != nil {
		return api.Token{}, api.ReissueReply{}, err
	}
	defer ledgers.Close()
	ctx, cancel := context.WithTimeout(ctx, max(a.patience, defaultPatience))
	defer cancel()
	ledgers.Survey(ctx)
	return control.Reissue(ctx, ledgers, control.Identity(config.Vault()), role, name)
}
