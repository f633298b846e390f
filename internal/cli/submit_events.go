package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"capline/internal/base/words"
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/submit"
)

// A narrator puts into words what becomes of one input, and gathers what the report has of that.
type narrator struct {
	*session
	in       *intake.Input
	report   submitReport
	progress *progressLine
	// isSaved tells that the same command would carry on with this job.
	isSaved bool
	// isModel tells that the command passed --model.
	isModel bool
}

func (n *narrator) showf(format string, args ...any) {
	if n.progress == nil {
		n.progress = n.progressLine()
	}
	n.progress.showf(format, args...)
}

func (n *narrator) endProgress() {
	if n.progress != nil {
		n.progress.clear()
		n.progress = nil
	}
}

func (n *narrator) tell(ctx context.Context, event submit.Event) {
	switch e := event.(type) {
	case submit.MadeKey:
		n.notef("This profile now has the key to your record of sent documents. Colleagues need it to submit: `capline login --share` prints a login for them.")
	case submit.Waiting:
		n.notef("Waiting for another submit of this profile to make its job.")
	case submit.Unread:
		n.notef("Job %s had %s of these documents, and no owner was given one.", words.ShortID(e.Job), words.Number(e.Documents))
	case submit.Decided:
		n.noteDecision(e)
	case submit.KeptBefore:
		n.notef("Keeping on this machine %s.", keptText(e))
	case submit.Planned:
		if e.Terms.Groups == 0 {
			n.notef("That leaves nothing to send, so all of the job's rows are made on this machine.")
			return
		}
		plan := newPlanReport(ctx, e.Terms, e.Plan, e.Arrangement)
		n.report.Exposure, n.report.Repeats = plan.Exposure, e.Repeats
		n.notef("The cap is %s, which hold at most %s.", capText(e.Terms), plan.Exposure)
		n.notePage(plan.printVerdict)
	case submit.HasRawMail:
		n.noteRawMail(e)
	case submit.Mended:
		n.notef("The folder of job %s now has all its documents' IDs. Back it up again.", words.ShortID(e.Job))
	case submit.CarryingOn:
		n.report.Resumed = true
		n.notef("Carrying on the interrupted upload of %s.", e.Job)
	case submit.Aliased:
		n.notef("The job keeps its first name at the cluster. In this profile %q opens it too.", string(e))
	case submit.Saved:
		n.isSaved = true
		n.noteSecret(e.Job, e.WillBeDeposited)
	case submit.Replaces:
		n.notef("The matter has other texts under the IDs of %s, whose rows this batch replaces.", words.Count(int(e), "document"))
	case submit.OtherFunction:
		n.notef("The matter's last run, job %s, had another model, function or parameters. Earlier documents keep their rows, until `capline rerun` with the matter's name gives them all one.", words.ShortID(e.Job))
	case submit.TookRows:
		n.report.Taken = int(e)
		n.notef("%s took the rows that earlier documents have for the very same text and function.", words.Count(int(e), "document"))
	case submit.RunningHere:
		n.showf("Running on this machine: %s", words.Count(int(e), "group"))
	case submit.RanHere:
		n.endProgress()
		n.notef("Ran %s on this machine.", words.Count(int(e), "group"))
	case submit.FailedHere:
		n.notef("The function failed on %s that ran on this machine.", words.Count(int(e), "document"))
	case jobdir.Progress:
		n.showf("Sealing and uploading %s  %s", bar(e.Groups, e.TotalGroups), humanize.Bytes(uint64(e.Bytes)))
	default:
		n.tellArranging(e)
	}
}

