package cli

import (
	"os"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/cli/profile"
	"capline/internal/proto/api"
)

type loginFlags struct {
	share, replaceKey, keyIsLost bool
	keysFrom                     string
}

func (a *jobFolders) loginCommand() *cobra.Command {
	var flags loginFlags
	cmd := &cobra.Command{
		Use:   "login [TOKEN]",
		Short: "Check a customer's or operator's token, and save it for later commands",
		Long: `Check a token with its cluster, and save it for later commands. One token is kept for each role.
With no argument it is read from standard input, which keeps it out of the shell's history.

A customer's first submit makes a key to its record of sent documents, which the operator never has. To submit
from another profile, log in there with what --share prints here: the token, with that key.

--share also makes a second key, and puts it in that login. From then on each new job is deposited in the cluster, sealed
under it, so the login is all that you must keep. It opens the documents and results of those jobs.`,
		Example: `  capline login
  capline login < token.txt
  capline login --share > for-a-colleague.txt
  capline login --keys-from for-a-colleague.txt < reissued-token.txt
  capline login --replace-key > new-login.txt`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch prints := flags.share || flags.replaceKey; {
			case flags.keyIsLost && !flags.replaceKey:
				return usageErrorf("--key-is-lost goes with --replace-key")
			case prints && (len(args) > 0 || flags.keysFrom != ""):
				return usageErrorf("--share and --replace-key print the login that is saved, and take no token")
			case prints:
				return a.shareLogin(cmd.Context(), flags)
			}
			token, err := a.tokenToSave(args)
			if err == nil && flags.keysFrom != "" {
				token, err = withKeysFrom(flags.keysFrom, token)
			}
			if err != nil {
				return err
			}
			who, err := api.WhoAmI.Call(cmd.Context(), a.callerFor(token), api.None{})
			if err != nil {
				return err
			}
			if err := a.keepKeys(cmd.Context(), token); err != nil {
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
	cmd.Flags().BoolVar(&flags.share, "share", false, "print the customer's login, with the keys that open its documents, for a colleague or a program")
	cmd.Flags().BoolVar(&flags.replaceKey, "replace-key", false, "replace the key to the deposited jobs, as after a leak, and print the new login")
	cmd.Flags().BoolVar(&flags.keyIsLost, "key-is-lost", false, "replace that key although this profile lacks it")
	cmd.Flags().StringVar(&flags.keysFrom, "keys-from", "", "give a reissued token the keys of the earlier shared login in this `file`")
	a.addTokenFlag(cmd)
	return cmd
}

func withKeysFrom(path string, token api.Token) (api.Token, error) {
	earlier, err := os.ReadFile(path)
	var joined string
	if err == nil {
		joined, err = client.WithKeysOf(token.Encode(), string(earlier))
	}
	if err != nil {
		return token, usageErrorf("--keys-from: %v", err)
	}
	return api.ParseToken(joined)
}

func (a *jobFolders) tokenToSave(args []string) (token api.Token, err error) {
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
	return token, nil
}
