package cli

import (
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"capline/internal/ledger/mirror"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

func (a *clusterCommands) clusterAddMirrorCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "add-mirror URL",
		Short: "Have machines take jobs' data from an HTTPS server or CDN",
		Long: "Have machines take jobs' data from URL, which serves a folder that fill-mirror keeps.\n" +
			"They check every part, follow no redirect, and take from a placer what the mirror does not give.",
		Example: "  capline cluster add-mirror https://cdn.example.com/capline --config /var/lib/capline-ledger",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			_, next, err := a.changeLayout(cmd.Context(), path, func(l layout.Layout) (layout.Layout, error) { return l.AddMirror(args[0]) })
			if err != nil {
				return err
			}
			return a.showMirrorsChanged(next)
		},
	}
	addConfigFlag(cmd, &path)
	return cmd
}

func (a *clusterCommands) clusterRemoveMirrorCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:     "remove-mirror URL",
		Short:   "Undo add-mirror",
		Example: "  capline cluster remove-mirror https://cdn.example.com/capline --config /var/lib/capline-ledger",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.takeOut(cmd, path, args[0], layout.Layout.RemoveMirror, a.showMirrorsChanged)
		},
	}
	addConfigFlag(cmd, &path)
	return cmd
}

func (a *clusterCommands) showMirrorsChanged(next layout.Layout) error {
	return a.emit(map[string]any{"layout": next}, func(p *page) {
		showMirrors(p, next)
		p.linef("Machines hear of the change within two minutes.")
	})
}

func showMirrors(p *page, l layout.Layout) {
	for _, url := range l.Mirrors {
		p.linef("Mirror of jobs' data: %s", url)
	}
}

func (a *clusterCommands) clusterFillMirrorCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "fill-mirror FOLDER",
		Short: "Copy jobs' data from the blob store to a folder, for a mirror to serve",
		Long: "Copy to FOLDER the jobs' data that it lacks, and remove the data of jobs that have been deleted. Run it every minute or so.\n" +
			"It copies no document, result or key. The config may be a placer's.",
		Example: "  capline cluster fill-mirror /var/www/capline --config /var/lib/capline-placer",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			store, err := a.storeOf(path)
			if err == nil {
				err = store.Check(cmd.Context()) // In a store that is not mounted, all data would seem deleted.
			}
			if err != nil {
				return err
			}
			done, err := mirror.Fill(cmd.Context(), store, args[0])
			if err != nil {
				return err
			}
			return a.emit(done, func(p *page) {
				p.linef("Files of data in %s: %d. Copied %s, and removed %d.", args[0], done.Files, humanize.IBytes(uint64(done.CopiedBytes)), done.Removed)
			})
		},
	}
	addConfigFlag(cmd, &path)
	return cmd
}

// storeOf opens the blob store of a placer's config, or of a ledger's.
func (a *clusterCommands) storeOf(path string) (*setup.Store, error) {
	if config, err := setup.LoadPlacer(path); err == nil {
		return config.OpenStore()
	}
	config, err := a.ledgerConfig(path)
	if err != nil {
		return nil, err
	}
	return config.OpenStore()
}
