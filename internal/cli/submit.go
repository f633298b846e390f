package cli

import (
	"context"
	"fmt"
	"runtime/debug"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/profile"
)

// A submitReport is what submit prints with --json.
type submitReport struct {
	client.JobStatus
	Documents int `json:"documents"`
	// Folder holds the job's secret.
	Folder  string `json:"folder"`
	Resumed bool   `json:"resumed,omitempty"`
}

func (a *app) submitCommand() *cobra.Command {
	var (
		input inputFlags
		terms termsFlags
		wait  bool
	)
	cmd := &cobra.Command{
		Use:   "submit PATH",
		Short: "Seal documents on this machine, upload them and start a job",
		Long: "Seal documents on this machine, upload them and start a job. It prints the job's ID.\n\n" + inputHelp + `

The job's secret and the documents' IDs stay in a folder on this machine. Losing that folder loses the results.
If the upload is interrupted, the same command carries it on. Once it has succeeded, the same command makes
a second job, whose cap is counted apart from the first.`,
		Example: `  capline submit ./mail --name discovery-17
  capline submit export.dat --cap 1% --checks 2 --wait
  capline submit docs.jsonl --function topics.wasm`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx := cmd.Context()
			c, err := a.connect(profile.Customer)
			if err != nil {
				return err
			}
			report, err := a.submit(ctx, c, args[0], input, terms)
			if err != nil {
				return err
			}
			return a.afterSubmit(ctx, c, report, wait)
		},
	}
	cmd.Flags().StringVar(&terms.options.Name, "name", "", "a name for the job, which the operator can see")
	cmd.Flags().BoolVar(&wait, "wait", false, "follow the job until it ends or needs your decision")
	input.addTo(cmd)
	terms.addTo(cmd)
	a.addTokenFlag(cmd)
	return cmd
}

func (a *app) submit(ctx context.Context, c *client.Client, path string, input inputFlags, terms termsFlags) (report submitReport, err error) {
	options, err := terms.jobOptions(ctx)
	if err != nil {
		return report, err
	}
	scanned, err := a.scan(ctx, path, input)
	if err != nil {
		return report, err
	}
	defer func() { _ = scanned.Close() }() // It was only read.
	if err := a.checkPlan(ctx, c, scanned.Groups, options); err != nil {
		return report, err
	}

	in := client.Input{Groups: scanned.Groups, All: scanned.All(ctx), Index: scanned, Fingerprint: scanned.Fingerprint}
	local, resumed, err := a.findOrMakeJob(in, options)
	if err != nil {
		return report, err
	}
	a.notef("The job's secret is in %s\nBack that folder up. Nobody can open the results without it, and losing it loses them.", local.Dir())

	// The heap is large buffers without pointers, so collecting early costs little and saves a third of the memory.
	defer debug.SetGCPercent(debug.SetGCPercent(40))
	progress := a.progressLine()
	status, err := c.Submit(ctx, local, in, func(p client.Progress) {
		progress.showf("Sealing and uploading %s  %s", bar(p.Groups, p.TotalGroups), humanize.Bytes(uint64(p.Bytes)))
	})
	progress.clear()
	switch {
	case err != nil && ctx.Err() != nil:
		err = exitErrorf(exitInterrupted, "interrupted: the same command carries on from here")
	case client.CodeOf(err) == client.Unavailable:
		err = fmt.Errorf("%w\nThe same command carries on from here", err)
	}
	return submitReport{status, scanned.Documents, local.Dir(), resumed}, err
}

// checkPlan says what the cap comes to, and stops a job that would be refused before a secret is made for it.
func (a *app) checkPlan(ctx context.Context, c *client.Client, groups int, options client.JobOptions) error {
	terms, err := options.Terms(groups)
	if err != nil {
		return err
	}
	plan, err := c.Plan(ctx, groups, options)
	if err != nil {
		return err
	}
	report := newPlanReport(terms, plan)
	if plan.Refusal != "" && report.SmallestCap > 0 {
		return exitErrorf(exitHeld, "the job is refused: %s. With today's fleet the smallest cap that works is --cap %s", plan.Refusal, &report.SmallestCap)
	} else if plan.Refusal != "" {
		return exitErrorf(exitHeld, "the job is refused: %s", plan.Refusal)
	}
	a.notef("The cap is %s.", capText(terms))
	a.notePage(report.printVerdict)
	return nil
}

func (a *app) findOrMakeJob(in client.Input, options client.JobOptions) (local *client.Job, resumed bool, err error) {
	root, err := a.jobsRoot()
	if err != nil {
		return nil, false, err
	}
	if local, err = client.FindUnsubmitted(root, in, options); err != nil {
		return nil, false, err
	}
	if local != nil {
		a.notef("Carrying on the interrupted upload of %s.", local)
		return local, true, nil
	}
	local, err = client.NewJob(root, in, options)
	return local, false, err
}

// afterSubmit keeps standard output to the job's ID, or to one JSON object, so that a script can capture it.
func (a *app) afterSubmit(ctx context.Context, c *client.Client, report submitReport, wait bool) error {
	printID := func() error { return a.emit(report, func(p *page) { p.linef("%s", report.ID) }) }
	if !wait {
		a.notef("Submitted. Follow it with `capline status %s --follow`.", words.ShortID(report.ID))
		return printID()
	}
	if !a.json {
		if err := printID(); err != nil {
			return err
		}
	}
	status, waitErr := a.follow(ctx, c, report.ID, nil)
	if waitErr == nil {
		report.JobStatus, waitErr = status, outcome(status)
		a.notePage(a.describe(status, false).print)
	}
	if a.json {
		if err := printID(); err != nil {
			return err
		}
	}
	return waitErr
}
