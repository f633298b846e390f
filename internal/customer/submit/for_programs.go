package submit

import (
	"fmt"

	"capline/internal/base/words"
)

// forPrograms words a refusal in the terms of the public client's BatchOptions.
func forPrograms(cause Event) string {
	switch e := cause.(type) {
	case WorkHere:
		return fmt.Sprintf("%s would run on this machine, for about %s: let Confirm agree to that", words.Count(e.Documents, "document"), words.Span(e.Takes))
	case ChangedExport:
		return fmt.Sprintf("%d of these %d documents resemble texts that were sent, and equal none: export them as before, or set HasChangedTexts to run them on this machine", e.Documents, e.Of)
	case ReusedIDs:
		return fmt.Sprintf("the matter has other texts under the IDs of %s: give these IDs of their own, or set HasChangedTexts to replace those", words.Count(e.Documents, "document"))
	case OfNamedMatter:
		return fmt.Sprintf("job %s is of the matter %q, which only a batch under that name can join", e.Job, e.Name)
	case Parted:
		return fmt.Sprintf("the batch lacks earlier members of its families, %d in all, that the function must see with them: add those, under their IDs", e.Absent)
	case MayBeParted:
		return fmt.Sprintf("the jobs %v have families with the names, IDs or texts of these: name each in SameMatters or OtherMatters", e.Jobs)
	case KeptBefore:
		return fmt.Sprintf(`the jobs %v kept some of these documents from volunteers: set LargeFamilies to "local", or name those in SendKept`, e.Jobs)
	case LargeFamilies:
		return "some families are too large for the cap, or for a group: choose what LargeFamilies does with them"
	case Planned:
		return e.Plan.Refusal
	case Decided:
		if e.Verdict == Wider {
			return fmt.Sprintf("job %s kept owners from some of these documents whom this one admits: give it those Readers, or set WiderReaders", e.Job.Job)
		} else if e.Job != nil {
			return fmt.Sprintf("job %s has all of these documents, and is not the job that was asked for: rerun it for other rows", e.Job.Job)
		} else if e.Verdict == AllSent {
			return "each of these documents has its row already"
		}
	}
	return fmt.Sprintf("earlier jobs leave a question (%T), which `capline submit` puts in full", cause)
}
