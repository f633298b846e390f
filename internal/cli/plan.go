package cli

import (
	"context"
	"math"
	"time"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/cli/profile"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/customer/submit"
	"capline/internal/proto/job"
)

// A planReport is what plan prints.
type planReport struct {
	Terms client.Terms `json:"terms"`
	client.Plan
	// SmallestCap is the least share with which the owners who are online could run the job, if the one asked for is too small.
	SmallestCap share `json:"smallest_cap,omitempty"`
	// SmallestCapMargin is the --merge-margin that must go with it, if any.
	SmallestCapMargin int `json:"smallest_cap_merge_margin,omitempty"`
	advised           jobtext.Cap
	// Exposure is the most that the cap lets one owner read, if there is an input.
	Exposure *exposure      `json:"exposure,omitempty"`
	Repeats  submit.Repeats `json:"repeats,omitzero"`
	// Seconds is about how long the job would take with the fleet to itself, if its module could be timed.
	Seconds float64 `json:"estimated_seconds,omitempty"`
	// AllRuns weighs the runs that were asked about together.
	AllRuns *job.RunsPlan `json:"all_runs,omitempty"`
}

func (a *inputCommands) planCommand() *cobra.Command {
	var (
		flags          jobFlags
		groups, owners int
		runs           = positive(1)
	)
	cmd := &cobra.Command{
		Use:   "plan [PATH]",
		Short: "Say whether the fleet can run a job under its cap, before anything is uploaded",
		Long:  "Say whether the owners seen in the last day are enough for a job. Only its size and terms are sent.\n\n" + inputHelp,
		Example: `  capline plan ./mail
  capline plan ./mail --runs 5
  capline plan --groups 600000 --cap 0.5% --owners 1000`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if (len(args) == 1) == cmd.Flags().Changed("groups") {
				return usageErrorf("give either a PATH or --groups")
			}
			if cmd.Flags().Changed("owners") && flags.readers.given() {
				return usageErrorf("--owners counts those who may read, and asks no cluster: leave it out, or else --require and --exclude")
			}
			shape, err := flags.shape(cmd.Context())
			if err != nil {
				return err
			}
			shape.Options.Readers, err = a.readers(cmd.Context(), flags.readers)
			if err != nil {
				return err
			}
			var arranged *submit.Arrangement
			if len(args) == 1 {
				in, err := a.scan(cmd.Context(), args[0], flags.input)
				if err != nil {
					return err
				}
				defer func() { _ = in.Close() }() // It was only read.
				n := &narrator{session: a.session, in: in}
				if arranged, err = shape.Arrange(cmd.Context(), in, make([]sent.Fate, in.Documents), n.tellArranging); err != nil {
					return n.explain(cmd.Context(), err)
				}
				groups = arranged.Sent.Groups
			}
			if !cmd.Flags().Changed("owners") {
				return a.plan(cmd.Context(), shape.Options, groups, arranged, int(runs), nil)
			}
			return a.plan(cmd.Context(), shape.Options, groups, arranged, int(runs), &owners)
		},
	}
	cmd.Flags().IntVar(&groups, "groups", 0, "plan for this many groups, in place of a PATH")
	cmd.Flags().IntVar(&owners, "owners", 0, "plan for this many owners, with no cluster")
	cmd.Flags().Var(&runs, "runs", "plan for this many whole runs of the documents, which share their cap")
	flags.addTo(cmd)
	a.addTokenFlag(cmd)
	return cmd
}

func (a *inputCommands) plan(ctx context.Context, options jobdir.Options, groups int, arranged *submit.Arrangement, runs int, owners *int) error {
	terms, err := options.Terms(groups)
	if err != nil {
		return err
	}
	var bytes int64
	if arranged != nil {
		bytes = arranged.Bytes()
	}
	var plan client.Plan
	if owners != nil {
		plan = terms.Plan(max(0, *owners))
	} else if c, err := a.connect(profile.Customer, profile.Operator); err != nil {
		return err
	} else if plan, err = c.PlanSized(ctx, groups, bytes, options); err != nil {
		return err
	}
	report := newPlanReport(ctx, terms, plan, arranged)
	if plan.Refusal == "" {
		report.AllRuns = new(terms.PlanRuns(runs, plan.Owners))
	}
	if arranged != nil && plan.Cores > 0 {
		group, err := arranged.TimeGroup(ctx)
		if err != nil {
			return err
		}
		report.Seconds = group.Seconds() * (1 + float64(terms.Quorum())*float64(groups)/float64(plan.Cores))
	}
	if err := a.emit(report, report.print); err != nil {
		return err
	}
	switch {
	case plan.Refusal != "":
		return exitErrorf(exitHeld, "the job would be refused")
	case plan.OwnersMissing > 0:
		return exitErrorf(exitHeld, "the job would be held")
	case report.AllRuns.OwnersMissing > 0:
		return exitErrorf(exitHeld, "a rerun could be held")
	}
	return nil
}

