package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"capline/internal/base/words"
	"capline/internal/worker/agent"
	"capline/internal/worker/volunteer"
)

// workerCommands are a volunteer's.
type workerCommands struct {
	*session
	// successor is the command line that is to run in this one's place, as after an update.
	successor []string
}

func (a *workerCommands) workerCommand() *cobra.Command {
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
It halts its work while other programs want the processor. Ctrl-C gives the work in hand 10 seconds, and stops.`,
		Example: `  capline worker capline-owner-AQx...
  capline worker --cores 4 --memory 8GiB
  capline worker --hours 18:00-08:00 --download-rate 500KB
  capline worker status`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			options.Change, err = chosen.parse(cmd.Flags())
			if err != nil {
				return err
			}
			options.Invitation, err = a.invitation(cmd, args)
			if err != nil {
				return err
			}
			options.Dir, err = a.workerDir(options.Dir)
			if err != nil {
				return err
			}
			if err := checkReleaseKey(cmd.Context(), options.Dir, options.Change); err != nil {
				return err
			}
			options.Program, _ = os.Executable() // Without it only an update fails.
			return a.work(cmd.Context(), options)
		},
	}
	cmd.PersistentFlags().StringVar(&options.Dir, "dir", "", "`folder` for this machine's identity (default: worker, in --home)")
	chosen.declare(cmd.Flags())
	cmd.AddCommand(
		a.orderCommand(&options.Dir, &volunteer.Request{Order: volunteer.Report, Credit: true}, "Show what the worker is doing, and what it has contributed"),
		a.setCommand(&options.Dir),
		a.pauseCommand(&options.Dir),
		a.orderCommand(&options.Dir, &volunteer.Request{Order: volunteer.Resume}, "Carry on after a pause"),
		a.orderCommand(&options.Dir, &volunteer.Request{Order: volunteer.Drain}, "Finish the work in hand, and stop"),
		a.orderCommand(&options.Dir, &volunteer.Request{Order: volunteer.Leave}, "Give back the work in hand, stop, and erase this machine's identity"),
		a.updateCommand(&options.Dir),
		a.workerTrialCommand(&options.Dir),
		a.installCommand(&options.Dir),
		a.uninstallCommand(&options.Dir),
	)
	return cmd
}

func (a *workerCommands) invitation(cmd *cobra.Command, args []string) (string, error) {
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

func (a *workerCommands) workerDir(given string) (string, error) {
	if given != "" {
		return filepath.Abs(given)
	}
	home, err := a.profile()
	return filepath.Join(home.Dir, "worker"), err
}

func (a *workerCommands) work(ctx context.Context, options volunteer.Options) error {
	options.Logger, options.LimitMemory = a.logger(), func(bytes int64) { debug.SetMemoryLimit(bytes) }
	worker, err := volunteer.Start(ctx, options)
	if errors.Is(err, volunteer.ErrInUse) {
		return fmt.Errorf("a worker is already running from %s: see `capline worker status`; `capline worker set` changes its settings", options.Dir)
	} else if err != nil {
		return err
	}
	status := worker.Status()
	go volunteer.PaceCollector(ctx)
	startErr := a.emit(status, func(p *page) {
		p.linef("Working as machine %d of %s, with %s.", status.Machine, status.Owner, givingText(status))
		if status.GPU {
			p.linef("GPU: %s. %s", gpuText(status), untestedGPU)
		}
		if status.Paused {
			p.linef("It is paused until %s.", pauseEndText(status))
		}
		if status.Resting != "" {
			p.linef("It rests for now: %s.", status.Resting)
		}
		p.linef("Ctrl-C stops it. To start it again, `capline worker` needs no invitation.")
	})
	if err = worker.Run(ctx); errors.Is(err, agent.ErrRevoked) {
		return exitError{exitDenied, err}
	} else if errors.Is(err, volunteer.ErrRestart) {
		a.successor = a.restartLine(options)
		return nil
	}
	status = worker.Status()
	return cmp.Or(err, startErr, a.emit(status, func(p *page) { p.linef("Stopped. Contributed so far: %s.", contributionText(status)) }))
}

func (a *workerCommands) setCommand(dir *string) *cobra.Command {
	var chosen chosenSettings
	request := volunteer.Request{Order: volunteer.Set}
	cmd := a.orderCommand(dir, &request, "Change the worker's settings, also while it runs")
	cmd.Example = "  capline worker set --cores 2\n  capline worker set --when-idle --download-rate 500KB"
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) (err error) {
		request.Change, err = chosen.parse(cmd.Flags())
		if err == nil && request.Change == (volunteer.Change{}) {
			return usageErrorf("give a setting to change")
		}
		return err
	}
	chosen.declare(cmd.Flags())
	return cmd
}

func (a *workerCommands) pauseCommand(dir *string) *cobra.Command {
	request := volunteer.Request{Order: volunteer.Pause}
	cmd := a.orderCommand(dir, &request, "Halt the work in hand at once, and take no more until resumed")
	cmd.Example += "\n  capline worker pause --for 2h"
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("for") && request.For <= 0 {
			return usageErrorf("--for must be a time above zero, such as 90m or 2h")
		}
		return nil
	}
	cmd.Flags().DurationVar(&request.For, "for", 0, "`time` after which it resumes by itself, such as 90m or 2h")
	return cmd
}

// orderCommand sends the request as the command's flags have left it.
func (a *workerCommands) orderCommand(dir *string, request *volunteer.Request, short string) *cobra.Command {
	order := request.Order
	return &cobra.Command{
		Use: string(order), Short: short, Example: "  capline worker " + string(order), Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := a.workerDir(*dir)
			if err != nil {
				return err
			}
			if err := checkReleaseKey(cmd.Context(), dir, request.Change); err != nil {
				return err
			}
			if order == volunteer.Drain || order == volunteer.Leave {
				defer time.AfterFunc(2*time.Second, func() { a.notef("Waiting for the worker and the cluster.") }).Stop()
			}
			status, err := volunteer.Tell(cmd.Context(), dir, *request, func(status volunteer.Status) {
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
func (a *workerCommands) noteHalt(status volunteer.Status) {
	if status.Paused {
		a.notef("The worker is paused, so any work in hand waits until %s.", pauseEndText(status))
	}
	if status.Resting != "" {
		a.notef("The worker rests, so any work in hand waits until that ends: %s.", status.Resting)
	}
}

func pauseEndText(status volunteer.Status) string {
	if status.PausedUntil.IsZero() {
		return "you run `capline worker resume`"
	}
	return status.PausedUntil.Local().Format(time.DateTime)
}

func printWorker(p *page, status volunteer.Status) {
	state := string(status.State)
	if status.Paused && status.State != agent.Paused && status.State != volunteer.Left {
		state += ", and paused"
	}
	if !status.PausedUntil.IsZero() && status.State != volunteer.Left {
		state += " until " + pauseEndText(status)
	}
	if status.Placer != "" {
		state += ", connected to " + status.Placer
	}
	p.row("State", state)
	if status.State == volunteer.Outdated {
		p.row("Reason", "the cluster runs a later release, and turns this one away: run `capline worker update`, or install the operator's program by hand")
	} else if reason := cmp.Or(status.Resting, status.Trouble); reason != "" {
		p.row("Reason", reason)
	}
	p.row("Machine", fmt.Sprintf("%d of %s", status.Machine, status.Owner))
	p.row("Giving", givingText(status))
	if status.GPU {
		p.row("GPU", gpuText(status))
		p.row("", untestedGPU)
	}
	if status.YieldedCores > 0 {
		p.row("Yielding", words.Count(status.YieldedCores, "core")+" to other programs")
	}
	if status.StillLow {
		p.row("Priority", "low until the worker is started again, since the system does not let it raise that")
	}
	p.row("Contributed", contributionText(status))
	if w := status.Credited; w != nil {
		p.row("Credited", fmt.Sprintf("%s on %s, by all your machines in jobs that have ended; %s refuted",
			words.Count(w.Results, "agreed result"), words.Count(w.Documents, "document"), words.Number(w.Refuted)))
	}
	printRelease(p, status)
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
	if status.WhenIdle {
		text += ", when nobody has used the machine for " + words.Span(cmp.Or(status.IdleAfter, volunteer.DefaultIdleAfter))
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
