package cli

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"capline/internal/base/must"
	"capline/internal/base/safefile"
	"capline/internal/cli/profile"
	"capline/internal/ledger/mesh"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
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
			named, err := a.reachPlacer(cmd.Context(), path, args[0])
			if err != nil {
				return err
			}
			_, next, err := a.changeLayout(cmd.Context(), path, func(l layout.Layout) (layout.Layout, error) { return l.AddPlacer(args[0]) })
			if err == nil {
				err = a.vouchForPlacer(cmd.Context(), path, args[0], named)
			}
			if err != nil {
				return err
			}
			return a.showPlacersChanged(next)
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
			_, next, err := a.changeLayout(cmd.Context(), path, func(l layout.Layout) (layout.Layout, error) { return l.RemovePlacer(args[0]) })
			if err != nil {
				return err
			}
			return a.showPlacersChanged(next)
		},
	}
	addConfigFlag(cmd, &path)
	return cmd
}

// reachPlacer keeps a mistyped address, or one that leads between a rehearsal and the real cluster, from being sent to the whole fleet.
// It reports whether the placer named the config's incarnation, as one of an earlier release cannot.
func (a *app) reachPlacer(ctx context.Context, path, addr string) (named bool, _ error) {
	if err := layout.CheckAddr(addr); err != nil {
		return false, usageErrorf("%w", err)
	}
	config, err := a.ledgerConfig(path)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, quorumPatience)
	defer cancel()
	served, err := rollcall.AskServed(ctx, config.Vault().Root().Client().HTTP(pki.Placer), addr)
	if err != nil {
		return false, exitErrorf(exitUnreachable, "no placer of this cluster answers at %s: %w; start it, and run this where that address can be reached", addr, err)
	}
	if served != "" && served != config.Incarnation.String() {
		return false, usageErrorf("the placer at %s serves other ledgers than those of this config: one of the two is a rehearsal's, or is from before a restore", addr)
	}
	return served != "", nil
}

// vouchForPlacer has restored ledgers tell of an added placer that they cannot reach themselves.
func (a *app) vouchForPlacer(ctx context.Context, path, addr string, named bool) error {
	_, ledgers, err := a.dialLedgers(ctx, path)
	if err != nil {
		return err
	}
	defer ledgers.Close()
	ctx, cancel := context.WithTimeout(ctx, quorumPatience)
	defer cancel()
	if health := ledgers.Survey(ctx); health.Leader(layout.Directory) != 0 && !isUnproved(health, addr) {
		return nil
	} else if !named {
		return exitErrorf(exitUnreachable, "the placer at %s does not say that it serves these ledgers: it runs an earlier release, or has yet to link to them", addr)
	}
	if _, err := ledgers.Post(ctx, layout.Directory, mesh.ProvedPath, []byte(addr)); err != nil {
		return exitErrorf(exitUnreachable, "%w; it is safe to run this again", err)
	}
	return nil
}

func (a *app) showPlacersChanged(next layout.Layout) error {
	return a.emit(map[string]any{"layout": next}, func(p *page) {
		showAddedPlacers(p, layout.Health{Layout: next})
		p.linef("Machines hear of the change within a minute, and customers when they next submit or log in.")
	})
}

func isUnproved(health layout.Health, addr string) bool {
	return slices.ContainsFunc(health.Nodes, func(n layout.NodeHealth) bool { return slices.Contains(n.UnprovedPlacers, addr) })
}

func showAddedPlacers(p *page, health layout.Health) {
	for _, addr := range health.Layout.AddedPlacers {
		if isUnproved(health, addr) {
			p.linef("Added before the restore, and given to nobody new until it serves these ledgers: %s. If it does, but they cannot reach it, repeat `capline cluster add-placer`.", addr)
		} else {
			p.linef("Added to every token's addresses: %s", addr)
		}
	}
}

// followPlacers keeps in the profile the placers that a caller hears of, for when those in its token are gone.
// The file is only a hint, so a command works as well if it cannot be read or written.
func (a *app) followPlacers(caller *api.Caller) {
	home, err := a.profile()
	if err != nil {
		return
	}
	lists := placerListsOf(home, caller.Token())
	caller.FollowPlacers(lists.read(), lists.write)
}

// placerLists are the files that keep a token's added placers, one for each of its own addresses. Tokens that share an address
// so share the news. A rehearsal has the cluster's authority, and only its token's addresses tell it apart.
type placerLists struct {
	byAddress []string
	// earlier is the one list that release 7781b03 kept for all tokens, if it is this token's.
	earlier string
}

func placerListsOf(home profile.Profile, token api.Token) (lists placerLists) {
	cluster := filepath.Join(home.Dir, "placers", fmt.Sprintf("%.16s", ident.Hash(token.Cluster.CA)))
	if ownsEarlierList(home, token) {
		lists.earlier = cluster + ".json"
	}
	for _, addr := range token.Addrs {
		lists.byAddress = append(lists.byAddress, fmt.Sprintf("%s-%.8x.json", cluster, sha256.Sum256([]byte(addr))))
	}
	return lists
}

// ownsEarlierList takes that list to have come through the addresses of the profile's logins, since it does not say.
// A profile with no login keeps it for customers, who cannot find their cluster in any other way.
func ownsEarlierList(home profile.Profile, token api.Token) bool {
	var own []string
	for _, role := range []profile.Role{profile.Operator, profile.Customer} {
		text, _ := home.Token(role)
		if login, err := api.ParseToken(text); err == nil && login.Cluster.CA == token.Cluster.CA {
			own = append(own, login.Addrs...)
		}
	}
	return own == nil && token.Role == api.Customer || slices.ContainsFunc(token.Addrs, func(addr string) bool { return slices.Contains(own, addr) })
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
