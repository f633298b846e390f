package cli

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"capline/internal/base/blob"
	"capline/internal/cli/localcluster"
	"capline/internal/cli/profile"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

func (a *serverCommands) upCommand() *cobra.Command {
	options := localcluster.Options{ShareMemory: true}
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster on this machine",
		Long: "Run three ledgers and two placers as processes on this machine, until interrupted, and save an operator's\n" +
			"and a customer's token so that the other commands use them. Run it again to carry on with the same cluster.",
		Example: `  capline up
  capline up --dir /tmp/trial --blobs 's3://capline?endpoint=http://127.0.0.1:8333'`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a.outliveReaders()
			home, err := a.profile()
			if err != nil {
				return err
			}
			if options.Dir == "" {
				options.Dir = localClusterDir(home)
			}
			for _, name := range []string{"ledgers", "placers", "replicas", "blobs", "witness"} {
				if cmd.Flags().Changed(name) && setup.CheckEmpty(localcluster.Home(options.Dir)) != nil {
					a.notef("--%s has no effect, because %s already holds a cluster. Name a new --dir for a new one.", name, options.Dir)
				}
			}
			return a.up(cmd.Context(), home, options)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Dir, "dir", "", "`folder` for the cluster's data and logs (default cluster, under --home)")
	flags.IntVar(&options.Ledgers, "ledgers", 3, "how many ledgers a new cluster has")
	flags.IntVar(&options.Placers, "placers", 2, "how many placers a new cluster has")
	flags.IntVar(&options.Replicas, "replicas", 3, "copies of each shard in a new cluster, 3 or 5")
	flags.StringVar(&options.Blobs, "blobs", "", "a new cluster's blob store: a folder or an s3:// `URL` (default a folder in --dir)")
	flags.StringVar(&options.Witness, "witness", "", "a new cluster's witness, which shows a rollback: a folder outside --dir, or an s3:// `URL` (default none)")
	return cmd
}

func localClusterDir(home profile.Profile) string { return filepath.Join(home.Dir, "cluster") }

func (a *serverCommands) up(ctx context.Context, home profile.Profile, options localcluster.Options) error {
	if setup.CheckEmpty(localcluster.Home(options.Dir)) == nil {
		if err := checkNewCluster(ctx, options); err != nil {
			return err
		}
	}
	options.SparePlacers, options.Attended = true, true
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	for role, token := range map[profile.Role]string{profile.Operator: cluster.OperatorToken, profile.Customer: cluster.CustomerToken} {
		if wasReissued(ctx, token) {
			continue
		}
		replaced, err := home.SaveToken(role, token)
		if err != nil {
			return err
		}
		if replaced != "" {
			a.notef("Your earlier %s token is kept in %s.", role, replaced)
		}
	}
	if err := a.showUp(cluster, options.Dir); err != nil {
		return err
	}
	for _, problem := range cluster.Health(ctx).Problems() {
		a.notef("Still wrong: %s.", problem)
	}
	return a.watchServers(ctx, cluster)
}

// wasReissued keeps `up` from saving a founding token over the one that has replaced it.
func wasReissued(ctx context.Context, text string) bool {
	token, err := api.ParseToken(text)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		_, err = api.WhoAmI.Call(ctx, api.NewCaller(token), api.None{})
	}
	return api.CodeOf(err) == api.Unauthorized
}

func checkNewCluster(ctx context.Context, o localcluster.Options) error {
	if o.Replicas != 3 && o.Replicas != 5 || o.Ledgers < o.Replicas || o.Placers < 1 {
		return usageErrorf("--replicas must be 3 or 5, --ledgers at least as many, and --placers at least 1")
	}
	if o.Witness != "" {
		witness, err := setup.ParseWitness(o.Witness)
		if err == nil {
			err = setup.CheckWitness(witness, cmp.Or(o.Blobs, filepath.Join(o.Dir, "blobs")), layout.Layout{}, o.Dir)
		}
		if err != nil {
			return usageErrorf("--witness: %w", err)
		}
	}
	if o.Blobs == "" {
		return nil
	}
	if err := checkStore(ctx, o.Blobs); err != nil {
		return usageErrorf("--blobs: %w", err)
	}
	return nil
}

// checkStore finds a wrong address, bucket or credential before a cluster is founded on it for good.
func checkStore(ctx context.Context, location string) error {
	store, err := blob.Open(location)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, defaultPatience)
	defer cancel()
	for _, err := range store.List(ctx, "jobs") {
		return err
	}
	return nil
}

func (a *serverCommands) showUp(cluster *localcluster.Cluster, dir string) error {
	var servers []map[string]any
	for _, p := range cluster.Processes() {
		servers = append(servers, map[string]any{"name": p.Name, "addr": p.Addr, "metrics": p.MetricsAddr, "pid": p.PID(), "config": p.Config, "log": p.LogPath})
	}
	return a.emit(map[string]any{"dir": dir, "servers": servers}, func(p *page) {
		p.row("SERVER", "ADDRESS", "METRICS", "PID")
		for _, s := range servers {
			p.row(s["name"], s["addr"], s["metrics"], s["pid"])
		}
		p.linef("")
		p.linef("The cluster is up, with its data and logs in %s. Press Ctrl-C to stop it.", dir)
		p.linef("In another terminal, `capline invite NAME` brings in a volunteer and `capline submit PATH` runs a job.")
	})
}

// watchServers reports each server that dies, and carries on while any lives, as a real cluster would.
func (a *serverCommands) watchServers(ctx context.Context, cluster *localcluster.Cluster) error {
	reported := map[*localcluster.Process]bool{}
	for tick := time.Tick(200 * time.Millisecond); len(reported) < len(cluster.Processes()); {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
		for _, p := range cluster.Processes() {
			if p.PID() == 0 && !reported[p] && ctx.Err() == nil {
				reported[p] = true
				a.notef("%s has stopped; its log is %s. To start it again: %s %s --config %s", p.Name, p.LogPath, os.Args[0], p.Role, p.Config)
			}
		}
	}
	return errors.New("every server has stopped")
}
