package cli

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"capline/internal/base/words"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger/rotation"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

// maxConfigBytes is far more than any config has.
const maxConfigBytes = 1 << 20

func (a *clusterCommands) clusterRotateCommand() *cobra.Command {
	var path string
	var addrs []string
	cmd := &cobra.Command{
		Use:   "rotate-secret FOLDER",
		Short: "Give the cluster a new secret, as after a ledger's config has leaked",
		Long: `Give the cluster a new secret, and write into a new FOLDER what each server, operator and customer needs.
The cluster stops at once, with nothing lost, and goes on when its servers have been restarted after ` + "`capline cluster use-secret`" + `.
No earlier config or token works then, except volunteers' invitations. Workers follow by themselves, unless they are
of release 525c1981 or earlier, so update those first.

It needs the ledgers' credentials for the blob store and the witness. If it is cut off, repeat it with the same FOLDER,
which has the only copy of the new secret.`,
		Example: "  capline cluster rotate-secret rotated --config /var/lib/capline-ledger",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			config, ledgers, err := a.dialLedgers(cmd.Context(), path)
			if errors.Is(err, setup.ErrRotated) { // This may be the repeat of a run that has finished.
				ledgers, err = config.Dial()
			}
			if err != nil {
				return err
			}
			defer ledgers.Close()
			options := rotation.Options{Ledgers: ledgers}
			options.Addrs, err = a.addrsForTokens(config, addrs)
			if err != nil {
				return err
			}
			options.Store, err = config.OpenStore()
			if err != nil {
				return err
			}
			rotated, err := rotation.Rotate(cmd.Context(), args[0], config, options)
			if err != nil {
				return err
			}
			return a.emit(rotated, func(p *page) { showRotated(p, args[0], rotated) })
		},
	}
	addConfigFlag(cmd, &path)
	cmd.Flags().StringSliceVar(&addrs, "addr", nil, "the placers' `addresses` for the new tokens (default those in the first ones)")
	return cmd
}

func (a *clusterCommands) addrsForTokens(config setup.LedgerConfig, given []string) (addrs []string, _ error) {
	if len(given) == 0 {
		given = a.publicPlacers(config)
	}
	for _, addr := range given {
		if zone, _, err := layout.ParsePlace(addr); err != nil || zone != "" {
			return nil, usageErrorf("--addr takes HOST:PORT, and not %q", addr)
		}
		if !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	if len(addrs) == 0 {
		return nil, usageErrorf("this config does not say where the placers are: give their addresses with --addr")
	}
	return addrs, nil
}

func showRotated(p *page, dir string, r rotation.Rotated) {
	ledgerFile := filepath.Join(dir, rotation.LedgerFile)
	if r.Repeated {
		p.linef("%s has this rotation already, so nothing was changed. To rotate once more, name a new folder.", dir)
	} else {
		p.linef("The cluster has a new secret, and serves nothing until its servers have that too.")
	}
	p.linef("")
	p.row("ROLE", "NAME", "FILE")
	for _, node := range r.Layout.Nodes {
		p.row("ledger", node.Addr, ledgerFile)
	}
	for _, account := range r.Accounts {
		role := string(account.Role)
		if account.Suspended {
			role += ", suspended"
		}
		p.row(role, account.Name, filepath.Join(dir, account.File))
	}
	p.linef("")
	p.linef("1. Give the blob store and the witness new credentials, and end the old ones.")
	p.linef("2. At each server run `capline cluster use-secret FILE --config ITS_CONFIG` as its user, and restart it.")
	p.linef("   For `capline up`, stop it, run `capline cluster use-secret %s`, and start it again.", dir)
	p.linef("3. Give operators and customers their tokens, for `capline login`. Keep %s as the safe copy of the config.", ledgerFile)
	if r.NeedsVouch {
		p.linef("4. Nothing is dealt until a muster and `capline cluster vouch`, since machines' stamps are void, and the cluster had not just heard them.")
	}
	p.linef("")
	p.linef("Whoever had the old secret could have added to the list above, and to the owners. Give no file to a server or an account that you do not know.")
	p.row("Witness", cmp.Or(r.Witness, setup.NoWitness))
	for _, addr := range r.Layout.AddedPlacers {
		p.row("Added placer", addr)
	}
	for _, mirror := range r.Layout.Mirrors {
		p.row("Mirror", mirror)
	}
}

func (a *clusterCommands) clusterUseSecretCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "use-secret FILE|FOLDER",
		Short: "Put the keys that rotate-secret wrote into a server's config",
		Long: `Put the keys from a FILE that ` + "`capline cluster rotate-secret`" + ` wrote into one server's config, and leave the rest of that as it is.
A ledger takes ledger.json, and a placer its account's file from placers/. With - the file is read from standard input.
Run it as the server's user, and then restart the server.

Given the rotation's whole FOLDER, it does that for all servers in a folder of ` + "`capline init` or `capline up`.",
		Example: `  sudo -u capline capline cluster use-secret - --config /var/lib/capline-ledger < ledger.json
  capline cluster use-secret rotated`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			changed, err := a.useSecret(args[0], path)
			if err != nil {
				return usageErrorf("%w", err)
			}
			return a.emit(map[string]any{"configs": changed}, func(p *page) {
				p.linef("Gave the new keys to %s, which the next start reads:", words.Count(len(changed), "config"))
				for _, config := range changed {
					p.linef("  %s", config)
				}
			})
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the server's config `file` or folder, or with a FOLDER that of all servers (default that of capline up)")
	return cmd
}

func (a *clusterCommands) useSecret(from, path string) (changed []string, err error) {
	if info, err := os.Stat(from); err == nil && info.IsDir() {
		if path == "" {
			home, err := a.profile()
			if err != nil {
				return nil, err
			}
			path = localClusterDir(home)
		}
		if setup.CheckEmpty(localcluster.Home(path)) != nil {
			path = localcluster.Home(path)
		}
		return rotation.Install(from, path)
	}
	if path == "" {
		return nil, usageErrorf("name the server's config with --config")
	}
	var text []byte
	if from == "-" {
		text, err = io.ReadAll(io.LimitReader(a.stdin, maxConfigBytes))
	} else {
		text, err = os.ReadFile(from)
	}
	if err != nil {
		return nil, err
	}
	return []string{path}, setup.UseSecret(path, text)
}
