package cli

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"capline/internal/base/must"
	"capline/internal/base/safefile"
	"capline/internal/base/sleep"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/setup"
	"capline/internal/ledger/witness"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

const (
	// witnessChangeWithin covers a ledger's trials of the new witness, and its wait for the former.
	witnessChangeWithin = 3 * time.Minute
	takeUpWithin        = time.Minute
)

func (a *clusterCommands) clusterWitnessCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "witness [LOCATION|none]",
		Short: "Show, set, replace or drop the store that shows a rollback",
		Long: `A witness is a second, small store that gets every log's mark, and no data. If ledgers and blob store ever go back in time,
it stops the cluster before any call. With one, a cold start waits for no volunteer. While it is down, the cluster waits.

LOCATION is an s3:// URL of another bucket than the blob store's, or a folder if all ledgers are on one machine.
Never copy a witness or put one back. The change costs each log an election, and is safe to repeat.

It also works while the present witness is down. Nothing is then dealt until a muster and ` + "`capline cluster vouch`.",
		Example: `  capline cluster witness 's3://capline-witness?region=eu-west-2&credentials=env:WITNESS' --config /var/lib/capline-ledger
  capline cluster witness none --config /var/lib/capline-ledger`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var location string
			if len(args) > 0 {
				var err error
				if location, err = setup.ParseWitness(args[0]); err != nil {
					return usageErrorf("%w", err)
				}
			}
			config, ledgers, err := a.dialLedgers(cmd.Context(), path)
			if err != nil {
				return err
			}
			health := ledgers.Survey(cmd.Context())
			if !anyAnswers(health) {
				return exitErrorf(exitUnreachable, "no ledger answers")
			}
			if len(args) == 0 {
				return a.emit(map[string]any{"witness": health.Witness()}, func(p *page) { showWitness(p, health.Witness()) })
			}
			return a.changeWitness(cmd.Context(), config, ledgers, health, location)
		},
	}
	addConfigFlag(cmd, &path)
	return cmd
}

func (a *clusterCommands) changeWitness(ctx context.Context, config setup.LedgerConfig, ledgers *mesh.Mesh, health layout.Health, location string) error {
	asked := slices.IndexFunc(health.Nodes, func(n layout.NodeHealth) bool { return n.Error == "" && n.BlobError == "" })
	if asked < 0 {
		asked = slices.IndexFunc(health.Nodes, func(n layout.NodeHealth) bool { return n.Error == "" })
	}
	changing, cancel := context.WithTimeout(ctx, witnessChangeWithin)
	defer cancel()
	choice, err := witness.Change(changing, ledgers, health.Nodes[asked].Addr, location)
	if err != nil && api.CodeOf(err) == "" && ctx.Err() == nil {
		return exitErrorf(exitUnreachable, "ledger %d did not say whether it made the change, so repeat it: %w", health.Nodes[asked].ID, err)
	} else if err != nil {
		return err
	}
	if err := a.rememberWitness(config.Vault().Authority().Root(), layout.Witness{Number: choice.Number, Location: choice.Location}); err != nil {
		a.notef("This profile could not note the choice: %v.", err)
	}
	former := health.Witness()
	forced := choice.Forced && choice.Number != former.Number
	for deadline := time.Now().Add(takeUpWithin); !hasTakenUp(health, choice, former.Location); health = ledgers.Survey(ctx) {
		if stopped, is := firstStopped(health); is {
			return exitErrorf(exitFailed, "the choice is made, but the cluster has stopped: %s %s", layout.GroupName(stopped.Group), stopped.Waiting)
		}
		if time.Now().After(deadline) {
			return exitErrorf(exitUnreachable, "the choice is made, but some logs have yet to take it up: see `capline cluster status`")
		}
		if !sleep.For(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
	return a.emit(map[string]any{"witness": health.Witness(), "needs_vouch": forced}, func(p *page) {
		showWitness(p, health.Witness())
		if forced {
			p.linef("The former witness could not be read, so it may have shown a rollback. Nothing is dealt until a muster and `capline cluster vouch`: see `capline cluster status`.")
		}
	})
}

func firstStopped(health layout.Health) (layout.Replica, bool) {
	for _, group := range health.Layout.Groups {
		if r, halted := health.Halted(group.ID); halted && r.Halt.Stops() {
			return r, true
		}
	}
	return layout.Replica{}, false
}

// hasTakenUp reports whether every log commits under a choice, and the witness before it, if that could be read, knows that it was left.
func hasTakenUp(health layout.Health, choice setup.WitnessChoice, former string) bool {
	known := health.Witness()
	lags := func(g layout.Group) bool { return !g.Creating && !health.HasTakenUpWitness(g) }
	if known.Number < choice.Number || slices.ContainsFunc(health.Layout.Groups, lags) {
		return false
	}
	return choice.Forced || !slices.Contains(known.Unreleased, former)
}

func showWitness(p *page, w layout.Witness) {
	if w.Location == "" {
		p.linef("The cluster has no witness, so a cold start waits for volunteers' machines to show that nothing was lost.")
	} else {
		p.linef("Witness: %s", w.Location)
	}
	for _, former := range w.Unreleased {
		p.linef("The former witness %s has yet to be told that it was left. The ledgers keep trying, in case it returns.", former)
	}
}

// A cluster that goes back to before it had a witness, configs and all, has nothing left that names one. The operator's profile does.

func (a *clusterCommands) witnessNotePath(cluster pki.Root) (string, error) {
	home, err := a.profile()
	return filepath.Join(home.Dir, "witnesses", ident.Hash(cluster).String()+".json"), err
}

func (a *clusterCommands) rememberWitness(cluster pki.Root, w layout.Witness) error {
	path, err := a.witnessNotePath(cluster)
	if err != nil {
		return err
	}
	return safefile.Write(path, must.Get(json.Marshal(w)))
}

// rememberedWitness is zero unless this profile has changed the cluster's witness, and can read its note of that.
func (a *clusterCommands) rememberedWitness(cluster pki.Root) (w layout.Witness) {
	path, err := a.witnessNotePath(cluster)
	if err != nil {
		return w
	}
	if note, err := os.ReadFile(path); err != nil || json.Unmarshal(note, &w) != nil {
		return layout.Witness{}
	}
	return w
}
