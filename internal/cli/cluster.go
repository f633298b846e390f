package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"capline/internal/base/words"
	"capline/internal/cli/profile"
	"capline/internal/cli/visit"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

// clusterCommands show and change a running cluster.
type clusterCommands struct{ *session }

func (a *clusterCommands) clusterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cluster",
		Short: "See the servers' health, change the ledgers, placers and witness, or try a blob store",
		Example: `  capline cluster status --config /var/lib/capline-ledger
  capline cluster replace 2 l6.internal:7400 ledger-6 --config /var/lib/capline-ledger`,
	}
	cmd.AddCommand(a.clusterStatusCommand(), a.clusterAddCommand(), a.clusterRemoveCommand(), a.clusterReplaceCommand(), a.clusterZonesCommand(),
		a.clusterAddPlacerCommand(), a.clusterRemovePlacerCommand(), a.clusterAddMirrorCommand(), a.clusterRemoveMirrorCommand(), a.clusterFillMirrorCommand(),
		a.clusterForgetCommand(), a.clusterWitnessCommand(), a.clusterVouchCommand(), a.clusterRotateCommand(), a.clusterUseSecretCommand(),
		a.clusterSlicingCommand(), a.clusterTryStoreCommand())
	return cmd
}

func addConfigFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "config", "", "any ledger's config `file` or folder (default that of capline up)")
}

func (a *clusterCommands) clusterStatusCommand() *cobra.Command {
	var path string
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show every ledger, placer and replica, and what any of them waits for",
		Long: "Show every ledger, placer and replica. The exit code is 0 only if nothing is wrong or under way.\n\n" +
			"With --config it asks each ledger directly, which needs no placer and no quorum.\n" +
			"Without, it asks through a placer with the operator's token.",
		Example: `  capline cluster status
  capline cluster status --config /var/lib/capline-ledger --wait 5m`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			survey, err := a.surveyor(cmd.Context(), path)
			if err != nil {
				return err
			}
			ctx, deadline := cmd.Context(), time.Now().Add(wait)
			health, err := survey(ctx)
			for (err != nil || len(health.Problems()) > 0) && time.Now().Before(deadline) && ctx.Err() == nil {
				time.Sleep(250 * time.Millisecond)
				health, err = survey(ctx)
			}
			if err != nil {
				return err
			}
			return a.showHealth(health)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "any ledger's config `file` or folder")
	cmd.Flags().DurationVar(&wait, "wait", 0, "wait up to this long for the cluster to be whole")
	a.addTokenFlag(cmd)
	return cmd
}

func (a *clusterCommands) surveyor(ctx context.Context, path string) (func(context.Context) (layout.Health, error), error) {
	if path == "" {
		caller, err := a.caller(profile.Operator)
		return func(ctx context.Context) (layout.Health, error) {
			health, err := api.ClusterStatus.Call(ctx, caller, api.None{})
			if err != nil {
				err = fmt.Errorf("%w\nWith --config and any ledger's config, this asks the ledgers directly", err)
			}
			health.Visits = visit.Placers(ctx, health, caller.Token().Cluster.CA, caller.Token().Addrs)
			health.SawWitness = a.rememberedWitness(caller.Token().Cluster.CA)
			return health, err
		}, err
	}
	config, ledgers, err := a.dialLedgers(ctx, path)
	return func(ctx context.Context) (layout.Health, error) {
		health := ledgers.Survey(ctx)
		health.Visits = visit.Placers(ctx, health, config.Vault().Authority().Root(), a.publicPlacers(config))
		health.SawWitness = a.rememberedWitness(config.Vault().Authority().Root())
		return health, nil
	}, err
}

func (a *clusterCommands) dialLedgers(ctx context.Context, path string) (setup.LedgerConfig, *mesh.Mesh, error) {
	config, err := a.ledgerConfig(path)
	if err != nil {
		return config, nil, err
	}
	ledgers, err := config.Reach(ctx)
	return config, ledgers, err
}

