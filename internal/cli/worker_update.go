package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"capline/internal/base/terminal"
	"capline/internal/base/words"
	"capline/internal/proto/api"
	"capline/internal/proto/release"
	"capline/internal/worker/update"
	"capline/internal/worker/volunteer"
)

// releaseKeyFlag is --release-key.
type releaseKeyFlag string

func (f *releaseKeyFlag) declare(flags *pflag.FlagSet) {
	flags.StringVar((*string)(f), "release-key", "", "the operator's public key for releases, as a .pub `file` or its one line")
}

// parse returns nil if the flag was not given.
func (f releaseKeyFlag) parse(flags *pflag.FlagSet) (*release.Key, error) {
	if !flags.Changed("release-key") {
		return nil, nil
	}
	key, err := release.ParseKey([]byte(f))
	if err == nil {
		return &key, nil
	}
	file, err := os.Open(string(f))
	if err != nil {
		return nil, usageErrorf("--release-key must be a public key or its file: %.200s", err.Error())
	}
	defer func() { _ = file.Close() }()
	text, err := io.ReadAll(io.LimitReader(file, release.MaxSigned))
	if err == nil {
		key, err = release.ParseKey(text)
	}
	if err != nil {
		return nil, usageErrorf("--release-key: %w", err)
	}
	return &key, nil
}

// checkReleaseKey refuses automatic updates for a worker that could never make one.
func checkReleaseKey(ctx context.Context, dir string, change volunteer.Change) error {
	if change.AutoUpdate == nil || !*change.AutoUpdate || change.ReleaseKey != nil {
		return nil
	}
	status, err := volunteer.Tell(ctx, dir, volunteer.Request{Order: volunteer.Report}, nil)
	if errors.Is(err, volunteer.ErrNotJoined) || err == nil && status.ReleaseKey == "" {
		return update.ErrNoKey
	}
	return err
}

func (a *workerCommands) updateCommand(dir *string) *cobra.Command {
	var key releaseKeyFlag
	cmd := &cobra.Command{
		Use:   "update",
		Short: "Replace the worker's program with the operator's latest release",
		Long: `Fetch the release that the cluster offers, and install it if it is signed with your release key, is newer, and can connect.
A running worker keeps its tasks. The key is remembered. Get it from the operator, by another way than from the cluster.`,
		Example: "  capline worker update --release-key release-key.pub\n  capline worker set --auto-update",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			releaseKey, errKey := key.parse(cmd.Flags())
			folder, errFolder := a.workerDir(*dir)
			program, errProgram := os.Executable()
			if err := cmp.Or(errKey, errFolder, errProgram); err != nil {
				return err
			}
			progress := func(step string) { a.notef("%s%s.", strings.ToUpper(step[:1]), step[1:]) }
			status, err := volunteer.UpdateNow(cmd.Context(), folder, program, volunteer.Change{ReleaseKey: releaseKey}, progress)
			last := status.LastUpdate
			if err != nil {
				return err
			} else if last.Problem != "" {
				return api.Errorf(last.Code, "%s", last.Problem)
			}
			return a.emit(map[string]any{"updated": last.Installed != "", "version": cmp.Or(last.Installed, status.Version)}, func(p *page) {
				if last.Installed == "" {
					p.linef("The worker is up to date, with release %s.", status.Version)
				} else {
					p.linef("The worker now has release %s.", last.Installed)
				}
			})
		},
	}
	key.declare(cmd.Flags())
	return cmd
}

func (a *workerCommands) workerTrialCommand(dir *string) *cobra.Command {
	var connect, sandbox bool
	cmd := &cobra.Command{
		Use: update.TrialCommand, Short: "Answer the program that is about to install this one", Example: "  capline worker trial", Args: cobra.NoArgs, Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if connect {
				if err := volunteer.TryConnection(cmd.Context(), *dir, sandbox); err != nil {
					return err
				}
			}
			return terminal.WriteJSON(a.stdout, release.Own())
		},
	}
	cmd.Flags().BoolVar(&connect, "connect", false, "first connect as the worker whose record is in --dir")
	cmd.Flags().BoolVar(&sandbox, "sandbox", false, "with --connect, fail unless the sandbox works")
	return cmd
}

// restartLine leaves out the worker's own flags, which it remembers and which may have been changed since.
func (a *workerCommands) restartLine(options volunteer.Options) []string {
	line := []string{options.Program, "worker", "--dir", options.Dir, "--log-level", a.logLevel.String()}
	if a.json {
		line = append(line, "--json")
	}
	return line
}

func printRelease(p *page, status volunteer.Status) {
	text := status.Version
	if status.AutoUpdate {
		text += ", and it looks for a later one every " + words.Span(cmp.Or(status.UpdateEvery, volunteer.DefaultUpdateEvery))
	}
	p.row("Release", text)
	if status.ReleaseKey != "" {
		p.row("Release key", status.ReleaseKey.Fingerprint())
	}
	if last := status.LastUpdate; status.UpdateStep != "" {
		p.row("Update", status.UpdateStep)
	} else if last.Problem != "" {
		p.row("Update", last.Problem+" (asked "+words.Ago(last.At.UnixMilli())+")")
	}
}
