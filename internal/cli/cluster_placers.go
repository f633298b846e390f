package cli

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"capline/internal/base/must"
	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
	"capline/internal/proto/wire"
)

func (a *app) clusterAddPlacerCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "add-placer ADDRESS",
		Short: "Tell every machine and customer of a running placer",
		Long: "Tell every machine and customer of the placer at ADDRESS, which is how they reach it. Start it first.\n" +
			"Its share of the machines move to it within a few minutes, and their tokens stay as they are.",
		Example: "  capline cluster add-placer c.example.com:443 --config /var/lib/capline-ledger",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := a.reachPlacer(cmd.Context(), path, args[0]); err != nil {
				return err
			}
			return a.changePlacers(cmd.Context(), path, func(l layout.Layout) (layout.Layout, error) { return l.AddPlacer(args[0]) })
		},
	}
	addConfigFlag(cmd, &path)
	return cmd
}

func (a *app) clusterRemovePlacerCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:     "remove-placer ADDRESS",
		Short:   "Undo add-placer",
		Example: "  capline cluster remove-placer c.example.com:443 --config /var/lib/capline-ledger",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.changePlacers(cmd.Context(), path, func(l layout.Layout) (layout.Layout, error) { return l.RemovePlacer(args[0]) })
		},
	}
	addConfigFlag(cmd, &path)
	return cmd
}

// reachPlacer keeps a mistyped address from being sent to the whole fleet.
func (a *app) reachPlacer(ctx context.Context, path, addr string) error {
	if err := layout.CheckAddr(addr); err != nil {
		return usageErrorf("%w", err)
	}
	config, err := a.ledgerConfig(path)
	if err != nil {
		return err
	}
	conn, err := config.Vault().Root().Client().Dial(ctx, addr, pki.Placer, wire.MachineProtocol)
	if err != nil {
		return exitErrorf(exitUnreachable, "no placer of this cluster answers at %s: %w; start it, and run this where that address can be reached", addr, err)
	}
	_ = conn.Close() // Nothing was sent.
	return nil
}

func (a *app) changePlacers(ctx context.Context, path string, change func(layout.Layout) (layout.Layout, error)) error {
	_, next, err := a.changeLayout(ctx, path, change)
	if err != nil {
		return err
	}
	return a.emit(map[string]any{"layout": next}, func(p *page) {
		showAddedPlacers(p, next)
		p.linef("Machines hear of the change within a minute, and customers when they next submit or log in.")
	})
}

func showAddedPlacers(p *page, l layout.Layout) {
	for _, addr := range l.AddedPlacers {
		p.linef("Added to every token's addresses: %s", addr)
	}
}

// followPlacers keeps in the profile the placers that a caller hears of, for when those in its token are gone.
// The file is only a hint, so a command works as well if it cannot be read or written.
func (a *app) followPlacers(caller *api.Caller) {
	home, err := a.profile()
	if err != nil {
		return
	}
	lists := placerListsOf(home.Dir, caller.Token())
	caller.FollowPlacers(lists.read(), lists.write)
}

// placerLists are the files that keep a token's added placers, one for each of its own addresses. Tokens that share an address
// so share the news. A rehearsal has the cluster's authority, and only its token's addresses tell it apart.
type placerLists struct {
	byAddress []string
	// earlier is the one list that release 7781b03 kept for all tokens.
	earlier string
}

func placerListsOf(home string, token api.Token) placerLists {
	cluster := filepath.Join(home, "placers", fmt.Sprintf("%.16s", ident.Hash(token.Cluster.CA)))
	lists := placerLists{earlier: cluster + ".json"}
	for _, addr := range token.Addrs {
		lists.byAddress = append(lists.byAddress, fmt.Sprintf("%s-%.8x.json", cluster, sha256.Sum256([]byte(addr))))
	}
	return lists
}

// read returns the list that was written last.
func (l placerLists) read() (known api.Added) {
	var newest string
	var written time.Time
	for _, path := range l.byAddress {
		if info, err := os.Stat(path); err == nil && (newest == "" || info.ModTime().After(written)) {
			newest, written = path, info.ModTime()
		}
	}
	if data, err := os.ReadFile(newest); err == nil {
		_ = json.Unmarshal(data, &known)
	} else if data, err := os.ReadFile(l.earlier); err == nil {
		_ = json.Unmarshal(data, &known.AddedPlacers)
	}
	return known
}

func (l placerLists) write(added api.Added) {
	for _, path := range l.byAddress {
		_ = safefile.Write(path, must.Get(json.Marshal(added)))
	}
}
