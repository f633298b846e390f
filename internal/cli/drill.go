package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"capline/internal/base/terminal"
	"capline/internal/base/words"
	"capline/internal/cli/profile"
	"capline/internal/lab/drill"
	"capline/internal/lab/drill/fleet"
	"capline/internal/lab/drill/scenario"
	"capline/internal/lab/drill/timeline"
	"capline/internal/proto/api"
)

func (a *labCommands) drillCommand() *cobra.Command {
	var options drill.Options
	var attach bool
	cmd := &cobra.Command{
		Use:   "drill FILE --out DIR",
		Short: "Run a fleet, jobs and faults against real servers, and check every promise",
		Long: `Run a drill file: start a cluster and a simulated fleet, submit the jobs, make the faults, and check every
promise against what machines and customers saw. It exits 0 only if all of them held. See docs/testing.md.`,
		Example: `  capline drill drills/smoke.json --out /tmp/smoke --csv
  capline drill big.json --out out --attach --listen 10.0.0.1:7700 --slices 100`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cast, err := readDrill(args[0])
			if err != nil {
				return err
			}
			if err := a.completeDrill(&options, attach); err != nil {
				return err
			}
			summary, err := drill.Run(cmd.Context(), cast, options)
			if summary == nil {
				return exitError{exitUsage, err}
			}
			if err == nil {
				err = a.emit(summary, func(p *page) { printDrill(p, summary) })
			}
			if err == nil && !summary.Passed {
				return exitErrorf(exitFailed, "the drill failed; its summary and the servers' logs are in %s", options.Out)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Out, "out", "", "the `folder` for the summary and the logs; an earlier drill's output there is replaced")
	flags.BoolVar(&options.CSV, "csv", false, "also write every key, report, read and merge as CSV")
	flags.BoolVar(&options.Keep, "keep", false, "keep the servers' data folders and the blobs")
	flags.StringVar(&options.Stage.Blobs, "blobs", "", "the blob store's `URL` (default: a folder)")
	flags.StringVar(&options.Stage.Witness, "witness", "", "the witness's `URL` (default: none, unless the drill asks for one)")
	flags.BoolVar(&attach, "attach", false, "use the running cluster of the operator's token, and start no servers")
	flags.StringVar(&options.Stage.Listen, "listen", "", "with --attach, the `address` at which slices on other hosts join")
	flags.IntVar(&options.Stage.Subfleets, "slices", 0, "how many slices will join at --listen")
	cmd.MarkFlagsRequiredTogether("listen", "slices")
	cmd.MarkFlagsMutuallyExclusive("attach", "blobs")
	cmd.MarkFlagsMutuallyExclusive("attach", "witness")
	a.addTokenFlag(cmd)
	cmd.AddCommand(a.drillSliceCommand(), a.drillRandomCommand())
	return cmd
}

func readDrill(path string) (*scenario.Cast, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, exitError{exitUsage, err}
	}
	var cast *scenario.Cast
	file, err := scenario.Parse(data)
	if err == nil {
		cast, err = file.Draw()
	}
	if err != nil {
		return nil, usageErrorf("%s: %w", path, err)
	}
	return cast, nil
}

func (a *labCommands) completeDrill(options *drill.Options, attach bool) (err error) {
	options.Log, options.Stage.Secret = terminalSafe{a.stderr}, os.Getenv(fleet.SecretVariable)
	options.Stage.Patience = max(a.patience, api.DefaultPatience)
	switch remote := options.Stage.Listen != ""; {
	case options.Out == "":
		return usageErrorf("name a folder for the output with --out")
	case remote && (!attach || options.Stage.Subfleets < 1):
		return usageErrorf("--listen needs --attach, since other hosts cannot reach a local cluster, and --slices of at least 1")
	case remote && options.Stage.Secret == "":
		return usageErrorf("set %s to the same secret word here and for every slice", fleet.SecretVariable)
	case attach:
		token, err := a.findToken(profile.Operator)
		if err != nil {
			return err
		}
		options.Stage.Attach = token.Encode()
	}
	options.Out, err = filepath.Abs(options.Out)
	return err
}

