package cli

import (
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/cli/profile"
	"capline/internal/customer/export"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
)

// A session is what every command has: its streams, the user's profile, and a way to the cluster.
type session struct {
	streams

	home     string
	token    string
	patience time.Duration
}

// ledgerConfig loads the config at path, or else one from the cluster that `up` keeps in the profile.
func (a *session) ledgerConfig(path string) (setup.LedgerConfig, error) {
	if path == "" {
		home, err := a.profile()
		if err != nil {
			return setup.LedgerConfig{}, err
		}
		if path = filepath.Join(localcluster.Home(localClusterDir(home)), setup.LedgerName(1)); setup.CheckEmpty(path) == nil {
			return setup.LedgerConfig{}, usageErrorf("this needs the cluster secret: give any ledger's config with --config")
		}
	}
	config, err := setup.LoadLedger(path)
	if err != nil {
		return config, usageErrorf("%w", err)
	}
	return config, nil
}

// followPlacers keeps in the profile the placers that a caller hears of, for when those in its token are gone.
// The file is only a hint, so a command works as well if it cannot be read or written.
func (a *session) followPlacers(caller *api.Caller) {
	home, err := a.profile()
	if err != nil {
		return
	}
	lists := placerListsOf(home, caller.Token())
	caller.FollowPlacers(lists.read(), lists.write)
}

// addBucketPatienceFlag is for a command that reads an input and calls no cluster.
func (a *session) addBucketPatienceFlag(cmd *cobra.Command) {
	cmd.Flags().DurationVar(&a.patience, "patience", defaultPatience, "how long to keep trying a bucket that throttles or fails")
}

// guard writes the files that the user names.
func (a *session) guard() export.Guard {
	home, _ := a.profile() // With no profile, every file counts as someone else's.
	return export.Guard{Profile: home.Dir, Streams: []io.Writer{a.stdout, a.stderr}, Patience: a.patience}
}

// profile returns the folder that keeps this user's tokens and job secrets.
func (a *session) profile() (profile.Profile, error) { return profile.Locate(a.home) }

// clientFor returns a client that keeps its record of sent documents in the profile.
func (a *session) clientFor(token api.Token) (*client.Client, error) {
	dir, _ := a.sentDir() // Commands that need a profile say so themselves.
	c, err := client.New(token.Encode(), client.Options{Patience: max(a.patience, 1), SentDir: dir, Tried: a.noteTrial})
	if err == nil {
		a.followPlacers(c.Caller())
	}
	return c, err
}

func (a *session) sentDir() (string, error) {
	home, err := a.profile()
	return filepath.Join(home.Dir, "sent"), err
}