func (a *clusterCommands) showHealth(health layout.Health) error {
	problems := append([]string{}, health.Problems()...)
	err := a.emit(struct {
		layout.Health
		Placers  []layout.Placer `json:"placers"`
		Witness  layout.Witness  `json:"witness"`
		Outdated int             `json:"outdated_machines"`
		Problems []string        `json:"problems"`
	}{health, health.Placers(), health.Witness(), health.Outdated(), problems}, func(p *page) {
		showNodes(p, health)
		p.linef("")
		showPlacers(p, health)
		showAddedPlacers(p, health)
		showMirrors(p, health.Layout)
		if anyAnswers(health) {
			showWitness(p, health.Witness())
		}
		p.linef("")
		showGroups(p, health)
		p.linef("")
		if n := health.Outdated(); n > 0 {
			p.linef("Turned away, for the worker of an earlier release: %s. `capline machines list` shows whose to upgrade.", words.Count(n, "machine"))
		}
		for _, node := range health.Nodes {
			if node.LogLinesLost > 0 {
				p.linef("Ledger %d has lost %s of its log since it started, because nothing took them.", node.ID, words.Count(node.LogLinesLost, "line"))
			}
		}
		for _, problem := range problems {
			p.linef("- %s", problem)
		}
		if len(problems) == 0 && len(health.Layout.Zones()) > 0 {
			p.linef("The cluster is whole. Any one ledger may be restarted, or all in one zone.")
		} else if len(problems) == 0 {
			p.linef("The ledgers have no zones. If some can fail together, say which with `capline cluster zones`.")
			p.linef("The cluster is whole. Any one ledger may be restarted.")
		}
	})
	switch {
	case err != nil || len(problems) == 0:
		return err
	case !anyAnswers(health):
		return exitErrorf(exitUnreachable, "no ledger answers")
	}
	return exitErrorf(exitFailed, "the cluster has %s", words.Count(len(problems), "problem"))
}

func showNodes(p *page, health layout.Health) {
	p.row("LEDGER", "ADDRESS", "STATE", "REPLICAS", "LEADS", "PLACERS", "DISK")
	for _, node := range health.Nodes {
		if node.Error != "" {
			p.row(node.ID, layout.Place(node.Zone, node.Addr), node.State(), "-", "-", "-", "-")
			continue
		}
		leads, disk := 0, int64(0)
		for _, r := range node.Replicas {
			disk += r.DiskBytes
			if r.Leading {
				leads++
			}
		}
		p.row(node.ID, layout.Place(node.Zone, node.Addr), node.State(), len(node.Replicas), leads, node.Placers, words.Number(disk>>20)+" MiB")
	}
}

func showPlacers(p *page, health layout.Health) {
	placers := health.Placers()
	if len(placers) == 0 {
		p.linef("No ledger that answers knows of a placer.")
		return
	}
	p.row("PLACER", "STATE", "LINKED TO LEDGERS")
	for _, placer := range placers {
		if len(placer.Ledgers) == 0 {
			p.row(placer.Addr, "down", "-")
		} else {
			p.row(placer.Addr, "up", words.List(placer.Ledgers))
		}
	}
}

func showGroups(p *page, health layout.Health) {
	p.row("GROUP", "REPLICAS")
	for _, group := range health.Layout.Groups {
		var replicas []string
		for _, node := range health.Nodes {
			if r, held := health.Replica(node.ID, group.ID); held {
				replicas = append(replicas, fmt.Sprintf("%d: %s", node.ID, r.Role))
			} else if slices.Contains(group.Members, node.ID) {
				replicas = append(replicas, fmt.Sprintf("%d: absent", node.ID))
			}
		}
		if len(replicas) > 0 {
			p.row(strings.TrimPrefix(layout.GroupName(group.ID), "the "), strings.Join(replicas, ", "))
		}
	}
}