func (n *narrator) tellArranging(event submit.Event) {
	switch e := event.(type) {
	case submit.KeptWithFamily:
		n.notef("Keeping on this machine %s in families that have a known text, so that the function sees each family whole.", words.Count(int(e), "new document"))
	case submit.RunsAgain:
		n.notef("%s", ranAgain(int(e)))
	case submit.KeptCopies:
		n.notef("Keeping on this machine %s as well, for a text that they or their families share with a kept family:%s\n"+
			"If one is no secret, such as a placeholder, --send-copies-of with that document's ID sends its copies.", words.Count(e.Documents, "document"), n.listOriginals(e))
	case submit.LargeFamilies:
		if e.Treatment == submit.SplitLarge {
			n.notef("Splitting among several groups:\n%s", n.listFamilies(e))
		} else {
			n.notef("Keeping on this machine:\n%s", n.listFamilies(e))
		}
	case submit.ShrunkForResults:
		n.notef("A group's result has room for %s of this function, so groups are that small.", words.Count(int(e), "record"))
	case submit.ShrunkForCap:
		n.notef("That is too few groups for the cap, so each has one family or at most %s.", words.Count(int(e), "document"))
	case submit.Arranged:
		if e.Sent.Groups > 0 && (e.Sent.Groups != e.Whole.Groups || e.Sent.Documents != e.Whole.Documents) {
			n.notef("The job has %s in %s.", words.Count(e.Sent.Documents, "document"), words.Count(e.Sent.Groups, "group"))
		}
		if e.Repeats.Texts > 0 {
			n.notef("Repeated: %s, in up to %s each. Every such group has readers of its own, and counts toward the cap by itself.",
				words.Count(e.Repeats.Texts, "text"), words.Count(e.Repeats.MostGroups, "group"))
		}
	}
}

// explain gives a refusal its words and its advice.
func (n *narrator) explain(ctx context.Context, err error) error {
	refusal, isRefusal := errors.AsType[*submit.Refusal](err)
	if !isRefusal {
		return err
	}
	switch e := refusal.Cause.(type) {
	case submit.Decided:
		if e.IsRepeat {
			return exitErrorf(exitHeld, "%s\nThis command made that job. With another --name, or once the job is deleted, it sends them on a further budget", whyNotSentTo(e, n.in, n.isModel))
		}
		return exitErrorf(exitHeld, "%s", whyNotSentTo(e, n.in, n.isModel))
	case submit.KeptBefore:
		return exitErrorf(exitHeld, "nothing was sent: the input has %s, and --large-families local keeps them on this machine", keptText(e))
	case submit.MayHaveKept:
		return exitErrorf(exitHeld, "nothing was sent, since job %s may have kept some of these documents, or their families, on this machine, and its folder does not tell: %v\n"+
			"Restore the folder from a backup, or repeat that job's submit. If this input has none of its families, pass --other-matter %[1]s. --send-kept %[1]s sends them regardless", words.ShortID(e.Job), e.Problem)
	case submit.MayBeMembers:
		id, _, _ := n.in.Names(slices.Min(e.Rows))
		return exitErrorf(exitHeld, "nothing was sent: job %s kept a family on this machine, and document %q has its name in column %.100q, which was not read. Such documents: %s.\n"+
			"If that column has the families, pass --family-column %[3]q. If this input has none of that job's families, pass --other-matter %[1]s. --send-kept %[1]s sends them regardless",
			words.ShortID(e.Job), id, e.Column, words.Number(len(e.Rows)))
	case submit.Parted:
		id, _, _ := n.in.Names(e.Row)
		lack := "does not tie together members that the function must see with it"
		if e.Absent > 0 {
			lack = fmt.Sprintf("lacks members that the function must see with it, at least %s in all", words.Number(e.Absent))
		}
		return exitErrorf(exitHeld, "nothing was sent: an earlier batch had the family of document %q, and this input %s. Such families: %s. "+
			"Add their earlier documents, under their IDs and with the family column, and pass --matter or --only-new, or take them out of the input. If it is another family, pass %s",
			id, lack, words.Number(e.Families), submit.FlagForEach("--other-matter", e.Jobs))
	case submit.MayBeParted:
		id, _, _ := n.in.Names(e.Row)
		same := "If it goes on with that matter"
		if e.Older {
			same = "An earlier capline recorded too little to tell. If it goes on with that matter, and has each family whole"
		}
		return exitErrorf(exitHeld, "nothing was sent: the family of document %q has a name, IDs or texts of one in job %s, so it may be that this input lacks members which the function must see with it. "+
			"%s, pass %s. If it is another family, pass %s", id, words.ShortID(e.Jobs[0]), same, submit.FlagForEach("--same-matter", e.Jobs), submit.FlagForEach("--other-matter", e.Jobs))
	case submit.MayBeRegrouped:
		return exitErrorf(exitHeld, "nothing was sent: this function sees families whole, and nothing here tells whether job %s had its documents in the families that they form now. "+
			"If it had, pass --same-matter %[1]s. Otherwise take the families that changed out of the input. %s", words.ShortID(e.Job), tryHere(n.in))
	case submit.MayBeUnlisted:
		return exitErrorf(exitHeld, "nothing was sent: the folder of job %s is not whole, or its submit is not known to have succeeded, and this login cannot tell whether it has these documents. "+
			"%s completes it. For a further budget, give this one a new --name", words.ShortID(e.Job), sameCommand)
	case submit.LargeFamilies:
		return n.refuseFamilies(e)
	case submit.Planned:
		if advised := smallestCap(ctx, e.Arrangement, e.Terms, e.Plan); advised.Share > 0 {
			return exitErrorf(exitHeld, "the job is refused: %s. With the owners who are online, the smallest cap that works is %s", e.Plan.Refusal, advised)
		}
		return exitErrorf(exitHeld, "the job is refused: %s", e.Plan.Refusal)
	}
	return cmp.Or(n.explainInMatter(refusal.Cause), err)
}