func printDrill(p *page, s *drill.Summary) {
	if s.Grants > 0 {
		p.row("time", fmt.Sprintf("%.1f s, where the ideal is %.1f s and the floor %.1f s; cores were %.0f%% busy", s.Seconds, s.IdealSeconds, s.FloorSeconds, 100*s.BusyShare))
		p.row("grants", fmt.Sprintf("%s, or %s a second", words.Number(s.Grants), words.Number(int64(float64(s.Grants)/s.Seconds))))
		p.row("waits", fmt.Sprintf("%.1f ms at the median, %.1f ms at p99; the longest stall was %.2f s", s.GrantWaitP50Ms, s.GrantWaitP99Ms, s.LongestStall))
		printTimeline(p, s.Timeline)
	}
	if s.StoredBytes > 0 && s.StoreReads != nil {
		p.row("blob store", fmt.Sprintf("holds %.0f%% of the input's size, and served that %.2f times in %s requests",
			100*float64(s.StoredBytes)/float64(max(1, s.InputBytes)), float64(*s.StoreReadBytes)/float64(s.StoredBytes), words.Number(*s.StoreReads)))
	}
	if s.Grants > 0 && s.ServerCPUSeconds > 0 {
		p.row("CPU a grant", fmt.Sprintf("%.1f µs at ledgers, %.1f µs at placers, %.1f µs in the fleet", perGrant(s, s.Ledgers), perGrant(s, s.Placers), perGrant(s, s.Fleet)))
		p.row("peak memory", fmt.Sprintf("%d MiB a ledger, %d MiB a placer without the packs that it maps", s.Ledgers.PeakMiB, s.Placers.PeakPrivateMiB))
	}
	for _, finding := range s.Broken {
		for line := range strings.Lines("BROKEN " + finding) {
			p.linef("%s", strings.TrimSuffix(line, "\n"))
		}
	}
	if s.Passed {
		p.linef("Passed: every promise held for %s.", words.Count(len(s.Jobs), "job"))
	}
}

func printTimeline(p *page, t timeline.Report) {
	for _, phase := range t.Phases {
		p.row(phase.Name, fmt.Sprintf("half of the machines by %.1f s, 90%% by %.1f s, all by %.1f s", phase.Half, phase.Ninety, phase.Last))
	}
	shares := func(name string, shares []timeline.Share) {
		var parts []string
		for _, part := range shares {
			parts = append(parts, fmt.Sprintf("%.1f%% %s", 100*part.Share, part.Name))
		}
		if len(parts) > 0 {
			p.row(name, strings.Join(parts, ", "))
		}
	}
	shares("until 90%", t.Before)
	shares("from then on", t.After)
	shares("last tenth", t.LastTenth)
	shares("last 1%", t.LastHundredth)
	if t.Needed > 0 {
		p.row("needed", fmt.Sprintf("%.0f%% of the computing", 100*t.Needed))
	}
}

func perGrant(s *drill.Summary, role drill.Role) float64 {
	return role.CPUSeconds * 1e6 / float64(s.Grants)
}

// subfleetGCPercent trades memory for CPU, which a subfleet shares with the servers that it measures.
const subfleetGCPercent = 200

func (a *labCommands) drillSliceCommand() *cobra.Command {
	var addr string
	cmd := &cobra.Command{
		Use:     "slice --join ADDR",
		Short:   "Run part of a drill's fleet on this host",
		Long:    "Run part of a drill's fleet on this host, until the drill ends. " + fleet.SecretVariable + " must hold the drill's secret.",
		Example: "  " + fleet.SecretVariable + "=word capline drill slice --join 10.0.0.1:7700",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			secret := os.Getenv(fleet.SecretVariable)
			if addr == "" || secret == "" {
				return usageErrorf("give the drill's address with --join, and its secret in %s", fleet.SecretVariable)
			}
			debug.SetGCPercent(subfleetGCPercent)
			return fleet.Join(cmd.Context(), addr, secret)
		},
	}
	cmd.Flags().StringVar(&addr, "join", "", "the `address` that the drill was given with --listen")
	return cmd
}

func (a *labCommands) drillRandomCommand() *cobra.Command {
	var seed int64
	var replicas int
	cmd := &cobra.Command{
		Use:     "random",
		Short:   "Print a drill file with a random schedule of faults",
		Example: "  capline drill random --seed 7 --replicas 5 > seven.json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if replicas != 3 && replicas != 5 {
				return usageErrorf("--replicas must be 3 or 5")
			}
			return terminal.WriteJSON(a.stdout, scenario.Random(seed, replicas))
		},
	}
	cmd.Flags().Int64Var(&seed, "seed", 1, "the same seed gives the same file")
	cmd.Flags().IntVar(&replicas, "replicas", 3, "3 or 5")
	return cmd
}
