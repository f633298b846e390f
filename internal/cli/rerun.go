package cli

import (
	"cmp"
	"context"
	"errors"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/profile"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
	"capline/internal/customer/submit"
	"capline/internal/inference/shipped"
)

// sharedFamilies is the only answer to --joined-families that suits groups which were made without asking.
const sharedFamilies = "shared"

type rerunFlags struct {
	joinedFamilies             string
	options                    submit.RerunOptions
	run                        functionFlags
	builtIn, noCombine, dryRun bool
	readers                    readersFlags
	wait                       waitFlag
	sameMatters, otherMatters  []string
	given                      func(flag string) bool
}

func (a *submitCommands) rerunCommand() *cobra.Command {
	var flags rerunFlags
	cmd := &cobra.Command{
		Use:   "rerun JOB",
		Short: "Run a job's documents again under the same cap, with no upload",
		Long: `Run a job's sealed documents again, as a job that shares their cap: what an owner read in any run counts in all.
It prints the rerun's ID. Documents have one run at a time. The same command again returns the run that exists.

The function and the terms are JOB's, but for those that you give. With --failed, only the groups that lack a sound
label are run, and the rerun's results include JOB's for the rest.
It keeps every --require and --exclude of the runs before it, and takes further ones.
` + matterHelp,
		Example: `  capline rerun mail --function second.wasm --name mail-2 --wait
  capline rerun mail --params better-prompt.json
  capline rerun mail --dry-run
  capline rerun mail-2 --failed --function mended.wasm
  capline rerun mail-2 --failed --function-memory 1024`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, id, m, err := a.connectToJobOrMatter(cmd.Context(), args[0], profile.Customer)
			if err != nil {
				return err
			}
			flags.given = cmd.Flags().Changed
			flags.options.Readers, err = a.readers(cmd.Context(), flags.readers)
			if err != nil {
				return err
			}
			if err := a.chooseMatters(cmd.Context(), c, &flags); err != nil {
				return err
			}
			if m != nil {
				return a.rerunMatter(cmd.Context(), c, m, flags)
			} else if flags.dryRun {
				return a.planRerun(cmd.Context(), c, id, flags)
			}
			report, err := a.rerun(cmd.Context(), c, id, flags)
			if errors.Is(err, results.ErrNothingFailed) {
				return a.printNothingRun(report, flags.wait)
			} else if err != nil {
				return err
			}
			return a.afterSubmit(cmd.Context(), c, report, flags.wait)
		},
	}
	set, o := cmd.Flags(), &flags.options
	set.StringVar(&o.Name, "name", "", "a name for the rerun, which the operator can see")
	set.BoolVar(&o.Failed, "failed", false, "run only the groups with a document whose label is missing or in doubt")
	set.BoolVar(&o.NoFamilies, "no-families", false, "no unread column of the input holds families, so a function that sees a whole group may run on the job's groups")
	set.StringVar(&flags.joinedFamilies, "joined-families", "", "shared, if a family's name means the same in all files of the input")
	set.StringArrayVar(&flags.otherMatters, "other-matter", nil, "say that the job with this `ID` has other documents under the same IDs or names of families; may be repeated, or be \"all\"")
	set.StringArrayVar(&flags.sameMatters, "same-matter", nil, "say that the job with this `ID` is a batch of the same matter; may be repeated")
	set.BoolVar(&flags.builtIn, "built-in", false, "run the built-in classifier")
	set.Var((*positive)(&o.Checks), "checks", "further owners who must agree with each result")
	set.Var((*positive)(&o.MergeMargin), "merge-margin", "deal an owner at most 1/`k` of the cap, strictly")
	set.BoolVar(&flags.noCombine, "no-combine", false, "sum the results up on this machine, which halves what volunteers read")
	set.Float64Var(&o.Weight, "weight", 0, "the job's share of the fleet, relative to your other jobs")
	flags.wait.addTo(cmd, "wait", "", "follow the job until it ends or needs your decision")
	set.BoolVar(&flags.dryRun, "dry-run", false, "only say whether the owners have room for it")
	flags.run.addTo(cmd)
	flags.readers.addTo(cmd)
	cmd.MarkFlagsMutuallyExclusive("dry-run", "wait")
	cmd.MarkFlagsMutuallyExclusive("function", "built-in", "model")
	cmd.MarkFlagsMutuallyExclusive("params", "built-in")
	cmd.MarkFlagsMutuallyExclusive("data", "built-in")
	a.addTokenFlag(cmd)
	return cmd
}

