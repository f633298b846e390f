package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"capline/internal/base/sleep"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

const (
	quorumPatience = 15 * time.Second
	// electionPatience is how long a change waits for a shard's leader before it is refused.
	electionPatience = 8 * time.Second
	followChange     = "`capline cluster status --wait 30m` returns when the move is finished."
)

func (a *clusterCommands) clusterAddCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "add ADDRESS FOLDER",
		Short: "Add a ledger, and write its folder",
		Long: "Add a ledger at ADDRESS, and write its config into FOLDER. Once it runs, it takes over its share of the replicas\n" +
			"and leads new shards. For an address that the cluster already has, this only writes the config again.\n" +
			"In a cluster with zones, write ADDRESS as ZONE=HOST:PORT.",
		Example: "  capline cluster add l6.internal:7400 ledger-6 --config /var/lib/capline-ledger",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.join(cmd.Context(), path, args[0], args[1], func(l layout.Layout, there bool) (layout.Layout, error) {
				if there {
					return l, nil
				}
				return l.Add(args[0])
			})
		},
	}
	addConfigFlag(cmd, &path)
	return cmd
}

func (a *clusterCommands) clusterReplaceCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "replace LEDGER ADDRESS FOLDER",
		Short: "Give a ledger's place, dead or alive, to a new one",
		Long: "Give the replicas of the ledger numbered LEDGER to a new one at ADDRESS, and write the new one's config into FOLDER.\n" +
			"It is in the old one's zone, unless ADDRESS is written ZONE=HOST:PORT.\n" +
			"If the old one is dead and some of its groups have no quorum, the new one keeps its number.\n" +
			"A new machine at the same address needs no command: start it with the old config and an empty data folder.\n" +
			"To undo a replacement that has not finished, replace the new ledger, and give the old one's address.",
		Example: "  capline cluster replace 2 l6.internal:7400 ledger-6 --config /var/lib/capline-ledger",
		Args:    cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			old, err := parseNode(args[0])
			if err != nil {
				return err
			}
			if stuck, err := a.moveIfStuck(cmd.Context(), path, old, args[1], args[2]); stuck || err != nil {
				return err
			}
			return a.join(cmd.Context(), path, args[1], args[2], func(l layout.Layout, there bool) (layout.Layout, error) {
				if there && departed(l, old) {
					return l, nil
				}
				return l.Replace(old, args[1])
			})
		},
	}
	addConfigFlag(cmd, &path)
	return cmd
}

func (a *clusterCommands) clusterRemoveCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:     "remove LEDGER",
		Short:   "Move a ledger's replicas to the others",
		Long:    "Move the replicas of the ledger numbered LEDGER to the others. If it is running, it exits when that is finished.",
		Example: "  capline cluster remove 6 --config /var/lib/capline-ledger",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			old, err := parseNode(args[0])
			if err != nil {
				return err
			}
			_, next, err := a.changeLayout(cmd.Context(), path, func(l layout.Layout) (layout.Layout, error) {
				if departed(l, old) {
					return l, nil
				}
				return l.Remove(old)
			})
			if err != nil {
				return err
			}
			return a.emit(map[string]any{"layout": next}, func(p *page) { p.linef("Ledger %d is leaving. %s", old, followChange) })
		},
	}
	addConfigFlag(cmd, &path)
	return cmd
}

func parseNode(text string) (layout.NodeID, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil || id == 0 {
		return 0, usageErrorf("%.40q is not a ledger's number: `capline cluster status` lists them", text)
	}
	return layout.NodeID(id), nil
}

// departed reports whether a node is leaving or has left.
func departed(l layout.Layout, id layout.NodeID) bool {
	node, listed := l.Node(id)
	return id <= l.LastNode && (!listed || node.Leaving)
}

