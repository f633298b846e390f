package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/cli/profile"
	"capline/internal/proto/api"
)

func (a *accountCommands) mergeCommand() *cobra.Command {
	var (
		names  nameFlags
		dryRun bool
	)
	cmd := &cobra.Command{
		Use:   "merge NAME NAME...",
		Short: "Declare enrollments to be one owner, for good",
		Long: `Declare enrollments to be one owner. This cannot be undone, so look first with --dry-run.

In every job, their exposure becomes the union of what they have read. A job in which that is over the cap is held,
and its customer is told. Work on which they checked each other is checked again.
The owner is excluded from a job if any of them is, and has a tag only if all do. What it has read of such a job is reported too.
The merge is pending until every shard has applied it and the blob store has it, and is then acknowledged.`,
		Example: `  capline owners merge alice alice-lab --dry-run
  capline owners merge alice alice-lab`,
		RunE: func(cmd *cobra.Command, args []string) error {
			all, err := names.read(args)
			if err != nil {
				return err
			}
			if len(all) < 2 {
				return usageErrorf("a merge takes at least two names")
			}
			return a.merge(cmd.Context(), api.MergeRequest{Names: all, DryRun: dryRun})
		},
	}
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "show what the merge would do to each job, and change nothing")
	names.addTo(cmd)
	return cmd
}

func (a *accountCommands) merge(ctx context.Context, request api.MergeRequest) error {
	c, err := a.connect(profile.Operator)
	if err != nil {
		return err
	}
	if request.DryRun {
		preview, err := c.PreviewMerge(ctx, request.Names...)
		if err != nil {
			return err
		}
		return a.emit(preview, func(p *page) { printMergePreview(p, preview) })
	}
	waiting, cancel := context.WithTimeout(ctx, max(a.patience, defaultPatience))
	defer cancel()
	// An error beside a reply only ends the wait: the merge is recorded.
	reply, err := c.Merge(waiting, request.Names...)
	if len(reply.Names) == 0 {
		return err
	}
	err = a.emit(reply, func(p *page) {
		p.linef("Merge %s: %s are one owner.", mergeState(reply.Acknowledged), strings.Join(reply.Names, ", "))
	})
	const next = "see `capline cluster status` and `capline owners merges`"
	switch {
	case err != nil || reply.Acknowledged:
		return err
	case reply.Unsaved && len(reply.Pending) == 0:
		return exitErrorf(exitUnreachable, "every shard obeys the merge, but a restore would forget it until the blob store is back: %s", next)
	}
	return exitErrorf(exitUnreachable, "shards %s have not applied the merge yet, and will when they are back: %s", words.List(reply.Pending), next)
}

func mergeState(acknowledged bool) string {
	if acknowledged {
		return "acknowledged"
	}
	return "pending"
}

func printMergePreview(p *page, reply api.MergeReply) {
	p.linef("Dry run: %s would be one owner. Nothing has changed.", strings.Join(reply.Names, ", "))
	if len(reply.Effects) == 0 {
		p.linef("They have read nothing of any job.")
		return
	}
	p.row("JOB", "CUSTOMER", "STATE", "WOULD HAVE READ", "CAP", "DEPENDENT TASKS", "OUTCOME")
	for _, e := range reply.Effects {
		outcome := "within the cap"
		switch {
		case e.Problem != "":
			outcome = "unknown: " + e.Problem
		case e.Exposure > e.Cap && e.Holds && !e.Forbidden:
			outcome = "OVER THE CAP: the job would be held"
		case e.Exposure > e.Cap:
			outcome = "OVER THE CAP: reported to the customer"
		case e.CapSoFar != nil && e.Exposure > *e.CapSoFar:
			outcome = "OVER THE CAP if the upload goes no further: its share of what has arrived is " + words.Number(*e.CapSoFar)
		case e.Partial:
			outcome = "unknown: part of the record is lost, as in a restore, so they may be over the cap"
		}
		if e.Forbidden && e.Problem == "" {
			outcome = "FORBIDDEN READER: excluded or without a tag, which is reported to the customer; " + outcome
			if e.Holds {
				outcome += "; the job would be held"
			}
		}
		read := words.Number(e.Exposure)
		if e.Partial {
			read = "at least " + read
		}
		p.row(words.ShortID(e.Job), e.Customer, e.State, read, words.Number(e.Cap), words.Number(e.Dependent), outcome)
	}
}

func (a *accountCommands) mergesCommand() *cobra.Command {
	return &cobra.Command{
		Use: "merges", Short: "List merges, pending and acknowledged", Example: "  capline owners merges", Args: cobra.NoArgs,
		RunE: operatorQuery(a.session, api.Merges, func(p *page, list api.MergeList) {
			if len(list.Merges) == 0 {
				p.linef("No enrollments have been merged.")
			}
			for _, merge := range list.Merges {
				p.row(mergeState(merge.Acknowledged), strings.Join(merge.Names, ", "))
			}
		}),
	}
}

func (a *accountCommands) hintsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "hints",
		Short: "Show signs that two enrollments may be one owner",
		Long: `Show shared addresses and cloned identities. A hint never merges anything: strangers can share an address.
Ask the owners, and then use "capline owners merge".`,
		Example: "  capline owners hints",
		Args:    cobra.NoArgs,
		RunE: operatorQuery(a.session, api.Hints, func(p *page, list api.HintList) {
			for _, line := range jobtext.Hints(list) {
				p.linef("%s", line)
			}
		}),
	}
}

// operatorQuery is the body of a command that makes one call and prints the reply.
func operatorQuery[R any](a *session, method api.Method[api.None, R], text func(*page, R)) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error {
		caller, err := a.caller(profile.Operator)
		if err != nil {
			return err
		}
		reply, err := method.Call(cmd.Context(), caller, api.None{})
		if err != nil {
			return err
		}
		return a.emit(reply, func(p *page) { text(p, reply) })
	}
}