// newPlanReport takes nil for a plan that has no input.
func newPlanReport(ctx context.Context, terms client.Terms, plan client.Plan, arranged *submit.Arrangement) planReport {
	r := planReport{Terms: terms, Plan: plan, advised: jobtext.SmallestCapOfGroups(terms, plan)}
	if arranged != nil {
		r.Exposure, r.Repeats = worstExposure(jobdir.SizesOf(arranged.Sent), terms.Cap), arranged.Repeats
		r.advised = smallestCap(ctx, arranged, terms, plan)
	}
	r.SmallestCap = share(r.advised.Share)
	if r.advised.NoMargin {
		r.SmallestCapMargin = 1
	}
	return r
}

func (r planReport) print(p *page) {
	t := r.Terms
	p.row("Cap", capText(t))
	if r.Exposure != nil {
		p.row("Exposure", "at most "+r.Exposure.String())
	}
	if r.Refusal == "" {
		p.row("Reads", words.Number(r.Reads)+", by "+words.Count(t.ReadsPerGroup(), "different owner")+" for each group")
		p.row("Owners", words.Number(r.Owners)+"; the job takes at least "+words.Number(r.OwnersNeeded))
	}
	if r.Seconds > 0 {
		p.row("Time", r.timeText())
	}
	if r.GPUs > 0 {
		p.row("GPUs", words.Number(r.GPUs)+" online. No time here counts them, since their speed shows only once they work")
	}
	r.printVerdict(p)
	if r.AllRuns != nil {
		printRuns(p, *r.AllRuns)
	}
}

func (r planReport) timeText() string {
	text := "about " + words.Span(time.Duration(math.Ceil(r.Seconds))*time.Second) + " on " + words.Count(r.Cores, "core") + ", if they are free and like this machine's"
	const bytesPerSecond = 100e6 / 8
	if fetch := time.Duration(r.Terms.Function.Data.Bytes/bytesPerSecond) * time.Second; fetch > 0 {
		text += ". Those that lack the data first fetch it, in " + words.Span(fetch) + " at 100 Mbit/s"
	}
	return text
}

func (r planReport) printVerdict(p *page) {
	switch {
	case r.Refusal != "":
		p.linef("No fleet could run this job: %s.", r.Refusal)
	case r.OwnersMissing > 0:
		p.linef("The fleet is %s short. The job is held, with nothing dealt, until they join.", words.Count(r.OwnersMissing, "owner"))
	case !r.Terms.RunsNow(r.Owners, r.OwnersOffline):
		p.linef("The fleet is enough only with owners who are offline now, %s of its %s. An owner is dealt up to %s, and the job then waits for those.",
			words.Number(r.OwnersOffline), words.Number(r.Owners), words.Count(r.Limit, "group"))
	case r.Limit > r.Terms.FirstLimit():
		p.linef("The fleet is enough if an owner is dealt up to %s. That is more than half the cap, so a later merge could show one to be over it.", words.Count(r.Limit, "group"))
		if r.OwnersForMargin > 0 {
			p.linef("Keeping to half the cap takes %s. With --merge-margin 2 the job waits for them.", words.Count(r.OwnersForMargin, "owner"))
		}
	default:
		p.linef("The fleet is enough. An owner is dealt at most %s%s.", words.Count(r.Limit, "group"), r.riseText())
	}
	if r.OwnersOutdated > 0 {
		p.linef("That leaves out %s whose workers are of an earlier release, and are turned away until they upgrade.", words.Count(r.OwnersOutdated, "owner"))
	}
	printLending(p, r.Lending)
	for _, advice := range jobtext.OtherTerms(r.Terms, r.Plan, r.advised) {
		p.linef("%s", advice)
	}
	if r.Exposure != nil && r.Terms.Function.IsBuiltIn() {
		printStandIn(p)
	}
}

func printLending(p *page, l job.Lending) {
	if l.OwnersShutOut > 0 {
		p.linef("That leaves out %s whom the job excludes, or who lack a tag that it requires. The operator gives tags.", words.Count(l.OwnersShutOut, "owner"))
	}
	if l.OwnersTooSmall > 0 {
		p.linef("That leaves out %s whose machines lend too little memory for the function and a group.", words.Count(l.OwnersTooSmall, "owner"))
	}
	if l.OwnersUntried > 0 {
		p.linef("It counts on %s whose machines have yet to show that they lend enough memory.", words.Count(l.OwnersUntried, "owner"))
	}
}

func (r planReport) riseText() string {
	if r.Limit < r.Terms.HighestLimit() {
		return ", which rises toward the cap only as far as finishing needs"
	}
	return ""
}

// capText writes "3,000 of 600,000 groups (0.5%) for any one owner".
func capText(t client.Terms) string {
	return words.Number(t.Cap) + " of " + words.Count(t.Groups, "group") + " (" + words.Percent(t.Cap, t.Groups) + ") for any one owner"
}
