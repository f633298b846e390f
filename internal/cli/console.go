package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"capline/internal/cli/console"
	"capline/internal/cli/profile"
)

func (a *serverCommands) consoleCommand() *cobra.Command {
	var addr, certFile, keyFile string
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Serve the web console: jobs, exposure, the fleet and cluster health",
		Long: `Serve the web console. Visitors log in with their own token, and see what that token may see.
Your token only tells the console which cluster to show. Beyond loopback, the console needs a TLS certificate.`,
		Example: `  capline console
  capline console --listen :8443 --tls-cert fullchain.pem --tls-key key.pem`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			token, err := a.findToken(profile.Operator, profile.Customer)
			if err != nil {
				return err
			}
			listener, url, err := console.Listen(addr, certFile, keyFile)
			if errors.Is(err, console.ErrNeedsTLS) {
				return usageErrorf("%w: listen on loopback, or give --tls-cert and --tls-key", err)
			} else if err != nil {
				return usageErrorf("%w: check --listen, --tls-cert and --tls-key", err)
			}
			if err := a.emit(map[string]string{"url": url}, func(p *page) { p.linef("The console is at %s", url) }); err != nil {
				return errors.Join(err, listener.Close())
			}
			if home, err := a.profile(); err == nil {
				a.notef("Log in with a token. Those that you have saved are the .token files in %s.", home.Dir)
			}
			return console.Serve(cmd.Context(), listener, console.Config{Cluster: token.Cluster, Placers: token.Addrs, Follow: a.followPlacers, Logger: a.logger()})
		},
	}
	cmd.Flags().StringVar(&addr, "listen", "127.0.0.1:7480", "`host:port` to serve on")
	cmd.Flags().StringVar(&certFile, "tls-cert", "", "PEM `file` with the certificate chain")
	cmd.Flags().StringVar(&keyFile, "tls-key", "", "PEM `file` with its private key")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	a.addTokenFlag(cmd)
	return cmd
}
