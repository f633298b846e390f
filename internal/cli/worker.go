package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"capline/internal/base/words"
	"capline/internal/worker/agent"
	"capline/internal/worker/volunteer"
)

func (a *app) workerCommand() *cobra.Command {
	var (
		options volunteer.Options
		chosen  chosenSettings
	)
	cmd := &cobra.Command{
		Use:   "worker [INVITATION]",
		Short: "Give this machine's spare time to a cluster",
		Long: `Join a cluster and work for it, through one outbound TLS connection. Documents are opened only in memory.

The invitation is needed the first time only, and the other flags are remembered too. To keep the invitation
out of the shell's history, give "-" and paste it, or set CAPLINE_INVITATION. Use one invitation on all your machines.
Ctrl-C gives the work in hand 10 seconds, and stops.`,
		Example: `  capline worker capline-owner-AQx...
  capline worker --cores 4 --memory 8GiB
  capline worker --hours 18:00-08:00 --download-rate 500KB
  capline worker status`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if options.Choose, err = chosen.parse(cmd.Flags()); err != nil {
				return err
			}
			if options.Invitation, err = a.invitation(cmd, args); err != nil {
				return err
			}
			if options.Dir, err = a.workerDir(options.Dir); err != nil {
				return err
			}
			return a.work(cmd.Context(), options)
		},
	}
	cmd.PersistentFlags().StringVar(&options.Dir, "dir", "", "`folder` for this machine's identity (default: worker, in --home)")
	chosen.declare(cmd.Flags())
	cmd.AddCommand(
		a.orderCommand(&options.Dir, volunteer.Report, "Show what the worker is doing, and what it has contributed"),
		a.orderCommand(&options.Dir, volunteer.Pause, "Halt the work in hand in 20 seconds, and take no more until resumed"),
		a.orderCommand(&options.Dir, volunteer.Resume, "Carry on after a pause"),
		a.orderCommand(&options.Dir, volunteer.Drain, "Finish the work in hand, and stop"),
		a.orderCommand(&options.Dir, volunteer.Leave, "Give back the work in hand, stop, and erase this machine's identity"),
	)
	return cmd
}

func (a *app) invitation(cmd *cobra.Command, args []string) (string, error) {
	switch {
	case len(args) == 0:
		return os.Getenv("CAPLINE_INVITATION"), nil
	case args[0] == "-":
		return a.readSecret("invitation")
	case !strings.Contains(args[0], "capline-"):
		return "", usageErrorf("%.20q is neither an invitation, which starts with capline-owner-, nor a command: see `%s --help`", args[0], cmd.CommandPath())
	}
	return args[0], nil
}

func (a *app) workerDir(given string) (string, error) {
	if given != "" {
		return filepath.Abs(given)
	}
	home, err := a.profile()
	return filepath.Join(home.Dir, "worker"), err
}

func (a *app) work(ctx context.Context, options volunteer.Options) error {
	options.Logger = a.logger()
	worker, err := volunteer.Start(ctx, options)
	if errors.Is(err, volunteer.ErrInUse) {
		return fmt.Errorf("a worker is already running from %s: see `capline worker status`; to give more, restart it with more --cores", options.Dir)
	} else if err != nil {
		return err
	}
	status := worker.Status()
	go volunteer.PaceCollector(ctx, status.Memory)
	startErr := a.emit(status, func(p *page) {
		p.linef("Working as machine %d of %s, with %s.", status.Machine, status.Owner, givingText(status))
		if status.Paused {
			p.linef("It is paused until you run `capline worker resume`.")
		}
		if status.Resting != "" {
			p.linef("It rests for now: %s.", status.Resting)
		}
		p.linef("Ctrl-C stops it. To start it again, `capline worker` needs no invitation.")
	})
	if err = worker.Run(ctx); errors.Is(err, agent.ErrRevoked) {
		return exitError{exitDenied, err}
	}
	status = worker.Status()
	return cmp.Or(err, startErr, a.emit(status, func(p *page) { p.linef("Stopped. Contributed so far: %s.", contributionText(status)) }))
}

func (a *app) orderCommand(dir *string, order volunteer.Order, short string) *cobra.Command {
	return &cobra.Command{
		Use: string(order), Short: short, Example: "  capline worker " + string(order), Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := a.workerDir(*dir)
			if err != nil {
				return err
			}
			if order == volunteer.Drain || order == volunteer.Leave {
				defer time.AfterFunc(2*time.Second, func() { a.notef("Waiting for the worker and the cluster.") }).Stop()
			}
			status, err := volunteer.TellNoting(cmd.Context(), dir, order, func(status volunteer.Status) {
				if order == volunteer.Drain {
					a.noteHalt(status)
				}
			})
			if err != nil {
				return err
			}
			return a.emit(status, func(p *page) { printWorker(p, status) })
		},
	}
}

// noteHalt says why a drain may not end by itself.
func (a *app) noteHalt(status volunteer.Status) {
	if status.Paused {
		a.notef("The worker is paused, so any work in hand waits until you run `capline worker resume`.")
	}
	if status.Resting != "" {
		a.notef("The worker rests, so any work in hand waits until that ends: %s.", status.Resting)
	}
}

func printWorker(p *page, status volunteer.Status) {
	state := string(status.State)
	if status.Paused && status.State != agent.Paused && status.State != volunteer.Left {
		state += ", and paused"
	}
	if status.Placer != "" {
		state += ", connected to " + status.Placer
	}
	p.row("State", state)
	if reason := cmp.Or(status.Resting, status.Trouble); reason != "" {
		p.row("Reason", reason)
	}
	p.row("Machine", fmt.Sprintf("%d of %s", status.Machine, status.Owner))
	p.row("Giving", givingText(status))
	p.row("Contributed", contributionText(status))
	p.row("Folder", status.Dir)
	if status.Unsaved != "" {
		p.row("Not saved", "the settings and totals, so a restart would forget changes to them: "+status.Unsaved)
	}
}

func givingText(status volunteer.Status) string {
	text := words.Count(status.Cores, "core") + " and " + humanize.IBytes(uint64(status.Memory))
	if status.Disk != nil {
		text += ", with " + humanize.IBytes(uint64(*status.Disk)) + " of disk"
	}
	if status.DownloadRate > 0 {
		text += ", downloading at most " + humanize.Bytes(uint64(status.DownloadRate)) + "/s"
	}
	if status.Hours != "" {
		text += ", in the hours " + string(status.Hours)
	}
	return text
}

func contributionText(status volunteer.Status) string {
	t := status.Contributed
	text := fmt.Sprintf("%s and %s on %s of input, in %s of core time",
		words.Count(t.Tasks, "task"), words.Count(t.Combines, "combine"), humanize.Bytes(t.Bytes), words.Span(t.Busy))
	if t.Failures > 0 {
		text += "; " + words.Count(t.Failures, "attempt") + " gave no result"
	}
	return text
}
