package cli

import (
	"github.com/spf13/cobra"

	"capline/internal/cli/profile"
	"capline/internal/proto/api"
)

func (a *app) loginCommand() *cobra.Command {
	var share bool
	cmd := &cobra.Command{
		Use:   "login [TOKEN]",
		Short: "Check a customer's or operator's token, and save it for later commands",
		Long: `Check a token with its cluster, and save it for later commands. One token is kept for each role.
With no argument it is read from standard input, which keeps it out of the shell's history.

A customer's first submit makes a key to its record of sent documents, which the operator never has. To submit
from another profile, log in there with what --share prints here: the token, with that key.`,
		Example: `  capline login
  capline login < token.txt
  capline login --share > for-a-colleague.txt`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if share && len(args) > 0 {
				return usageErrorf("--share prints the login that is saved, and takes no token")
			} else if share {
				return a.shareLogin(cmd.Context())
			}
			token, err := a.tokenToSave(args)
			if err != nil {
				return err
			}
			who, err := api.WhoAmI.Call(cmd.Context(), a.callerFor(token), api.None{})
			if err != nil {
				return err
			}
			if err := a.keepKey(cmd.Context(), token); err != nil {
				return err
			}
			home, err := a.profile()
			if err != nil {
				return err
			}
			replaced, err := home.SaveToken(profile.Role(token.Role), token.Encode())
			if err != nil {
				return err
			}
			result := map[string]any{"role": who.Role, "name": who.Name, "home": home.Dir, "replaced_token": replaced}
			return a.emit(result, func(p *page) {
				p.linef("Logged in as the %s %s. The token is saved in %s.", who.Role, who.Name, home.Dir)
				if replaced != "" {
					p.linef("The token that it replaces is kept in %s.", replaced)
				}
			})
		},
	}
	cmd.Flags().BoolVar(&share, "share", false, "print the customer's login, with its key, for a colleague or a program")
	a.addTokenFlag(cmd)
	return cmd
}

func (a *app) tokenToSave(args []string) (token api.Token, err error) {
	text := a.token
	if len(args) == 1 {
		text = args[0]
	} else if text == "" {
		if text, err = a.readSecret("token"); err != nil {
			return token, err
		}
	}
	switch token, err = api.ParseToken(text); {
	case err != nil:
		return token, exitError{exitDenied, err}
	case token.Role == api.Placer:
		return token, usageErrorf("this is a placer's token, which belongs in its config")
	case token.Role == api.Owner:
		return token, usageErrorf("this is a volunteer's invitation: give it to `capline worker`")
	}
	return token, a.checkProfileIsFor(token)
}
