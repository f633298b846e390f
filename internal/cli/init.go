package cli

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

// serverCommands found, run and back up servers, and serve the console.
type serverCommands struct{ *session }

// A serverFolder says which folder goes to which machine.
type serverFolder struct {
	Role   string `json:"role"`
	Addr   string `json:"addr"`
	Folder string `json:"folder"`
}

func (a *serverCommands) initCommand() *cobra.Command {
	var plan setup.Plan
	cmd := &cobra.Command{
		Use:   "init FOLDER --ledgers ADDRS --placers ADDRS --blobs URL --witness URL|none",
		Short: "Found a cluster for several machines, once",
		Long: "Make a cluster's secret, a folder for each server, and the first operator's and customer's tokens.\n\n" +
			"Nothing else makes a cluster, and this contacts no server. Move each server's folder to its machine and start it there.\n" +
			"A ledger's config holds the cluster secret, which opens every running job: guard it, and keep a copy.\n\n" +
			"Ledgers on several hosts need a witness: a second, small store, which shows if they and the blob store ever go back in time.\n" +
			"It is another bucket, on no ledger's machine. With --witness none, only volunteers' machines can show that.\n\n" +
			"Write each address as ZONE=HOST:PORT, in three zones or more, and the cluster outlasts the loss of any one zone.",
		Example: `  capline init cluster --blobs s3://capline?region=eu-west-1 --witness s3://capline-witness?region=eu-west-2 \
    --ledgers a=l1.internal:7400,a=l2.internal:7400,b=l3.internal:7400,b=l4.internal:7400,c=l5.internal:7400 \
    --placers a=p1.example.com:7443,b=p2.example.com:7443`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			if plan.LacksChoice() {
				return usageErrorf("ledgers on several hosts need a witness: a second, small store that shows if they and the blob store ever go back in time. " +
					"Name another bucket with --witness, or do without by --witness none")
			}
			if err := setup.Init(args[0], plan); err != nil {
				return usageErrorf("%w", err)
			}
			return a.showFounded(args[0], plan)
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&plan.Ledgers, "ledgers", nil, "the ledgers' `addresses`, as the other servers will dial them")
	flags.StringSliceVar(&plan.Placers, "placers", nil, "the placers' `addresses`, as volunteers and customers will dial them")
	flags.StringVar(&plan.Blobs, "blobs", "", "the blob store: an s3:// `URL`, or a folder that every server shares")
	flags.StringVar(&plan.Witness, "witness", "", "the witness: an s3:// `URL`, a folder if the ledgers share one machine, or none")
	flags.IntVar(&plan.Replicas, "replicas", 0, "copies of each shard, 3 or 5 (default 5 if the ledgers and their zones allow it, else 3)")
	for _, name := range []string{"ledgers", "placers", "blobs"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}

func serverFolders(dir string, nodes []layout.Node, placers []string) []serverFolder {
	var folders []serverFolder
	for _, node := range nodes {
		folders = append(folders, serverFolder{"ledger", node.Addr, filepath.Join(dir, setup.LedgerName(node.ID))})
	}
	for i, addr := range placers {
		folders = append(folders, serverFolder{"placer", addr, filepath.Join(dir, setup.PlacerName(i+1))})
	}
	return folders
}

func showFolders(p *page, folders []serverFolder) {
	p.row("ON", "RUN")
	for _, server := range folders {
		p.row(server.Addr, "capline "+server.Role+" --config "+server.Folder)
	}
}

func (a *serverCommands) showFounded(dir string, plan setup.Plan) error {
	first, err := setup.LoadLedger(filepath.Join(dir, setup.LedgerName(1)))
	if err != nil {
		return err
	}
	folders := serverFolders(dir, first.Layout.Nodes, plan.PlacerAddrs())
	operator, customer := filepath.Join(dir, setup.OperatorTokenName), filepath.Join(dir, setup.CustomerTokenName)
	result := map[string]any{"replicas": first.Layout.Replicas, "witness": first.Witness.Location, "servers": folders, "operator_token_file": operator, "customer_token_file": customer}
	return a.emit(result, func(p *page) {
		p.linef("Founded a cluster with %d replicas. Move each folder to its machine, and start every ledger:", first.Layout.Replicas)
		p.linef("")
		showFolders(p, folders)
		p.linef("")
		p.linef("The operator's token is in %s, and a first customer's in %s.", operator, customer)
	})
}