func (a *submitCommands) chooseMatters(ctx context.Context, c *client.Client, flags *rerunFlags) error {
	if len(flags.sameMatters)+len(flags.otherMatters) == 0 {
		return nil
	}
	root, err := a.jobsRoot()
	if err != nil {
		return err
	}
	book, err := c.Engine().OpenBook(ctx, root)
	if err != nil {
		return err
	}
	flags.options.SameMatters, err = jobChooser("--same-matter", flags.sameMatters)(book.Jobs())
	if err != nil {
		return err
	}
	flags.options.OtherMatters, err = otherMatterChooser(flags.otherMatters)(book.Jobs())
	return err
}

func (a *submitCommands) rerun(ctx context.Context, c *client.Client, id client.JobID, flags rerunFlags) (report submitReport, err error) {
	report.JobStatus, err = c.Status(ctx, id)
	if err != nil {
		return report, err
	}
	local, err := a.fetchJob(ctx, c, id)
	if err != nil {
		return report, err
	}
	options, err := flags.optionsFor(ctx, local)
	if err != nil {
		return report, err
	}
	rerun, err := c.Engine().Rerun(ctx, local, options)
	switch {
	case errors.Is(err, results.ErrNothingFailed):
		a.notef("Nothing was run: in job %s, %v.", words.ShortID(id), err)
		report.Folder, report.Existing = local.Dir(), true
		return report, err
	case err != nil:
		return report, err
	case rerun.Existing:
		a.notef("This is job %s already, so nothing more is run.", words.ShortID(rerun.Job.ID()))
	default:
		a.notef("This is run %d of these documents. Over all of them the cap is %s.", rerun.Status.Rerun.Earlier+1, capText(rerun.Status.Terms))
		if len(options.Params) > 0 {
			a.noteOutdatedLists()
		}
		if flags.readers.given() {
			a.notef("Owners whom only this run keeps out may have read part of an earlier one, which `capline given` shows.")
		}
		a.noteSafekeeping(rerun.Job, "The rerun's secret is in "+rerun.Job.Dir()+"\nBack that folder up, with those of the earlier runs.")
	}
	return submitReport{JobStatus: rerun.Status, Folder: rerun.Job.Dir(), Existing: rerun.Existing}, nil
}

// printNothingRun has no job to wait for. One that was waited for would have told of an overrun, and so does this.
func (a *submitCommands) printNothingRun(report submitReport, wait waitFlag) error {
	if err := a.printJobID(report); err != nil {
		return err
	}
	local, err := a.openJob(report.ID)
	if err != nil {
		return err
	}
	lacking, err := results.TallyKept(local)
	if !wait.on {
		report.Overruns = nil
	}
	return cmp.Or(err, judge(report.JobStatus, lacking, false))
}

// optionsFor keeps of the job's own function whatever the flags do not change.
func (f rerunFlags) optionsFor(ctx context.Context, job *jobdir.Job) (submit.RerunOptions, error) {
	named, err := f.run.open(ctx)
	if err != nil {
		return submit.RerunOptions{}, err
	}
	return f.optionsWith(named, job)
}

// optionsWith takes the files that the flags name.
func (f rerunFlags) optionsWith(named jobdir.Function, job *jobdir.Job) (options submit.RerunOptions, err error) {
	if options = f.options; f.given("no-combine") {
		options.NoCombine = &f.noCombine
	}
	options.SharedFamilies = f.joinedFamilies == sharedFamilies
	if !options.SharedFamilies && f.joinedFamilies != "" {
		return options, usageErrorf("a rerun has the job's groups, so --joined-families can only be shared: `capline try PATH --joined-families apart` makes others, on this machine")
	}
	options.Function, options.Module, options.Data, options.Params = changesOf(named), named.Module, named.Data, named.Params
	if f.run.model != "" {
		options.FormerModules = shipped.Former
	}
	if switched := f.builtIn || f.given("cost"); switched || !f.run.namesModule() && job.Terms().Function.IsBuiltIn() {
		if err := f.run.checkBuiltIn(); err != nil {
			return options, err
		} else if options.Function != nil {
			return options, usageErrorf("--function-memory and --function-time are for a module, and this would run the built-in classifier")
		} else if switched {
			options.Function = &client.Function{Cost: f.run.cost}
		}
	}
	return options, nil
}
