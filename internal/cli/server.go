package cli

import (
	"context"
	"io"
	"syscall"

	"github.com/spf13/cobra"

	"capline/internal/ledger/setup"
)

// serverFlags are the flags of both kinds of server.
type serverFlags struct {
	config, listen, metrics string
	supervised              bool
}

func (f *serverFlags) addTo(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.config, "config", "", "the server's config `file`, or the folder that holds it (required)")
	flags.StringVar(&f.listen, "listen", "", "`address` of the TLS port (default from the config)")
	flags.StringVar(&f.metrics, "metrics", "", "`address` for /metrics, /healthz, /readyz and pprof; empty for none (default from the config)")
	flags.BoolVar(&f.supervised, "supervised", false, "shut down when standard input closes")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
}

// apply lays the flags over a config, and returns the context for which the server should run.
func (f *serverFlags) apply(cmd *cobra.Command, server *setup.Server) (context.Context, context.CancelFunc) {
	if f.listen != "" {
		server.Listen = f.listen
	}
	if cmd.Flags().Changed("metrics") {
		server.Metrics = f.metrics
	}
	outlive(syscall.SIGHUP) // Tools that rotate logs send it, and so does a terminal that closes.
	ctx, cancel := context.WithCancel(cmd.Context())
	if f.supervised {
		go func() {
			defer cancel()
			_, _ = io.Copy(io.Discard, cmd.InOrStdin())
		}()
	}
	return ctx, cancel
}