// join makes a change that brings in the ledger at a place, and writes its folder. It is safe to repeat:
// the change is told whether the ledger is there already.
func (a *clusterCommands) join(ctx context.Context, path, place, folder string, change func(l layout.Layout, there bool) (layout.Layout, error)) error {
	zone, addr, err := layout.ParsePlace(place)
	if err = cmp.Or(err, setup.CheckEmpty(folder)); err != nil {
		return usageErrorf("%w", err)
	}
	var known bool
	config, next, err := a.changeLayout(ctx, path, func(l layout.Layout) (layout.Layout, error) {
		var node layout.Node
		node, known = l.NodeAt(addr)
		there := known && !node.Leaving
		if there && zone != "" && zone != node.Zone {
			return l, fmt.Errorf("%s is ledger %d, which is not in zone %s: change that with `capline cluster zones`", addr, node.ID, zone)
		}
		return change(l, there)
	})
	if err != nil {
		return err
	}
	node, _ := next.NodeAt(addr)
	if err := setup.WriteJoiner(folder, config, next, node); err != nil {
		return exitErrorf(exitFailed, "the cluster has ledger %d now, but its folder is not written: %w; run this again", node.ID, err)
	}
	return a.emit(map[string]any{"node": node, "folder": folder, "layout": next}, func(p *page) {
		if known {
			p.linef("%s is ledger %d already. Unless it has its folder, move %s to its machine, and start it:", addr, node.ID, folder)
		} else {
			p.linef("The new ledger is number %d. Move %s to its machine, and start it:", node.ID, folder)
		}
		p.linef("")
		showFolders(p, []serverFolder{{"ledger", addr, folder}})
		p.linef("")
		p.linef("%s", followChange)
	})
}

// changeLayout commits change, unless it returns the layout as it was.
func (a *clusterCommands) changeLayout(ctx context.Context, path string, change func(layout.Layout) (layout.Layout, error)) (setup.LedgerConfig, layout.Layout, error) {
	config, ledgers, err := a.dialLedgers(ctx, path)
	if err != nil {
		return config, layout.Layout{}, err
	}
	defer ledgers.Close()
	ctx, cancel := context.WithTimeout(ctx, quorumPatience)
	defer cancel()
	for began := time.Now(); ; {
		var next layout.Layout
		current, err := ledgers.ReadLayout(ctx)
		if err == nil {
			if next, err = change(current); err != nil {
				return config, next, usageErrorf("%w", err)
			}
		}
		if err == nil {
			err = ledgers.WriteLayout(ctx, next) // One that changes nothing still waits until a restore would keep it.
		}
		if err == nil {
			return config, next, nil
		}
		if errors.Is(err, mesh.ErrNoQuorum) && time.Since(began) < electionPatience && sleep.For(ctx, 250*time.Millisecond) {
			continue
		}
		if errors.Is(err, mesh.ErrNoRoom) || errors.Is(err, mesh.ErrNoQuorum) {
			return config, next, exitErrorf(exitHeld, "%w", err)
		}
		if !errors.Is(err, mesh.ErrConflict) {
			return config, next, exitErrorf(exitUnreachable, "%w; `capline cluster status` says why, and it is safe to run this again. If the directory has lost most of its ledgers, %s", err, layout.Revive)
		}
	}
}

// takeOut removes something from the layout, and shows the result. What is not there is a mistake, unless an earlier try has removed it.
func (a *clusterCommands) takeOut(cmd *cobra.Command, path, what string, remove func(layout.Layout, string) (layout.Layout, error), show func(layout.Layout) error) error {
	config, err := a.ledgerConfig(path)
	if err != nil {
		return err
	}
	note := a.unfinished(config.Vault().Authority().Root(), cmd.Name(), what)
	tried := note.exists()
	_, next, err := a.changeLayout(cmd.Context(), path, func(l layout.Layout) (layout.Layout, error) {
		next, absent := remove(l, what)
		if absent != nil && tried {
			return l, nil
		} else if absent == nil {
			tried = true
			note.begin()
		}
		return next, absent
	})
	if err != nil {
		return err
	}
	return note.end(show(next))
}
