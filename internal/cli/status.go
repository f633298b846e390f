package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/proto/job"
)

// statusCommands show and follow jobs and matters.
type statusCommands struct{ *jobFolders }

func (a *statusCommands) statusCommand() *cobra.Command {
	var (
		view         viewpoint
		follow       waitFlag
		exposed, why bool
	)
	cmd := &cobra.Command{
		Use:   "status JOB",
		Short: "Show a job's progress, exposure and holds",
		Long: "Show a job's progress, the largest owner's exposure against the cap, and anything that holds the job.\n" + matterHelp + `

With --follow the exit code tells how the job came out, and --json prints a line for each change.`,
		Example: `  capline status 3fa9
  capline status discovery-17 --follow
  capline status 3fa9 --why
  capline status 3fa9 --exposed`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx := cmd.Context()
			c, id, m, err := a.connectToJobOrMatter(ctx, args[0], view.roles()...)
			switch {
			case err != nil:
				return err
			case m != nil && (why || exposed):
				return usageErrorf("--why and --exposed take one batch's job, which `capline status` lists for the matter")
			case m != nil && follow.on:
				return a.followMatter(ctx, c, m, follow)
			case m != nil:
				return a.showMatter(m)
			case follow.on:
				return a.followStatus(ctx, c, id, follow, exposed)
			}
			status, err := c.Status(ctx, id)
			if err != nil {
				return err
			}
			if why && !a.json && status.Bounds != nil {
				return a.emit(status, func(p *page) { printWhy(p, status) })
			}
			return a.showStatusWithRows(ctx, c, status, exposed)
		},
	}
	follow.addTo(cmd, "follow", "f", "follow the job until it ends or needs your decision")
	cmd.Flags().BoolVar(&why, "why", false, "say what bounds the speed of a running job, in numbers (--json always does)")
	cmd.MarkFlagsMutuallyExclusive("follow", "why")
	cmd.Flags().BoolVar(&exposed, "exposed", false, "list every group and document that an owner over the cap has read (--json always does)")
	view.addTo(cmd)
	a.addTokenFlag(cmd)
	return cmd
}

func printWhy(p *page, status client.JobStatus) {
	p.row("Job", words.ShortID(status.ID)+", "+jobtext.Done(status.Status)+" done")
	for _, figure := range jobtext.Bounds(status.Status) {
		p.row(figure.Name, figure.Text)
	}
}

func (a *statusCommands) showStatus(status client.JobStatus, everything bool) error {
	report := a.describe(status, everything)
	return a.emit(report, report.print)
}

func (a *statusCommands) showStatusWithRows(ctx context.Context, c *client.Client, status client.JobStatus, everything bool) error {
	if len(status.Overruns) > 0 { // It names the documents that were exposed.
		a.fetchFolder(ctx, c, status.ID)
	}
	report := a.describe(status, everything)
	report.Rows = a.rowsOf(ctx, c, status)
	return a.emit(report, report.print)
}

func (a *statusCommands) followStatus(ctx context.Context, c *client.Client, id client.JobID, limit waitFlag, exposed bool) error {
	waiting, stop := limit.within(ctx)
	defer stop()
	var onChange func(client.JobStatus) error
	if a.json {
		onChange = func(status client.JobStatus) error { return a.showStatusWithRows(ctx, c, status, exposed) }
	}
	status, err := a.follow(waiting, c, id, onChange)
	if err == nil && !a.json {
		err = a.showStatusWithRows(ctx, c, status, exposed)
	}
	if err != nil {
		return err
	}
	return a.outcomeHere(ctx, c, status)
}

// follow shows a job's progress until it ends or needs its customer. Once the cluster has answered,
// it waits out any outage, as the job does. onChange may be nil.
func (a *statusCommands) follow(ctx context.Context, c *client.Client, id client.JobID, onChange func(client.JobStatus) error) (last client.JobStatus, err error) {
	progress := a.progressLine()
	defer progress.clear()
	for {
		var status client.JobStatus
		for status, err = range c.Follow(ctx, id) {
			if err != nil {
				break
			}
			if onChange != nil && !reflect.DeepEqual(withoutPace(status), withoutPace(last)) {
				if err := onChange(status); err != nil {
					return status, err
				}
			}
			if status.State.Ended() || needsCustomer(status) {
				return status, nil
			}
			a.showProgress(progress, last, status)
			last = status
		}
		if errors.Is(context.Cause(ctx), errWaitedEnough) {
			return last, exitErrorf(exitTimeLimit, "%w; the job goes on: see `capline status %s`", errWaitedEnough, words.ShortID(id))
		} else if ctx.Err() != nil {
			return last, exitErrorf(exitInterrupted, "stopped following; the job goes on: see `capline status %s`", words.ShortID(id))
		}
		if client.CodeOf(err) != client.Unavailable || last.State == "" {
			return last, err
		}
		progress.showf("Still trying: %v", err)
		time.Sleep(time.Second) // With no patience, the next call would fail at once.
	}
}