func keptText(e submit.KeptBefore) string {
	return fmt.Sprintf("%s that an earlier job kept, or whose family it kept. %s sends them", words.Count(e.Documents, "document"), submit.FlagForEach("--send-kept", e.Jobs))
}

// shownLines bounds a list of families or documents. Their names are read again, and an input that has changed is reported when it is sent.
const shownLines = 10

func (n *narrator) listOriginals(e submit.KeptCopies) (lines string) {
	for _, row := range e.Originals[:min(len(e.Originals), shownLines)] {
		if id, _, _ := n.in.Names(row); e.Copies(row) > 0 {
			lines += fmt.Sprintf("\n  that of document %q, in %s more", id, words.Number(e.Copies(row)))
		}
	}
	return lines
}

func (n *narrator) listFamilies(e submit.LargeFamilies) string {
	var lines []string
	for _, f := range e.Families[:min(len(e.Families), shownLines)] {
		id, name, _ := n.in.Names(f.Rows[0])
		lines = append(lines, fmt.Sprintf("  family %q, from document %q: %s (%s of the job), %s",
			name, id, words.Count(len(f.Rows), "document"), words.Percent(len(f.Rows), e.Documents), humanize.Bytes(uint64(f.Bytes))))
	}
	if len(e.Families) > shownLines {
		lines = append(lines, "  and "+words.Number(len(e.Families)-shownLines)+" more")
	}
	return strings.Join(lines, "\n")
}

func (n *narrator) refuseFamilies(e submit.LargeFamilies) error {
	problem := fmt.Sprintf("whoever draws one of these families reads more than the cap of %s of the documents", e.Cap)
	accept := "\n  --large-families accept  sends each whole, and accepts that exposure"
	if slices.ContainsFunc(e.Families, func(f intake.Family) bool { return !f.FitsAGroup }) {
		problem, accept = "these families are too large to send whole", ""
	} else if e.LacksRoom {
		problem = "a result has no room for the records that the function declares for one of these families"
		accept = "\n  --large-families accept  sends each whole, if they are a small part of the job, and leaves what does not fit to `capline finish`"
	}
	return exitErrorf(exitHeld, `the job is refused: %s:
%s
Check that the family column is the right one, or choose:
  --large-families split   spreads their documents over ordinary groups
  --large-families local   runs them on this machine, and adds their rows to the results%s`, problem, n.listFamilies(e), accept)
}