// withoutPace leaves out what changes with time alone.
func withoutPace(s client.JobStatus) client.JobStatus {
	s.Rate, s.SecondsLeft, s.Bounds = 0, 0, nil
	return s
}

func (a *statusCommands) showProgress(progress *progressLine, last, now client.JobStatus) {
	if now.Hold != last.Hold && now.Hold != "" {
		progress.clear()
		a.notef("Held: %s. The job goes on by itself when the owners appear.", now.Reason)
	}
	if now.Lifted && !last.Lifted {
		progress.clear()
		a.notef("The limit is lifted above half the cap, to %s, because the job cannot finish otherwise.", words.Count(now.Limit, "group"))
	}
	switch {
	case now.State == client.Held:
		progress.showf("Waiting for %s", words.Count(now.OwnersMissing, "more owner"))
	case now.Accepted+now.Failed == groupsToRun(now):
		progress.showf("Combining: %s accepted  %s", words.Count(now.CombinesAccepted, "combine"), now.Reason)
	default:
		progress.showf("%s  %s of %s  %s", bar(now.Accepted, groupsToRun(now)), words.Number(now.Accepted), words.Count(groupsToRun(now), "group"), outlook(now))
	}
}

// outlook puts first what matters most, since a narrow terminal cuts the line short.
func outlook(s client.JobStatus) string {
	parts := []string{cmp.Or(s.Reason, jobtext.Pace(s.Status))}
	if s.Parked > 0 {
		parts = append(parts, words.Number(s.Parked)+" parked")
	}
	if s.Stored < s.Terms.Groups && s.Rerun == nil {
		parts = append(parts, words.Percent(s.Stored, s.Terms.Groups)+" uploaded")
	}
	parts = append(parts, fmt.Sprintf("largest exposure %s of %s", words.Number(s.LargestExposure), words.Number(s.CapInForce())))
	return strings.TrimSpace(strings.Join(parts, "  "))
}

func groupsToRun(s client.JobStatus) uint32 { return jobtext.GroupsToRun(s.Status) }

func needsCustomer(status client.JobStatus) bool {
	return status.State == client.Held && status.Hold != job.HoldOwners
}

func (a *statusCommands) jobsCommand() *cobra.Command {
	var view viewpoint
	cmd := &cobra.Command{
		Use:     "jobs",
		Short:   "List jobs, oldest first",
		Example: "  capline jobs\n  capline jobs --operator --json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.connect(view.roles()...)
			if err != nil {
				return err
			}
			jobs, err := c.Jobs(cmd.Context())
			if err != nil {
				return err
			}
			return a.emit(map[string]any{"jobs": jobs}, func(p *page) { printJobs(p, jobs) })
		},
	}
	view.addTo(cmd)
	a.addTokenFlag(cmd)
	return cmd
}

func printJobs(p *page, jobs []client.JobStatus) {
	if len(jobs) == 0 {
		p.linef("There are no jobs. Start one with `capline submit PATH`.")
		return
	}
	p.row("JOB", "CUSTOMER", "STATE", "GROUPS", "DONE", "EXPOSURE/CAP", "SUBMITTED", "NAME")
	for _, j := range jobs {
		if j.Problem != "" {
			p.row(words.ShortID(j.ID), j.Customer, "unknown", "", "", "", "", j.Name+" ("+j.Problem+")")
			continue
		}
		p.row(words.ShortID(j.ID), j.Customer, stateText(j), words.Number(groupsToRun(j)), jobtext.Done(j.Status), exposureText(j), words.Ago(j.OpenedMs), j.Name)
	}
}

func exposureText(j client.JobStatus) string {
	text := fmt.Sprintf("%s/%s", words.Number(j.LargestExposure), words.Number(j.CapInForce()))
	if j.ExposureIncomplete {
		text = "at least " + text
	}
	if j.IsOverCap() {
		text += " OVER"
	}
	return text
}
